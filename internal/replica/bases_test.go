package replica

import (
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

func TestTheCopyIsFoundThoughAnotherIsPublishedMeanwhile(t *testing.T) {
	t.Parallel()
	first, next := newJob(t, nil), newJob(t, func(s *job.Spec) { s.Files = dataset.ListOf(s.Files.Slice()[:2]) })
	out := save(t, first, first.Layout.Pieces(), true)
	inherit(t, out, next)
	publish := sync.OnceFunc(func() {
		st, _, err := depot.OpenStore(out, next, depot.Policy{Output: store.Policy{Force: true}})
		check(t, err)
		check(t, errors.Join(st.Publish(), st.Close()))
	})
	last := lastBy(func(out string) (*Replica, error) {
		defer publish()
		return Open(out)
	}, out)
	if !last.Published() || last.Job.ID != next.ID {
		t.Error("it found no copy")
	}
}

func TestAnErrorThatSaysNothingOfAnOlderFileIsNotTakenForItsLoss(t *testing.T) {
	e := &earlier{job: newJob(t, nil)}
	for name, fails := range map[string]bool{"gone": false, strings.Repeat("x", 300): true} {
		if read, err := e.readAt(filepath.Join(t.TempDir(), name), 0, make([]byte, 1)); read || (err != nil) != fails {
			t.Errorf("%.9s gave %t and %v", name, read, err)
		}
	}
}
