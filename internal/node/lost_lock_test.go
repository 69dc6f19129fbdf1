package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/state"
)

// An overtakenDisk loses the output's lock just after the copy has been published.
type overtakenDisk struct{ disk.FS }

func (d overtakenDisk) Rename(from, to string) error {
	if dir := filepath.Dir(to); to == state.Published.In(dir) {
		defer os.Remove(state.LockFile.In(dir))
	}
	return d.FS.Rename(from, to)
}

func TestDoneIsNotSaidOnceTheLockIsLost(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	lock, err := state.Lock(nil, l.cfg.Out)
	l.must(err)
	defer lock.Close()
	cfg := l.cfg
	cfg.Disk, cfg.Report = overtakenDisk{l.disk}, func(e event.Event) {
		if e.Event == event.Done {
			t.Error("it said done")
		}
	}
	n, err := New(cfg)
	l.must(err)
	if err := n.Run(t.Context()); !errors.Is(err, state.ErrLockLost) {
		t.Errorf("the run ended with %v", err)
	}
}
