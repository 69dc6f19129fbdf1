package replica

import (
	"cmp"

	"mete/internal/depot"
	"mete/internal/state"
)

// A replica has a list of files in memory, and an output may have any number of archived jobs and older versions.
// So those are kept as stand-ins, which have no Job, and are opened one at a time.

// Defer returns a stand-in for the published copy at an output, or nil if there is none. It is only for Import and MakeRoom.
func Defer(out string) *Replica {
	out, err := state.Locate(out)
	if err != nil {
		return nil
	} else if outline, err := depot.ReadHead(out); err != nil || !outline.Published {
		return nil
	}
	return &Replica{out: out, root: out, phase: published}
}

// StandIns returns one for each replica.
func StandIns(replicas []*Replica) (standIns []*Replica) {
	for _, r := range replicas {
		standIns = append(standIns, r.standIn())
	}
	return standIns
}

func (r *Replica) standIn() *Replica {
	return &Replica{out: r.out, home: r.home, root: r.root, phase: r.phase, recalled: r.recalled, Linkable: r.Linkable}
}

// open returns the replica that this one stands in for, or nil if its record is lost.
func (r *Replica) open() (*Replica, error) {
	if r.Job != nil {
		return r, nil
	} else if r.recalled {
		return recall(r.out)
	}
	publishedAt := ""
	if r.Published() && r.root != r.out {
		publishedAt = r.root
	}
	opened, err := find(r.out, publishedAt)
	if opened == nil {
		return nil, err
	} else if opened.home = r.home; r.refetching() {
		opened.phase, opened.root = r.phase, r.root
	}
	return opened, err
}

// openAll is open for each, and passes over those whose records are lost. It stops at an error that says nothing of a record.
func openAll(standIns []*Replica, visit func(*Replica)) (err error) {
	for _, standIn := range standIns {
		r, failure := standIn.open()
		if err = cmp.Or(err, failure); r != nil {
			visit(r)
		}
	}
	return err
}

// output returns the output in whose state folder the job lies, archived or not.
func (r *Replica) output() string { return cmp.Or(r.home, r.out) }
