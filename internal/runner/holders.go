package runner

// With no roster, a get stays for the unfinished nodes that it has seen in the seats, and they stay for it. A note carries both waits across a restart.
// With a roster the journal does that, but for the case in united.go.

import (
	"context"
	"reflect"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/node"
	"mete/internal/state"
	"mete/internal/wire"
)

// unfinished is what a run leaves undone. The fields are those of protocol.Debts.
type unfinished struct {
	Job             dataset.Hash
	Holders, Former []wire.Holder
	Awaited         bool
}

// holdersNote exists only while something is undone. Losing it costs no data, so its errors are ignored.
var holdersNote = state.Gob[unfinished](state.Holders)

// longestStart bounds how long a run that cannot begin its job keeps its partners waiting.
const longestStart = 10 * time.Minute

// ReservePort comes as soon as Home is locked. If partners were staying for the last run, they then stay for this one while it starts.
func (r *Runner) ReservePort() (reserved bool) {
	if last, _ := holdersNote.Read(r.Home); last.Awaited && r.Peer.Follows() && r.Peer.Host != nil {
		r.Peer.Host.Reserve(longestStart)
		return true
	}
	return false
}

// recallHolders takes up the last run's waits, unless an earlier job of this run has handed over its own.
func (t *try) recallHolders() {
	d := &t.peer.Debts
	if !t.peer.Job.Seats {
		t.recallUnited()
		return
	} else if t.peer.Linger != node.UntilFleetDone || len(d.Jobs) > 0 {
		return
	}
	if last, _ := holdersNote.Read(t.Home); last.Job == t.peer.Job.FleetID() {
		d.Holders, d.Former = last.Holders, last.Former
	} else {
		d.Former = last.Holders
	}
}

// noteHolders keeps the note up to date until ctx ends, and once more then.
func (t *try) noteHolders(ctx context.Context, n *node.Node) {
	if !t.peer.Job.Seats {
		t.noteUnited(ctx, n)
		return
	} else if t.peer.Linger == node.Forever {
		return
	}
	noted, _ := holdersNote.Read(t.Home)
	for ended := false; !ended; {
		ended = backoff.Sleep(ctx, time.Second) != nil
		d := n.Debts()
		now, write := unfinished{Awaited: d.Awaited}, holdersNote.Write
		if t.peer.Linger == node.UntilFleetDone {
			now.Holders, now.Former = d.Holders, d.Former
		}
		if now.Awaited || len(now.Holders)+len(now.Former) > 0 {
			now.Job = t.peer.Job.FleetID()
		} else {
			write = func(out string, _ unfinished) error { return holdersNote.Remove(out) }
		}
		if !reflect.DeepEqual(now, noted) && write(t.Home, now) == nil {
			noted = now
		}
	}
}
