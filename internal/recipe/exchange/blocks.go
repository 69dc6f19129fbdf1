package exchange

import (
	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/job"
	"mete/internal/recipe"
)

// provesBlocks reports whether a job's roots can be checked by a part of the digest. Any other root would be the sender's word.
func provesBlocks(j *job.Job, piece int) bool {
	return j.Rule == job.Seal && j.HasherOf(j.Layout.Piece(piece).File).Kind == job.DigestEntry
}

// decodeBlocks fills in a piece. If it can do that without reading the base, it fills in only the changed
// blocks, and returns the piece's root. The caller must then call done, once the core has had the piece.
func (x *Exchange) decodeBlocks(b *base, piece int, data []byte, blocks recipe.Blocks) (unread []dataset.Hash, done func(), err error) {
	at, done := x.job.Layout.Piece(piece), func() {}
	blocks.Apply(data)
	if claims := x.inPlace(piece); x.unread != nil && claims != nil && claims[0] != blocks.Root && provesBlocks(x.job, piece) {
		forget := x.unread(piece, data, blocks.Changed, func(old digest.Part) (digest.Part, bool) {
			part, ok := old.Patch(at.Offset, data, blocks.Changed, blocks.Proof)
			return part, ok && part.Proves(blocks.Root)
		})
		if forget != nil {
			return []dataset.Hash{blocks.Root}, forget, nil
		}
	}
	if n, err := (baseOf{x, b, piece}).ReadAt(data, at.Offset); n < len(data) {
		return nil, done, err
	}
	blocks.Apply(data)
	return nil, done, nil
}
