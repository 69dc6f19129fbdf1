package runner

// Every run begins in the ordinary job of its own mirror, where the farewells of a united job are void.
// A note tells that job whom the united one stayed for, as a move within one run does.

import (
	"context"
	"reflect"
	"slices"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/node"
	"mete/internal/state"
)

// unitedWaits is what a member knew of the others, once it had finished a united job. The fields after Roster are those of protocol.Debts.
type unitedWaits struct {
	Roster                     dataset.Hash
	Jobs                       []dataset.Hash
	Members, Excused, Finished []int
}

// unitedNote decides only whom a run stays for, so its errors are ignored.
var unitedNote = state.Gob[unitedWaits](state.United)

// recallUnited takes up the waits of the united job that this one led to in an earlier run, if its copy is still there.
func (t *try) recallUnited() {
	d, j := &t.peer.Debts, t.peer.Job
	if len(d.Jobs) > 0 { // an earlier job of this run has handed over its own
		return
	}
	last, err := unitedNote.Read(t.Home)
	if err != nil {
		return
	}
	if _, err := disk.OS.Stat(t.Home); !disk.Missing(err) && last.Roster == j.Roster && slices.Contains(last.Jobs, j.FleetID()) {
		d.Members, d.Excused, d.Finished = last.Members, last.Excused, last.Finished
	} else {
		_ = unitedNote.Remove(t.Home)
	}
}

// noteUnited keeps the note up to date until ctx ends, and once more then.
func (t *try) noteUnited(ctx context.Context, n *node.Node) {
	if !t.peer.Job.AnyVersion || t.peer.Follows() || t.peer.Linger == node.Forever {
		return
	}
	var noted unitedWaits
	for ended := false; !ended; {
		ended = backoff.Sleep(ctx, time.Second) != nil
		d := n.Debts()
		now := unitedWaits{t.peer.Job.Roster, d.Jobs, d.Members, d.Excused, d.Finished}
		if d.Complete && !reflect.DeepEqual(now, noted) && unitedNote.Write(t.Home, now) == nil {
			noted = now
		}
	}
}
