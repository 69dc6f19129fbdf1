package job

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"math"
	"slices"

	"mete/internal/dataset"
)

// Pages returns the pieces that hold the seal's table, end exclusive.
func (j *Job) Pages() (first, end int) {
	if n := j.Files.Len(); n > 0 && j.Files.At(n-1).Seal {
		return j.Layout.FilePieces(n - 1)
	}
	return j.Layout.Pieces(), j.Layout.Pieces()
}

// MarkerRoots returns the pieces that the seal's table passes over, in order, and their roots.
func (j *Job) MarkerRoots() (pieces []int, roots []dataset.Hash) {
	return j.unlisted, j.SealPages[len(j.SealPages)-len(j.unlisted):]
}

// The seal's table has the root of each extent, but for the markers', and also those of the files that are not selected.

// tableEntries returns the entries that a piece has among those of the selected files, end exclusive. A marker's piece has none.
func (j *Job) tableEntries(piece int) (first, end int) {
	markers, unlisted := slices.BinarySearch(j.unlisted, piece)
	if unlisted {
		return 0, 0
	}
	return j.Layout.ExtentsBefore(piece) - markers, j.Layout.ExtentsBefore(piece+1) - markers
}

// TableOffsets yields where the seal's table has the root of each extent of a piece. For a marker's piece it yields nothing.
func (j *Job) TableOffsets(piece int) iter.Seq2[int, int] {
	return func(yield func(nth, at int) bool) {
		first, end := j.tableEntries(piece)
		for entry := first; entry < end && yield(entry-first, j.TableGaps.InWhole(entry)*sha256.Size); entry++ {
		}
	}
}

// TablePages yields the pages of the seal's table that hold those roots, counting from 0.
// It passes over a page between two of them that has only the roots of files that are not selected.
func (j *Job) TablePages(piece int) iter.Seq[int] {
	return func(yield func(page int) bool) {
		size, next := j.Layout.PieceSize(), 0
		for _, at := range j.TableOffsets(piece) {
			for next = max(next, at/size); next*size < at+sha256.Size; next++ {
				if !yield(next) {
					return
				}
			}
		}
	}
}

// SealedRoots returns what the seal says of the extents of a piece that is no page, or nil if table ends too soon.
func (j *Job) SealedRoots(piece int, table []byte) (roots []dataset.Hash) {
	if n, unlisted := slices.BinarySearch(j.unlisted, piece); unlisted {
		_, roots = j.MarkerRoots()
		return roots[n : n+1]
	}
	for _, at := range j.TableOffsets(piece) {
		if at+sha256.Size > len(table) {
			return nil
		}
		roots = append(roots, dataset.Hash(table[at:]))
	}
	return roots
}

// SealedPlace numbers the first extent of a file as if all the files in the seal's table were selected.
func (j *Job) SealedPlace(file int) int {
	piece, _ := j.Layout.FilePieces(file)
	markers, _ := slices.BinarySearch(j.unlisted, piece)
	return j.TableGaps.InWhole(j.Layout.FirstExtent(file)-markers) + markers
}

// SealMisfit says what it means that the vault has a piece with another root than the job has for it.
func (j *Job) SealMisfit(piece int) string { return j.SealMisfitIn(piece, j.Layout.Describe(piece)) }

// SealMisfitIn is SealMisfit for a caller who can name the file at fault.
func (j *Job) SealMisfitIn(piece int, name string) string {
	switch f := j.Files.At(j.Layout.Piece(piece).File); {
	case j.PartSize != 0:
		return fmt.Sprintf("a part of %s does not match the SHA-256 that the vault lists for it; unless the way from the vault damages the data, upload it again", name)
	case !j.isMarker(f):
		return fmt.Sprintf("piece %d in the vault does not match the seal, in %s; unless an upload is under way or a cache is stale, have the publisher run 'mete seal' again (for a release of a repository, 'mete publish --rehash')", piece, name)
	case f.Checksum.Trusted():
		return fmt.Sprintf("%s is not in the seal, and does not match its checksum or has changed; renew --checksums, and run again", name)
	}
	return fmt.Sprintf("%s is not in the seal, and has changed since this sync began; run again", name) // its roots come of this peer's own read
}

// TablePiece returns the piece of the extent whose root the seal's table has at an offset, unless its file is not selected.
func (j *Job) TablePiece(at int) (piece int, selected bool) {
	extent, selected := j.TableGaps.InPart(at / sha256.Size)
	if !selected {
		return 0, false
	}
	for _, passed := range j.unlisted {
		if j.Layout.ExtentsBefore(passed) <= extent {
			extent++
		}
	}
	return j.Layout.PieceOfExtent(extent), true
}

// CheckSealPieces refuses a seal that would break the promise of the bill on any night, since a piece is read whole, by one peer.
func (j *Job) CheckSealPieces() error {
	var largest int64
	for n, f := range j.Files.All() {
		if !f.Seal {
			largest = max(largest, min(dataset.ChunksIn(j.Files.Size(n), j.ChunkSize), int64(j.PieceChunks)))
		}
	}
	if j.Rule != Seal || float64(largest) <= 2*j.Share()+4*math.Log2(float64(j.Layout.Chunks()+1)) {
		return nil
	}
	if j.PartSize != 0 {
		return fmt.Errorf("the upload has parts of %d chunks, so some peer would read %.1f shares or more; have the publisher run 'mete seal' with --peers %d, "+
			"or add --accept-coarse-seal to pay that", largest, float64(largest)/j.Share(), j.Peers)
	}
	fitting := max(int64(j.Share()), 1) * int64(j.ChunkSize)
	flags := fmt.Sprintf("--peers %d and no --piece-size (or, if that was done, --piece-size %d)", j.Peers, fitting)
	if j.TableGaps.Total() > 0 { // --peers would size the pieces for the whole tree
		flags = fmt.Sprintf("--piece-size %d, which suits this selection", fitting)
	}
	return fmt.Errorf("the seal has pieces of %d chunks, so some peer would read %.1f shares or more; have the publisher run 'mete seal' with %s, "+
		"or add --accept-coarse-seal to pay that", largest, float64(largest)/j.Share(), flags)
}
