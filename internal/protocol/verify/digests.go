package verify

import (
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A vault may send a file's digest only with its reads, so that only the file's readers see it. A piece settles on the word
// of at least one honest member. So each claim and vouch names the digest that its author has seen, or has heard of.
// The core only carries that news. Package node asks the vault whether it is true.

// ShareDigested comes before Recover. It has this peer's claims and vouches say what digested says of their pieces. That may be nil.
func (s *State) ShareDigested(digested func(piece int) wire.DigestTag) { s.digested = digested }

func (v *View) saysDigested(i int) wire.DigestTag {
	if v.digested == nil {
		return wire.DigestTag{}
	}
	return v.digested(i)
}

// hearOfDigest comes before a claim or a vouch is reviewed. Once a piece is sure, an honest member has had its say.
func (s *State) hearOfDigest(i int, said wire.DigestTag) {
	if !said.Some() || s.digested == nil || s.sure.Has(i) {
		return
	}
	if known := s.digested(i); known.With(said) != known {
		s.out.Emit(step.DigestRumoured{Piece: i, Tag: said})
	}
}

// HasReadOf reports whether this peer has read some piece of a file from the vault.
func (v *View) HasReadOf(file int) bool { return v.own.Count(v.Job.Layout.FilePieces(file)) > 0 }

// HoldsEndorsed reports whether this peer is complete, and has the roots that the farewells endorse.
func (s *State) HoldsEndorsed() bool {
	list := s.rootList()
	return list != nil && s.Endorsed() && list.Contents() == s.endorsed
}
