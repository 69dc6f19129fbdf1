package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"mete/internal/bitset"
	"mete/internal/wire"
)

// Most of a batch is news to nobody: a whole team signs one list, and each root has many signers.
// So batches travel, and are recorded, in brief. A list that the receiver has seen is only named, and
// a root that it has seen is cut short. Signatures cover the full text, so a wrong guess is harmless.

// A Memory is the lists and roots that some receiver has seen, by their numbers in this ledger.
type Memory struct{ lists, roots bitset.Set }

func has(s bitset.Set, i int32) bool { return int(i) < 64*len(s) && s.Has(int(i)) }

func add(s *bitset.Set, i int32) {
	for int(i) >= 64*len(*s) {
		*s = append(*s, 0)
	}
	s.Add(int(i))
}

// Saw notes that a receiver has one of the batches held.
func (v *View) Saw(m *Memory, signer, seq int) {
	if n := v.voters[signer].batches[seq].list; !has(m.lists, n) {
		add(&m.lists, n)
		for _, root := range v.lists[n].roots {
			add(&m.roots, root)
		}
	}
}

// Brief returns one of the batches held, as briefly as a receiver will understand, and notes that it saw that.
func (v *View) Brief(m *Memory, signer, seq int) *wire.Claims {
	defer v.Saw(m, signer, seq)
	b := v.voters[signer].batches[seq]
	if has(m.lists, b.list) {
		return &wire.Claims{Signer: signer, Seq: seq, List: v.lists[b.list].name, Signature: b.signature}
	}
	c := v.Batch(signer, seq)
	for n, root := range v.lists[b.list].roots {
		claim := c.Claims[n]
		if short := shorten(claim, &b.signature); has(m.roots, root) && v.guess(short, &b.signature) == claim {
			c.Claims[n] = short
		}
	}
	return c
}

// Expanded returns a copy of c that is spelt out, as far as its list or its roots are known.
func (v *View) Expanded(c *wire.Claims) *wire.Claims {
	full := *c
	full.Claims = slices.Clone(c.Claims)
	if n, known := v.named[c.List]; known && len(c.Claims) == 0 {
		full.Claims, full.List = v.spell(n), 0
	}
	for n, claim := range c.Claims {
		if claim.Short && claim.Piece < len(v.tallies) {
			full.Claims[n] = v.guess(claim, &c.Signature)
		}
	}
	return &full
}

// shorten hashes a root with its batch's signature, so that no liar can sign a look-alike in advance.
func shorten(c wire.Claim, s *wire.Signature) wire.Claim {
	short := wire.Claim{Piece: c.Piece, Short: true}
	binary.BigEndian.PutUint16(short.Root[:wire.ShortRoot], uint16(xxh3.HashSeed(c.Root[:], binary.BigEndian.Uint64(s[:]))))
	return short
}

// guess spells a short claim out with the first signed root that fits, if any does.
func (v *View) guess(short wire.Claim, s *wire.Signature) wire.Claim {
	for i := range v.tallies[short.Piece] {
		t := &v.tallies[short.Piece][i]
		if full := (wire.Claim{Piece: short.Piece, Root: t.Root}); len(t.Signers) > 0 && shorten(full, s) == short {
			return full
		}
	}
	return short
}
