package job

import (
	"crypto/sha256"
	"slices"

	"mete/internal/dataset"
)

// WhyParts is the reason for the seal rule where Parts stand in for a seal.
const WhyParts = "the vault has the SHA-256 of each part of the upload, which serves as a seal"

// Parts are the hashes that a store has kept of an upload's parts. With a part for a piece, they are a seal's table as they stand.
// The zero value means that some file has none. See journal/hashed-parts.md.
type Parts struct {
	Size  int    // of every part but the last of a file
	Table []byte // the SHA-256 of each part of each file, in order; a small file is its own part
}

// Suit reports whether the parts should seal a job that has no other seal. pin is the operator's rule, if any.
func (p Parts) Suit(s Spec, pin Rule) bool {
	if p.Size < s.ChunkSize || p.Size > dataset.HugePiece || s.Declaration.direct() {
		return false
	} else if pin != "" {
		return pin == Seal
	}
	var bytes int64
	for n := range s.Files.Len() {
		bytes += s.Files.Size(n)
	}
	// With less than a part for each peer, whoever reads one would pay several shares. But seats allow no signed rule.
	return s.Declaration.Byzantine && (s.Seats || bytes >= int64(s.Peers)*int64(p.Size))
}

// SealBy makes a job's Spec one of the seal rule, whose table is that of the parts.
func (s *Spec) SealBy(p Parts) {
	s.Rule, s.PartSize, s.PieceChunks = Seal, p.Size, (p.Size+s.ChunkSize-1)/s.ChunkSize
	s.Files = s.Files.With(dataset.File{Size: int64(len(p.Table)), Seal: true})
	for n := range s.Files.Len() {
		if f := s.Files.Ref(n); f.Checksum.Algorithm() == dataset.SHA256OfParts {
			f.Checksum = dataset.Checksum{} // it says no more than the table, and would take another pass
		}
	}
	for page := range slices.Chunk(p.Table, p.Size) {
		s.SealPages = append(s.SealPages, sha256.Sum256(page))
	}
}
