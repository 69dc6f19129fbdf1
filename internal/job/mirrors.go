package job

import (
	"slices"

	"mete/internal/dataset"
)

// Mirrors may give the same bytes other ETags. So may a mirror that is behind, whose pieces would fail the
// whole fleet's hashes. A job's name therefore has the ETags, until that is found to leave every peer waiting.
// See journal/bugs/mirrors-mtimes-split-fleet.md.

// MayUnite reports whether AnyVersion may be set: a hash judges every byte, and nobody can be convicted of a mirror's lag.
func (s *Spec) MayUnite() bool {
	unjudged := func(f dataset.File) bool { return f.Size > 0 && !f.Checksum.Trusted() || f.Timed }
	return !s.Declaration.Byzantine && !s.Seats && len(s.SealPages) == 0 && !slices.ContainsFunc(s.Files, unjudged)
}

func (s *Spec) versionOf(f *dataset.File) string {
	if s.AnyVersion {
		return f.Checksum.Sum()
	}
	return f.Version
}

// unitedVersionsTag is versionsTag as it would be with AnyVersion.
func (j *Job) unitedVersionsTag() string {
	united := Job{Spec: j.Spec}
	united.AnyVersion = true
	return united.versionsTag()
}

// IsUnitedIn reports whether a tag from OtherVersions is that of this job with AnyVersion.
func (j *Job) IsUnitedIn(tag string) bool { return tag == j.unitedVersions() }
