package job

import (
	"math"
	"slices"

	"mete/internal/dataset"
)

// This file says when two jobs hash their files alike. Package facts says what one may believe of the other.

// HashesLike reports whether a file that both jobs have gets the same roots in each.
func (j *Job) HashesLike(other *Job) bool { return j.HashesSizeLike(other, math.MaxInt64) }

// HashesSizeLike is HashesLike for files of some size. The size of pieces does not matter to a file that fits in one.
func (j *Job) HashesSizeLike(other *Job, size int64) bool {
	piece, otherPiece := j.Layout.PieceSize(), other.Layout.PieceSize()
	return (piece == otherPiece || size <= int64(min(piece, otherPiece))) && j.dataRoots() == other.dataRoots() &&
		j.OldPlaces == other.OldPlaces && (!j.Rule.Signed() || j.ChunkSize == other.ChunkSize)
}

// HashesFileLike is HashesLike for one file of each job.
func (j *Job) HashesFileLike(file int, other *Job, otherFile int) bool {
	return j.HashesSizeLike(other, j.Files.Size(file)) && j.rootsOf(file) == other.rootsOf(otherFile)
}

// HasPiecesOf reports whether two jobs have the same files, pieces and roots. Jobs that settle pieces by votes must also have the same roster.
func (j *Job) HasPiecesOf(other *Job) bool {
	sameFile := func(a, b dataset.File) bool {
		if !a.Checksum.Trusted() && !b.Checksum.Trusted() {
			a.Checksum = b.Checksum
		}
		a.Dated = b.Dated // which earlier releases did not note
		return a.EqualButTime(b)
	}
	return j.Rule == other.Rule && j.ChunkSize == other.ChunkSize && j.HashesLike(other) && j.Layout.CutLike(other.Layout) && slices.Equal(j.unlisted, other.unlisted) &&
		slices.Equal(j.SealPages, other.SealPages) && slices.Equal(j.TableGaps, other.TableGaps) && j.Files.EqualFunc(other.Files, sameFile) &&
		(j.voted() == 0 || j.Roster == other.Roster && j.Liars == other.Liars)
}
