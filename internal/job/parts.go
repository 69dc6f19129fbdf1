package job

import (
	"errors"
	"slices"

	"mete/internal/dataset"
)

// Choose sets the rule, as the function of that name picks it, and says why. If the vault
// has no seal, an upload's parts stand in for one where they make good pieces.
func (s *Spec) Choose(sealed bool, p dataset.Parts, pin Rule) (why string, err error) {
	byParts := !sealed && s.suits(p, pin)
	if s.Rule, why, err = Choose(s.Declaration, s.Files, sealed || byParts, pin); !byParts || s.Rule != Seal {
		return why, err
	}
	s.Parts, s.Files = p, slices.Clone(s.Files)
	for i, f := range s.Files {
		if f.Checksum.Parts != "" { // it says no more than the parts do, and would take a pass over the file
			s.Files[i].Checksum = dataset.Checksum{}
		}
	}
	return "the vault has the SHA-256 of each part of the upload, which serves as a seal", nil
}

// suits reports whether parts make good pieces. Large ones take too much memory. With less
// than one for each peer, whoever reads one pays several shares for it, so that takes a pin.
func (s *Spec) suits(p dataset.Parts, pin Rule) bool {
	var bytes int64
	for _, f := range s.Files {
		bytes += f.Size
	}
	return p.Size >= s.ChunkSize && p.Size <= hugePiece && (pin == Seal || bytes >= int64(s.Peers)*int64(p.Size))
}

func (s *Spec) cut() (*dataset.Layout, error) {
	if s.Parts.Size == 0 {
		return dataset.NewLayout(s.Files, s.ChunkSize, s.PieceChunks)
	}
	layout, err := dataset.Cut(s.Files, s.ChunkSize, s.Parts.Size)
	if err == nil && (s.Rule != Seal || layout.Pieces() != len(s.Parts.Hashes)) {
		err = errors.New("the hashes of the parts do not fit these files")
	}
	return layout, err
}

// MostReports is how many members a peer heeds who say that a piece is not what its hash says.
// Each may cost it a read. Parts are large, and the vault hashed them itself, so there it is one.
func (j *Job) MostReports() int {
	if j.Parts.Size > 0 {
		return 1
	}
	return j.Peers
}
