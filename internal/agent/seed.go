package agent

import (
	"mete/internal/job"
	"mete/internal/node"
)

// storedAs returns the job under whose name j's copy is kept. A seed is renewed every night,
// and must not make a folder each time, or push an old one off the shelf.
func (s *shelf) storedAs(versions []version, j *job.Job) *job.Job {
	if len(versions) == 0 {
		return j
	}
	first, spec := node.StoredAs(s.path(versions[0]), j), j.Spec
	spec.Seed = first.Seed
	if reseeded, err := job.New(spec); err == nil && reseeded.ID == first.StoreID { // a version's name has its job's
		return first
	}
	return j
}
