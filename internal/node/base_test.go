package node

import (
	"context"
	"os"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/replica"
)

// respec replaces the job by one that is changed.
func (l *loner) respec(change func(*job.Spec)) {
	spec := l.cfg.Job.Spec
	spec.Files = dataset.ListOf(spec.Files.Clone())
	change(&spec)
	var err error
	l.cfg.Job, err = job.New(spec)
	l.must(err)
	imported, err := replica.Import(context.Background(), l.cfg.Out, l.cfg.Job, l.cfg.Policy, nil)
	l.must(err)
	l.cfg.StoredAs = imported.StoredAs
}

// A member can read a base by sending deltas and seeing which fail.
func TestABaseIsUsedOnlyIfEveryMemberWasEntitledToIt(t *testing.T) {
	t.Parallel()
	syncWith := func(l *loner, keys ...uint64) {
		l.respec(func(s *job.Spec) { s.Keys, s.Roster[0] = keys, byte(len(keys)) })
		_, err := l.run(0, nil)
		l.must(err)
	}
	usual := func(l *loner) { syncWith(l, 1, 2, 3) }
	for name, c := range map[string]struct {
		before func(*loner)
		keys   []uint64
		used   bool
	}{
		"the same members":             {usual, []uint64{3, 2, 1}, true},
		"one has left":                 {usual, []uint64{1, 3}, true},
		"one has joined":               {usual, []uint64{1, 2, 3, 4}, false},
		"one has a new key":            {usual, []uint64{1, 2, 4}, false},
		"a new key begins like an old": {usual, []uint64{1, 2, 3, 3}, false},
		"the record names no members":  {func(l *loner) { syncWith(l) }, []uint64{1}, false},
		"one joined in time for the old version": {func(l *loner) {
			usual(l)
			syncWith(l, 1, 2, 3, 4)
		}, []uint64{1, 2, 3, 4}, true},
		"the file is the user's": {func(l *loner) {
			usual(l)
			l.must(os.WriteFile(l.cfg.Out, []byte("private"), 0o644))
		}, []uint64{1, 2, 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLoner(t)
			c.before(l)
			l.respec(func(s *job.Spec) { s.Keys, s.Files.Slice()[0].Version = c.keys, `"2"` })
			expect := func(when string) {
				f, _, err := baseOpener(l.cfg.Out, l.cfg.Job, depot.ShareableFiles(l.cfg.Out, l.cfg.Job), nil)(0)
				if err == nil {
					f.Close()
				}
				if (err == nil) != c.used {
					t.Errorf("%s, opening the base gives the error %v", when, err)
				}
			}
			expect("as an agent's last version")
			st, _, err := depot.OpenStore(l.cfg.Out, l.cfg.Job, l.cfg.Policy)
			l.must(err)
			defer st.Close()
			expect("as the output that a get replaces")
		})
	}
}

func TestOnlyAFollowerOfAnAuthorityThatWasTrustedForABaseSharesIt(t *testing.T) {
	t.Parallel()
	const old, added = 1, 2
	n := &Node{entitled: map[uint64]bool{old: true}}
	for authority, want := range map[uint64]bool{old: true, added: false} {
		l := &mesh.Link{Peer: fleet.NoMember}
		if l.Remote.Authority = authority; n.sharesBase(l) != want {
			t.Errorf("a follower of authority %d shares the base: %t", authority, !want)
		}
	}
}
