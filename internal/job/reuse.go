package job

import (
	"math"
	"slices"

	"mete/internal/dataset"
)

// This file says when one job may use what another has settled.

// Covers reports whether all that this job settled is good enough for another.
func (j *Job) Covers(other *Job) bool {
	switch {
	case other.Rule == Direct && j.Rule != Direct, j.credulous() && other.Declaration.Liars > 0 && !other.credulous():
		return false
	case other.credulous():
		return true
	case j.ordersKnown() && (j.voted() > 0 || j.AtRisk) && !other.TrustOrders:
		return false
	}
	d := j.Declaration
	if d.Risk > other.Declaration.Risk && !j.Risky() { // it never took that risk
		d.Risk = 0
	}
	return d.Covers(other.Declaration)
}

// credulous reports whether a job takes any one peer's word. Earlier releases did so
// too in a fleet that was too small for the declared fraction of liars to come to one.
func (j *Job) credulous() bool {
	return !j.Declaration.Byzantine || j.Rule.Signed() && j.Liars == 0 && !j.Alone()
}

// Risky reports whether any of the job's pieces may rest on reader orders, be they its own or another job's.
func (j *Job) Risky() bool { return j.AtRisk || j.RestsOnOrders() }

// Hashed reports whether a finished copy of this job rests on its files' hashes alone, whoever lied.
func (j *Job) Hashed() bool { return j.Rule == Checksum && j.voted() == 0 }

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
	return j.HashesSizeLike(other, j.Files[file].Size) && j.rootsOf(file) == other.rootsOf(otherFile)
}

// Interchangeable reports whether two jobs have the same files, pieces and roots, and each Covers the other.
// Jobs that settle pieces by votes must also have the same roster.
func (j *Job) Interchangeable(other *Job) bool {
	return j.alike(other) && j.Covers(other) && other.Covers(j)
}

// MayStayIn reports whether j can serve the finished copy of job host in place, under host's record. If hashes vouch for
// that copy, host's declaration does not matter. But j's must be at least as strict, since j's repairs go on record as host's.
func (j *Job) MayStayIn(host *Job) bool {
	return j.Interchangeable(host) || host.Hashed() && j.alike(host) && j.Covers(host)
}

func (j *Job) alike(other *Job) bool {
	sameFile := func(a, b dataset.File) bool {
		if !a.Checksum.Trusted() && !b.Checksum.Trusted() {
			a.Checksum = b.Checksum
		}
		a.Dated = b.Dated // which earlier releases did not note
		return a.EqualButTime(b)
	}
	return j.Rule == other.Rule && j.ChunkSize == other.ChunkSize && j.HashesLike(other) && j.Layout.CutLike(other.Layout) && slices.Equal(j.unlisted, other.unlisted) &&
		slices.Equal(j.SealPages, other.SealPages) && slices.Equal(j.TableGaps, other.TableGaps) && slices.EqualFunc(j.Files, other.Files, sameFile) &&
		(j.voted() == 0 || j.Roster == other.Roster && j.Liars == other.Liars)
}
