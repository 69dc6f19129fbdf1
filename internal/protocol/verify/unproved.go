package verify

import (
	"encoding/binary"
	"slices"

	"mete/internal/protocol/step"
)

// Unsampled is the record that a piece has chunks which an earlier job saved, and which now await their file's hash.
// A secret sample would buy one of those again. Samples only hasten a liar's exposure, so none is taken there.
func Unsampled(piece int) []byte { return binary.AppendUvarint([]byte{unsampledRecord}, uint64(piece)) }

func (s *State) dropSamples(piece int) {
	s.questions = slices.DeleteFunc(s.questions, func(q *question) bool {
		i, _ := s.Job.Layout.Locate(q.chunk)
		return i == piece && len(q.sides) == 0
	})
}

// ReadUnproved takes a piece of which this peer has read only a part. It had the rest from peers that it no longer
// trusts. So the piece is held as any peer's copy would be, and is never signed unless the hash or a quorum settles it.
func (s *State) ReadUnproved(e step.PieceRead) {
	if s.Takes(e.Piece, e.Root) && s.passesChecks(e.Piece, e.Root, e.Data) {
		s.store(e.Piece, e.Root, e.Data)
	}
}
