package job

import (
	"crypto/sha256"
	"fmt"

	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/wire"
)

// Mirrors may give the same bytes other ETags. A job's name has the ETags all the same, so that saved bytes are known by them and
// need no hash in a later job. Nodes that differ only in their ETags move to the united job, whose name has the hashes instead.
// See journal/bugs/mirrors-mtimes-split-fleet.md.

// MayUnite reports whether AnyVersion may be set: a hash judges every byte that comes from a peer.
func (s *Spec) MayUnite() bool {
	unjudged := func(f dataset.File) bool { return f.Size > 0 && !f.Checksum.Trusted() || f.Timed }
	return (!s.Declaration.Byzantine || s.Rule == Checksum || s.Rule == Crash) && len(s.SealPages) == 0 && !s.Files.ContainsFunc(unjudged)
}

// Accuses reports whether a member's wrong word shows that it lies. In a united job its mirror may only be behind.
func (s *Spec) Accuses() bool { return !s.AnyVersion }

func (s *Spec) versionOf(f *dataset.File) string {
	if s.AnyVersion {
		return f.Checksum.Sum()
	}
	return f.Version
}

// versionsTagIf is versionsTag as it would be in the united job or in the ordinary one. It is empty if the job may not unite.
func (j *Job) versionsTagIf(united bool) string {
	if !j.MayUnite() {
		return ""
	}
	other := Job{Spec: j.Spec}
	other.AnyVersion = united
	return other.versionsTag()
}

// SharesUnitedJob reports whether another node's job has the same united job as this ordinary one, and whether it is that job already.
func (j *Job) SharesUnitedJob(other wire.Terms) (shares, united bool) {
	tag, only := j.OtherVersions(other)
	shares = only && !j.AnyVersion && other[termUnited] != "" && other[termUnited] == j.unitedVersions()
	return shares, shares && tag == j.unitedVersions()
}

// Gathers reports whether this is the united job of another node's ordinary one.
func (j *Job) Gathers(other wire.Terms) bool {
	_, only := j.OtherVersions(other)
	return only && j.AnyVersion && other[termUnited] == j.unitedVersions()
}

// RingSeed decides which members stay for each other. It is the same for all mirrors and for their united job,
// or a member could leave without a word to a partner that it had only in another of those.
func (j *Job) RingSeed() dataset.Hash {
	if _, drawn := j.Drawn(); drawn || j.unitedVersions() == "" {
		return j.Orders()
	}
	return sha256.Sum256(fmt.Appendf(nil, "ring %x %s", j.Roster, j.unitedVersions()))
}

// Mirror names the ETags that this node sees, in a united job. In any other job all nodes see the same, and it is 0.
func (j *Job) Mirror() int64 { return j.mirror() }

func (j *Job) nameMirror() int64 {
	if !j.AnyVersion {
		return 0
	}
	return int64(uint32(xxh3.HashString(j.versionsTagIf(false))) | 1)
}
