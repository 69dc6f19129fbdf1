package node

import (
	"bytes"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
)

func TestAFileThatFailsItsHashIsOnRecordForLaterJobs(t *testing.T) {
	for _, given := range []bool{false, true} {
		l := newLoner(t)
		spec := l.cfg.Job.Spec
		spec.Files = slices.Clone(spec.Files)
		spec.Files[0].Checksum = dataset.NewChecksum(dataset.SHA256, "aa")
		var err error
		l.cfg.Job, err = job.New(spec)
		l.must(err)
		l.cfg.SumsGiven = given
		if done, err := l.run(0, nil); done || err == nil {
			t.Fatalf("done is %t, and the run ended with: %v", done, err)
		}
		past, err := depot.ReadPast(l.cfg.Out)
		if l.must(err); len(depot.Mismatched(past.Job, past.Records)) != 1 {
			t.Error("the record does not say so")
		}
		if vaults := len(depot.VaultSums(past.Job, past.Records)) > 0; vaults == given {
			t.Errorf("where the operator gave the hash is %t, the record calls it the vault's: %t", given, vaults)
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
	spec.Files = slices.Clone(spec.Files)
	spec.Files[0].Checksum = dataset.NewChecksum(dataset.SHA256, "aa")
	var err error
	l.cfg.Job, err = job.New(spec)
	l.must(err)
	var told atomic.Bool
	l.cfg.Log = slog.New(slog.NewTextHandler(onWarning{"does not match", func() {
		told.Store(true)
		if past, err := depot.ReadPast(l.cfg.Out); err != nil || len(depot.Mismatched(past.Job, past.Records)) != 1 {
			t.Errorf("a kill would now lose it (%v)", err)
		}
	}}, nil))
	if l.run(0, nil); !told.Load() {
		t.Error("it gave no warning")
	}
}
