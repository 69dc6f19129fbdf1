package disk

import (
	"io/fs"
	"math/rand/v2"
	"testing"
)

// allows judges as Linux does, for a user who is not the owner. groups has a bit for each that the user is in.
func allows(a Access, user byte, groups int) (may fs.FileMode) {
	mask, matched := a.Perm>>3&7, false
	if a.ACL == "" || mask == 0 {
		may, matched, a.ACL = mask, groups>>a.Group&1 == 1, ""
	}
	for at := aclHeader; at < len(a.ACL); at += aclEntry {
		switch tag, perm, id := a.ACL[at], fs.FileMode(a.ACL[at+2])&mask, a.ACL[at+4]; {
		case tag == tagNamedUser && id == user:
			return perm
		case tag == tagGroup && groups>>a.Group&1 == 1, tag == tagNamedGroup && groups>>id&1 == 1:
			may, matched = may|perm, true
		}
	}
	if matched {
		return may
	}
	return a.Perm & 7
}

func TestAnIntersectionAllowsNothingThatEitherSideForbids(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	draw := func() Access {
		a := Access{Perm: fs.FileMode(r.IntN(0o1000)), Group: r.IntN(3)}
		rights := map[grantee]fs.FileMode{a.owningGroup(): fs.FileMode(r.IntN(8))}
		for range r.IntN(3) {
			rights[grantee{[]uint16{tagNamedUser, tagNamedGroup}[r.IntN(2)], r.Uint32N(3)}] = fs.FileMode(r.IntN(8))
		}
		if len(rights) > 1 {
			a.ACL = a.encode(rights)
		}
		return a
	}
	for range 20_000 {
		a, b := draw(), draw()
		both := a.Intersect(b)
		for n := range 4 * 8 {
			if user, groups := byte(n/8), n%8; allows(both, user, groups)&^(allows(a, user, groups)&allows(b, user, groups)) != 0 {
				t.Fatalf("%#v and %#v give %#v, which lets in user %d of groups %b", a, b, both, user, groups)
			}
		}
	}
}

func TestAnIntersectionShutsOutOnlyTheUserWhomOneSideNames(t *testing.T) {
	t.Parallel()
	open := Access{Perm: 0o755}
	closed := Access{Perm: 0o755, ACL: open.encode(map[grantee]fs.FileMode{open.owningGroup(): 5, {tagNamedUser, 1}: 0})}
	closed.DefaultACL = closed.ACL
	if one, other := open.Intersect(closed), closed.Intersect(open); one != closed || other != closed {
		t.Errorf("they give %#v and %#v", one, other)
	}
}

func TestAnIntersectionKeepsADenial(t *testing.T) {
	t.Parallel()
	open := Access{Perm: 0o644}
	denying := open
	denying.ACL = open.encode(map[grantee]fs.FileMode{open.owningGroup(): 4, {tagNamedUser, 1}: 0})
	if got := denying.Intersect(open); got != denying {
		t.Errorf("it became %+v", got)
	}
}
