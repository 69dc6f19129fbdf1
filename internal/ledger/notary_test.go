package ledger

import (
	"bytes"
	"testing"

	"mete/internal/dataset"
	"mete/internal/merkle"
	"mete/internal/wire"
)

func TestSignaturesMeanNothingInAnotherJob(t *testing.T) {
	tonight, yesterday := notaries(newJob(t, 4, 1e-9, "tonight")), notaries(newJob(t, 4, 1e-9, "yesterday"))
	for name, valid := range map[string]func(signer, checker *Notary) bool{
		"claims":    func(s, c *Notary) bool { return c.ValidClaims(s.SignClaims(0, []wire.Claim{{Piece: 1}})) },
		"testimony": func(s, c *Notary) bool { return c.validTestimony(s.Testify(1, dataset.Hash{})) },
		"farewell":  func(s, c *Notary) bool { return c.ValidFarewell(s.SignFarewell(wire.Farewell{})) },
	} {
		if !valid(tonight[1], tonight[0]) || valid(yesterday[1], tonight[0]) {
			t.Errorf("%s must be valid in its own job, and only there", name)
		}
		impostor := *tonight[1]
		impostor.Self = 2
		if valid(&impostor, tonight[0]) {
			t.Errorf("%s is valid in another peer's name", name)
		}
	}
}

func TestTwoRootsConvictTheirSigner(t *testing.T) {
	j := newJob(t, 4, 1e-9, "")
	n, l := notaries(j), New(j, j.Orders())
	l.Add(n[1].SignClaims(0, []wire.Claim{{Piece: 1, Root: dataset.Hash{1}}}))
	if e := l.Incriminates(n[2].SignClaims(0, []wire.Claim{{Piece: 1, Root: dataset.Hash{2}}})); e != nil {
		t.Errorf("disagreeing with another peer incriminates peer %d", e.Accused())
	}
	e := l.Incriminates(n[1].SignClaims(0, []wire.Claim{{Piece: 0}, {Piece: 1, Root: dataset.Hash{2}}}))
	if e == nil || e.Accused() != 1 || n[0].Examine(e) != nil {
		t.Errorf("evidence of equivocation is %+v", e)
	}
}

// Each case is a way of framing peer 1, who signed only the truth.
func TestExamineRefusesAFrameUp(t *testing.T) {
	j := newJob(t, 4, 1e-9, "")
	n := notaries(j)
	const piece, index, chunk = 1, 2, pieceChunks + 2
	leaves := merkle.Leaves(pieceChunks, chunkSize, bytes.Repeat([]byte{7}, pieceChunks*chunkSize))
	honest := *n[1].SignClaims(0, []wire.Claim{{Piece: piece, Root: merkle.RootOf(leaves)}})
	accusation := func(change func(*wire.Evidence)) *wire.Evidence {
		e := &wire.Evidence{Offence: wire.Forgery, Claims: []wire.Claims{honest}, Leaf: leaves[index],
			Proof: merkle.Prove(leaves, index), Truth: n[2].Testify(chunk, dataset.Hash{9})}
		change(e)
		return e
	}
	// This one is well formed. The vault will show who lied, and it is the witness.
	if err := n[0].Examine(accusation(func(*wire.Evidence) {})); err != nil {
		t.Fatal(err)
	}
	two := func(other *wire.Claims) *wire.Evidence {
		return &wire.Evidence{Offence: wire.Equivocation, Claims: []wire.Claims{honest, *other}}
	}
	truth := n[2].Testify(chunk, leaves[index])
	for name, e := range map[string]*wire.Evidence{
		"a leaf that is not under the root": accusation(func(e *wire.Evidence) { e.Leaf, e.Truth = dataset.Hash{9}, truth }),
		"another chunk's leaf":              accusation(func(e *wire.Evidence) { e.Leaf, e.Proof, e.Truth = leaves[0], merkle.Prove(leaves, 0), truth }),
		"a piece that was not claimed":      accusation(func(e *wire.Evidence) { e.Truth = n[2].Testify(index, dataset.Hash{9}) }),
		"a chunk past the end":              accusation(func(e *wire.Evidence) { e.Truth = n[2].Testify(1<<40, dataset.Hash{9}) }),
		"a witness who agrees":              accusation(func(e *wire.Evidence) { e.Truth = truth }),
		"a witness who did not sign":        accusation(func(e *wire.Evidence) { e.Truth.Witness = 3 }),
		"no claims":                         accusation(func(e *wire.Evidence) { e.Claims = nil }),
		"one batch twice":                   two(&honest),
		"two signers":                       two(n[2].SignClaims(0, []wire.Claim{{Piece: piece}})),
		"two pieces":                        two(n[1].SignClaims(0, []wire.Claim{{Piece: piece + 1}})),
		"yesterday's root":                  two(notaries(newJob(t, 4, 1e-9, "yesterday"))[1].SignClaims(0, []wire.Claim{{Piece: piece}})),
		"testimony about another chunk":     {Offence: wire.Perjury, Lie: n[1].Testify(chunk+1, leaves[index+1]), Truth: truth},
		"testimony that was not signed":     {Offence: wire.Perjury, Lie: wire.Testimony{Witness: 1, Chunk: chunk}, Truth: truth},
	} {
		if n[0].Examine(e) == nil {
			t.Errorf("%s passes as evidence", name)
		}
	}
}
