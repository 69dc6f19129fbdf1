package agent

import (
	"mete/internal/job"
	"mete/internal/node"
)

// storedAs returns the job under whose name j's copy is kept. That is j, unless the latest version is finished
// and differs from it in the seed alone. A seed only says who reads what, so that version serves j as it
// stands: the seed is renewed every night, and must not make a folder each time, or push an old one off the shelf.
func (s *shelf) storedAs(versions []version, j *job.Job) *job.Job {
	if len(versions) == 0 {
		return j
	}
	past, err := node.ReadPast(s.path(versions[0]))
	if err != nil || !past.Published || past.Job.Seed == j.Seed {
		return j
	}
	spec := j.Spec
	spec.Seed = past.Job.Seed
	if first, err := job.New(spec); err == nil && place(versions, first) == versions[0] {
		return first
	}
	return j
}
