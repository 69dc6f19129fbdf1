package node

import (
	"errors"
	"syscall"
	"testing"

	"mete/internal/event"
	"mete/internal/resolve"
)

// A process tries again once it has made room, and the vault has billed every try.
func TestDoneCountsTheReadsThatAFullDiskCouldNotRecord(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	disk := &fullJournal{FS: l.disk}
	var reads []int64
	l.cfg.Disk, l.cfg.Meter = disk, new(resolve.Meter)
	l.cfg.Report = func(e event.Event) {
		if e.Event == event.Done {
			reads = append(reads, e.Reads)
		}
	}
	// The last try finds the copy done, and must count nothing twice.
	for try, want := range []error{syscall.ENOSPC, syscall.ENOSPC, nil, nil} {
		disk.full.Store(false)
		n, err := New(l.cfg)
		l.must(err)
		disk.full.Store(want != nil)
		if err := n.Run(t.Context()); !errors.Is(err, want) {
			t.Fatalf("try %d ended with %v, not %v", try, err, want)
		}
	}
	if served := l.served.Load() / int64(l.cfg.Job.ChunkSize); len(reads) != 2 || reads[0] < served || reads[1] != reads[0] {
		t.Errorf("the done events give %v reads, and the vault has served %d chunks", reads, served)
	}
}
