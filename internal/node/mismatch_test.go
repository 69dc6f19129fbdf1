package node

import (
	"bytes"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/state"
)

func TestAFileThatFailsItsHashIsOnRecordForLaterJobs(t *testing.T) {
	for _, given := range []bool{false, true} {
		l := newLoner(t)
		spec := l.cfg.Job.Spec
		spec.Files = dataset.ListOf(spec.Files.Clone())
		spec.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.SHA256, "aa")
		var err error
		l.cfg.Job, err = job.New(spec)
		l.must(err)
		l.cfg.SumsGiven = given
		if done, err := l.run(0, nil); done || err == nil {
			t.Fatalf("done is %t, and the run ended with: %v", done, err)
		}
		log, err := facts.Scan(state.At(disk.OS, l.cfg.Out), nil)
		l.must(err)
		has := func(why facts.Reason) bool {
			return slices.ContainsFunc(log.Retractions, func(r facts.Retraction) bool { return r.Why == why })
		}
		if has(facts.HashFailed) != given || has(facts.SumFailed) == given {
			t.Errorf("where the operator gave the hash is %t, the log has %+v", given, log.Retractions)
		}
	}
}

// onWarning calls a function for each line that is logged with some text.
type onWarning struct {
	text string
	call func()
}

func (w onWarning) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.text)) {
		w.call()
	}
	return len(line), nil
}

// Whoever reads the warning may kill the peer, and run it again without the hash.
func TestAMismatchIsOnTheDiskBeforeItIsTold(t *testing.T) {
	l := newLoner(t)
	spec := l.cfg.Job.Spec
	spec.Files = dataset.ListOf(spec.Files.Clone())
	spec.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.SHA256, "aa")
	var err error
	l.cfg.Job, err = job.New(spec)
	l.must(err)
	var told atomic.Bool
	l.cfg.Log = slog.New(slog.NewTextHandler(onWarning{"does not match", func() {
		told.Store(true)
		if log, err := facts.Scan(state.At(disk.OS, l.cfg.Out), nil); err != nil || len(log.Retractions) == 0 {
			t.Errorf("a kill would now lose it (%v)", err)
		}
	}}, nil))
	if l.run(0, nil); !told.Load() {
		t.Error("it gave no warning")
	}
}
