package replica

import (
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/state"
)

// This file converts what releases d013375 and 0790001 recorded, once, as it is read.
// A record of release 991d55c needs nothing: it lacks job.Spec.Packed, and so keeps its layout.

// upgrade restates the record of one of those releases, which is known by its naming no host.
func (r *Replica) upgrade() {
	t := &r.testimony
	for piece, root := range t.Read {
		// Such a release noted that it had read a piece, but not what, and votes may have overturned the read.
		if root == (dataset.Hash{}) && (r.Published() || r.Job.Rule == job.Seal) {
			t.Read[piece] = r.settled[piece]
		}
	}
	if r.host != "" {
		return
	}
	t.Misfits = t.Reported                               // it did not say who had found a misfit
	t.Refuted = t.Refuted || t.Pardoned && !r.Finished() // on meeting too many liars it only took its verdicts back
	r.readAll = false                                    // its direct rule took over what peers had sent
}

// sameButForObject is File.Same for a record of release d013375, which did not say which object a file was. Two
// objects may have one version, so the file is taken only if there is a checksum to hold it to.
func sameButForObject(was, is dataset.File) bool {
	return was.Object == "" && was.Version == is.Version && was.Size == is.Size && is.Checksum.Known() && !is.Checksum.Presumed()
}

// lastNight is where release 0790001 kept the record of a published job while the next was under way.
var lastNight = state.Gob[remembered](state.LastNight)

type remembered struct {
	Spec    job.Spec
	Settled map[int]dataset.Hash
	Intact  map[string]intact.File
}

// recall returns the copy that lastNight describes, or nil.
func recall(out string) (*Replica, error) {
	was, err := lastNight.Read(out)
	if disk.Missing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	j, err := job.New(was.Spec)
	if err != nil {
		return nil, nil
	}
	return &Replica{Job: j, phase: published, out: out, root: out, settled: was.Settled, intact: intact.Of(was.Intact)}, nil
}
