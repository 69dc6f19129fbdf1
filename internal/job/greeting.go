package job

// This file has the questions that a peer asks of another's greeting. The answers are hints, since the other may lie.

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"

	"mete/internal/dataset"
	"mete/internal/wire"
)

// Terms returns what this peer says of its job in a greeting.
func (j *Job) Terms() wire.Terms {
	listed := maps.Clone(j.terms())
	if j.Request != "" {
		listed[termRequest] = fingerprint(j.Request)
	}
	if united := j.unitedVersions(); united != "" {
		listed[termUnited] = united
	}
	return listed
}

// ReleaseOf hashes the terms that a new seal or new data would change.
func ReleaseOf(t wire.Terms) dataset.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %q", t[termRule], t[termSeal], t[termVersions]))
}

// SameDataset reports whether two jobs are releases of one dataset: their nodes asked the vault for the same thing.
func SameDataset(a, b wire.Terms) bool {
	return a[termRequest] != "" && a[termRequest] == b[termRequest]
}

// OtherVersions returns the tag of another job's files' versions, if that job has all else in common with this one.
func (j *Job) OtherVersions(other wire.Terms) (tag string, only bool) {
	own := j.terms()
	for _, t := range terms {
		if differs := own[t.name] != other[t.name]; differs != (t.name == termVersions) {
			return "", false
		}
	}
	return other[termVersions], len(j.SealPages) == 0
}

// IsChoice reports whether this peer has asked the vault for a release by its name, or for only some files. Those end its Request.
func (j *Job) IsChoice() bool { return j.Request != "" && !strings.HasSuffix(j.Request, " ") }

// OtherSeals reports whether two jobs are sealed releases of one dataset, as those of two agents are until both have noticed the later one.
func OtherSeals(a, b wire.Terms) bool { return SameDataset(a, b) && a[termSeal] != b[termSeal] }

// OtherRequests reports whether two nodes are known to have asked the vault for different things.
func OtherRequests(a, b wire.Terms) bool {
	return a[termRequest] != "" && b[termRequest] != "" && !SameDataset(a, b)
}
