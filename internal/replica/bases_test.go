package replica

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

func TestTheCopyIsFoundThoughAnotherIsPublishedMeanwhile(t *testing.T) {
	t.Parallel()
	first, next := newJob(t, nil), newJob(t, func(s *job.Spec) { s.Files = s.Files[:2] })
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
	t.Parallel()
	e := &earlier{job: newJob(t, nil), files: []earlierFile{{t.TempDir(), "gone"}, {t.TempDir(), strings.Repeat("x", 300)}}}
	for file, fails := range []bool{false, true} {
		if read, err := e.readAt(place{file: int32(file)}, make([]byte, 1)); read || (err != nil) != fails {
			t.Errorf("file %d gave %t and %v", file, read, err)
		}
	}
}
