package protocol_test

import (
	"testing"

	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/sim"
	"mete/internal/wire"
)

func TestBehindABusyDiskTheLatestOfferIsAskedForFirst(t *testing.T) {
	const pieces, latest = 200, 199
	r, c := newRig(t, job.Crash, pieces), sim.Quiet(1, job.Crash, rigPeers, 0)
	c.Files[0].Size, c.ChunkSize, c.PieceChunks = pieces*256<<10, 256<<10, 1
	stage, err := c.Stage()
	if err != nil {
		t.Fatal(err)
	}
	r.Stage, r.cfg.Job = stage, stage.Job
	r.restart()
	l := r.connect(1, false, false)
	r.say(l, &wire.Have{Runs: []wire.Run{{From: 0, To: latest}}})
	var wanted []int
	giveOne := func() (next []int) {
		for _, m := range heard[*wire.Want](l) {
			next = append(next, m.Pieces...)
		}
		wanted = append(wanted, next...)
		r.give(l, wanted[0], r.Piece(wanted[0]))
		wanted, r.now = wanted[1:], r.now+step.TickEvery
		r.step(step.Tick{}) // and the disk does not answer
		return next
	}
	for range 24 {
		giveOne()
	}
	r.say(l, &wire.Have{Runs: []wire.Run{{From: latest, To: pieces}}})
	giveOne()
	if next := giveOne(); len(next) == 0 || next[0] != latest {
		t.Errorf("it asked for %v, and not for piece %d, which the neighbour has in memory", next, latest)
	}
}
