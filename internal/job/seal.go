package job

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"mete/internal/dataset"
)

// Pages returns the pieces that hold the seal's table, end exclusive.
func (j *Job) Pages() (first, end int) {
	if n := len(j.Files); n > 0 && j.Files[n-1].Seal {
		return j.Layout.FilePieces(n - 1)
	}
	return j.Layout.Pieces(), j.Layout.Pieces()
}

// MarkerRoots returns the pieces that the seal's table passes over, in order, and their roots.
func (j *Job) MarkerRoots() (pieces []int, roots []dataset.Hash) {
	return j.unlisted, j.SealPages[len(j.SealPages)-len(j.unlisted):]
}

// TableOffset returns where the seal's table has the root of a piece, unless that is a marker's.
func (j *Job) TableOffset(piece int) (at int, listed bool) {
	before, unlisted := slices.BinarySearch(j.unlisted, piece)
	return j.TableGaps.InWhole(piece-before) * sha256.Size, !unlisted
}

// SealedPlace numbers a piece as if all the files in the seal's table were selected.
func (j *Job) SealedPlace(piece int) int {
	before, _ := slices.BinarySearch(j.unlisted, piece)
	return j.TableGaps.InWhole(piece-before) + before
}

// SealMisfit says what it means that the vault has a piece with another root than the job has for it.
func (j *Job) SealMisfit(piece int) string {
	f := j.Files[j.Layout.Piece(piece).File]
	if _, listed := j.TableOffset(piece); !listed {
		if !f.Checksum.Trusted() { // a marker, whose roots come of the look's own read
			return fmt.Sprintf("%s is not in the seal, and has changed since this sync began; run again", f.Name)
		}
		return fmt.Sprintf("%s is not in the seal, and does not match its checksum or has changed; renew --checksums, and run again", f.Name)
	}
	return fmt.Sprintf("piece %d in the vault does not match the seal, in %s; unless an upload is under way or a cache is stale, have the publisher run 'mete seal' again",
		piece, cmp.Or(f.Name, "the file"))
}

// TablePiece returns the piece whose root the seal's table has at an offset, unless its file is not selected.
func (j *Job) TablePiece(at int) (piece int, selected bool) {
	piece, selected = j.TableGaps.InPart(at / sha256.Size)
	for _, passed := range j.unlisted {
		if passed <= piece {
			piece++
		}
	}
	return piece, selected
}

// CheckSealPieces refuses a seal that would break the promise of the bill on any night, since a piece is read whole, by one peer.
func (j *Job) CheckSealPieces() error {
	var largest int64
	for n, f := range j.Files {
		if !f.Seal {
			largest = max(largest, min(dataset.CountChunks(j.Files[n:n+1], j.ChunkSize), int64(j.PieceChunks)))
		}
	}
	if j.Rule != Seal || float64(largest) <= 2*j.Share()+4*math.Log2(float64(j.Layout.Chunks()+1)) {
		return nil
	}
	return fmt.Errorf("the seal has pieces of %d chunks, so some peer would read %.1f shares or more; have the publisher run 'mete seal' with --peers %d and no --piece-size, "+
		"or add --accept-coarse-seal to pay that", largest, float64(largest)/j.Share(), j.Peers)
}
