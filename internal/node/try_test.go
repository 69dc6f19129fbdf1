package node

import (
	"context"
	"path/filepath"
	"testing"

	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/store"
)

func TestLiarsAloneLeadNoPeerOutOfAJobThatHasNotFailed(t *testing.T) {
	core := coretest.NewStage(coretest.Config(job.Checksum, 7, 2, 10)).NewPeer(0).Config
	j, other := core.Job, core.Job.Spec
	other.Seed = "other"
	stranger, _ := job.New(other)
	at := func(try int) string { return j.AtTry(try).String() }
	for name, c := range map[string]struct {
		blamed bool
		heard  []string // of one member after another
		want   int
	}{
		"as many as can lie":       {false, []string{at(1), at(9)}, 0},
		"and one of another job":   {false, []string{at(1), at(9), stranger.AtTry(1).String()}, 0},
		"and one that makes it up": {false, []string{at(1), at(9), job.Version + " try=1"}, 0},
		"and one more":             {false, []string{at(9), at(2), at(9)}, 2},
		"one, after a failure":     {true, []string{at(9)}, 1},
		"none, after a failure":    {true, []string{stranger.AtTry(1).String()}, 0},
	} {
		home := filepath.Join(t.TempDir(), "out")
		lock, err := store.Lock(nil, home)
		if err != nil {
			t.Fatal(err)
		}
		defer lock.Close()
		n := &Node{cfg: Config{Resolved: Resolved{home: home}}, job: j, core: protocol.New(core)}
		n.tries = newTries(n.cfg, core)
		n.ctx, n.stop = context.WithCancelCause(t.Context())
		n.tries.failed = c.blamed
		for peer, about := range c.heard {
			n.follow(step.Stranger{Peer: peer + 1, About: about})
		}
		next, err := atNotedTry(j, home)
		if err != nil || next.Try != c.want || (context.Cause(n.ctx) == ErrNextTry) != (c.want > 0) || (next.ID == j.ID) != (c.want == 0) {
			t.Errorf("%s: it is at try %d, not %d, and has stopped for %v (%v)", name, next.Try, c.want, context.Cause(n.ctx), err)
		}
	}
}

// Once may be a damaged read of this peer's own, which the next run makes up for.
func TestAJobIsGivenUpWhenASecondRunFindsTooManyLiars(t *testing.T) {
	core := coretest.NewStage(coretest.Config(job.Checksum, 7, 2, 10)).NewPeer(0).Config
	j, out := core.Job, filepath.Join(t.TempDir(), "out")
	lock, err := store.Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	defer lock.Close()
	st, _, err := OpenStore(out, j, store.Policy{})
	if err != nil {
		t.Fatal(err)
	}
	defer st.Close()
	for run, want := range []int{0, 1} {
		n := &Node{cfg: Config{Resolved: Resolved{home: out}, Out: out}, job: j, core: protocol.New(core)}
		n.ctx, n.stop = context.WithCancelCause(t.Context())
		n.tries = newTries(n.cfg, core)
		n.refuted()
		n.refuted() // one run may find it more than once
		if next, err := atNotedTry(j, out); err != nil || next.Try != want || n.tries.over != (want > 0) {
			t.Errorf("after %d runs it is at try %d, not %d (%v)", run+1, next.Try, want, err)
		}
	}
}
