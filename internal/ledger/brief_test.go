package ledger

import (
	"reflect"
	"testing"

	"mete/internal/dataset"
	"mete/internal/wire"
)

func claimsOn(pieces ...int) (claims []wire.Claim) {
	for _, piece := range pieces {
		claims = append(claims, wire.Claim{Piece: piece, Root: dataset.Hash{1, byte(piece)}})
	}
	return claims
}

// A liar has signed junk first, which differs from the truth in its last byte alone.
func TestWhatAReceiverHasSeenIsNotSentAgain(t *testing.T) {
	j := newJob(t, 16, 1e-9, "")
	n, sender, receiver, seen := notaries(j), New(j, j.Orders()), New(j, j.Orders()), &Memory{}
	junk := claimsOn(0, 1, 2, 3)
	for i := range junk {
		junk[i].Root[31] = 9
	}
	const signed = 1 + 2 + 1 + 64 // the type, the signer and its count, the length, and the signature
	for signer, tc := range []struct {
		claims []wire.Claim
		size   int
	}{
		{junk, signed + 4*34},
		{claimsOn(0, 1, 2, 3), signed + 4*34},
		{claimsOn(0, 1, 2, 3), signed + 9},
		{claimsOn(1, 2, 5), signed + 2*4 + 34},
		{junk, signed + 9},
	} {
		c := n[signer].SignClaims(0, tc.claims)
		sender.Add(c)
		frame := wire.Encode(nil, sender.Brief(seen, signer, 0))
		m, err := wire.Decode(frame)
		if err != nil || len(frame) > tc.size {
			t.Fatalf("batch %d takes %d bytes, not %d: %v", signer, len(frame), tc.size, err)
		}
		if got := receiver.Expanded(m.(*wire.Claims)); !reflect.DeepEqual(got, c) {
			t.Fatalf("batch %d comes out as %v", signer, got)
		}
		receiver.Add(c)
	}
	if len(receiver.lists) != 3 {
		t.Errorf("three lists are kept as %d", len(receiver.lists))
	}
}

func TestASignatureDoesNotFitAnotherList(t *testing.T) {
	j := newJob(t, 16, 1e-9, "")
	n, l := notaries(j), New(j, j.Orders())
	l.Add(n[0].SignClaims(0, claimsOn(0, 1)))
	c := n[1].SignClaims(0, claimsOn(2, 3))
	for _, name := range []int64{l.lists[0].name, 12345} {
		if n[2].ValidClaims(l.Expanded(&wire.Claims{Signer: 1, List: name, Signature: c.Signature})) {
			t.Errorf("it passes for one on list %d", name)
		}
	}
}

// Were a root held against whoever signs first, the quickest of a team would be shut out until the tail had read.
func TestATeamSharesTheRootsThatAreHeldAgainstIt(t *testing.T) {
	j := newJob(t, 16, 1e-9, "")
	l := New(j, j.Orders())
	l.quota.novel = 4
	for wave := range 4 {
		for member := range 4 {
			if !l.HasRoom(member) {
				t.Fatalf("member %d has no room for wave %d", member, wave)
			}
			l.Add(&wire.Claims{Signer: member, Claims: claimsOn(2*wave, 2*wave+1)})
		}
	}
}
