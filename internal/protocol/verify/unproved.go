package verify

import "mete/internal/protocol/step"

// ReadUnproved takes a piece of which this peer has read only a part. It had the rest from peers that it no longer
// trusts. So the piece is held as any peer's copy would be, and is never signed unless the hash or a quorum settles it.
func (s *State) ReadUnproved(e step.PieceRead) {
	if s.Takes(e.Piece, e.Root) && s.passesChecks(e.Piece, e.Root, e.Data) {
		s.store(e.Piece, e.Root, e.Data)
	}
}
