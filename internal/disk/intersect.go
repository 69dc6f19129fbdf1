package disk

import (
	"cmp"
	"encoding/binary"
	"io/fs"
	"maps"
)

const (
	aclVersion                  = 2
	tagNamedUser, tagNamedGroup = 0x02, 0x08
	noID                        = 1<<32 - 1
)

// A grantee is whom an entry of an access list is for.
type grantee struct {
	tag uint16
	id  uint32
}

// SameUsers reports whether two accesses differ in no more than a chmod or a chown could change.
func (a Access) SameUsers(b Access) bool {
	return a.Group == b.Group && BeyondMode(a.ACL) == BeyondMode(b.ACL)
}

// Intersect narrows a, so that nobody but its owner may do what b would not allow.
func (a Access) Intersect(b Access) Access {
	if a.DefaultACL != b.DefaultACL {
		both := a.handedDown().Intersect(b.handedDown())
		rights, _ := both.rights()
		a.DefaultACL = both.encode(rights)
	}
	both := a
	if both.Perm &= b.Perm | ^fs.FileMode(0o077); a.SameUsers(b) {
		return both
	}
	rights, leastOfA := a.rights()
	ofB, leastOfB := b.rights()
	for who := range rights {
		if _, listed := ofB[who]; !listed {
			ofB[who] = leastOfB
		}
	}
	for who, most := range ofB {
		if had, listed := rights[who]; listed {
			rights[who] = had & most
		} else if who == b.owningGroup() { // which needs no list, on a disk that may have none
			both.Perm &= most | ^fs.FileMode(0o007)
		} else {
			rights[who] = leastOfA & most
		}
	}
	if both.ACL = ""; len(rights) > 1 {
		both.ACL = both.encode(rights)
	} else {
		both.Perm &= rights[a.owningGroup()]<<3 | ^fs.FileMode(0o070)
	}
	if both.ACL != "" && both.Perm&0o070 == 0 { // Linux then ignores the list
		both.Perm &^= 0o007
	}
	return both
}

// handedDown describes a folder's default list. With none, its own mode stands in.
func (a Access) handedDown() Access {
	return Access{Perm: cmp.Or(aclPerm(a.DefaultACL), a.Perm), ACL: a.DefaultACL}
}

func (a Access) owningGroup() grantee { return grantee{tagNamedGroup, uint32(a.Group)} }

// rights returns what each named user and each group may do, and what any other user may do whatever their groups.
func (a Access) rights() (rights map[grantee]fs.FileMode, least fs.FileMode) {
	mask := a.Perm >> 3 & 7
	rights, least = map[grantee]fs.FileMode{a.owningGroup(): mask}, a.Perm&mask
	list := []byte(BeyondMode(a.ACL))
	for at := aclHeader; at+aclEntry <= len(list); at += aclEntry {
		who, may := grantee{binary.LittleEndian.Uint16(list[at:]), binary.LittleEndian.Uint32(list[at+4:])}, fs.FileMode(list[at+2])&mask
		switch who.tag {
		case tagNamedUser:
			rights[who] = may
		case tagNamedGroup:
			rights[who], least = may, least&may
		case tagGroup:
			rights[a.owningGroup()], least = may, least&may
		}
	}
	return rights, least
}

// encode returns the access list with a's mode and these rights.
func (a Access) encode(rights map[grantee]fs.FileMode) string {
	entries := maps.Clone(rights)
	if delete(entries, a.owningGroup()); len(entries) > 0 {
		entries[grantee{tagMask, noID}] = a.Perm >> 3
	}
	entries[grantee{tagOwner, noID}], entries[grantee{tagGroup, noID}], entries[grantee{tagOthers, noID}] = a.Perm>>6, rights[a.owningGroup()], a.Perm
	return encodeACL(entries)
}
