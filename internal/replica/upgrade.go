package replica

import (
	"errors"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/legacy"
)

// recall returns the copy that release 0790001 was replacing at an output, or nil, so that its files are known for mete's own.
func recall(out string) (*Replica, error) {
	was, err := legacy.LastNight(out)
	if disk.Missing(err) || errors.Is(err, depot.ErrBadRecord) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	r := &Replica{Job: was.Job, phase: published, out: out, root: out, settled: map[int]dataset.Hash{}}
	for _, p := range was.Pieces {
		r.settled[p.Index] = p.Root
	}
	return r, nil
}
