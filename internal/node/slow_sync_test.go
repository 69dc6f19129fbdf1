package node

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"mete/internal/disk"
	"mete/internal/state"

	"mete/internal/event"
	"mete/internal/knownbug"
	"mete/internal/pipeline"
)

// A stalledDisk holds up every sync of the copy until it is released.
type stalledDisk struct {
	disk.FS
	stalled  func()
	released chan struct{}
}

type stalledFile struct {
	disk.File
	disk stalledDisk
}

func (d stalledDisk) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err == nil && isCopy(name) {
		f = stalledFile{f, d}
	}
	return f, err
}

func (f stalledFile) Sync() error {
	f.disk.stalled()
	<-f.disk.released
	return f.File.Sync()
}

// inASlowSync calls during once a node's first sync of its copy has run for over two seconds.
// With readAll, no sync begins until it holds every piece, however slow the machine is.
func (l *loner) inASlowSync(readAll bool, during func(n *Node)) {
	stalled := make(chan struct{})
	disk := stalledDisk{l.disk, sync.OnceFunc(func() { close(stalled) }), make(chan struct{})}
	cfg := l.cfg
	cfg.Disk, cfg.Report = disk, func(event.Event) {}
	n, err := New(cfg)
	l.must(err)
	ended := make(chan error, 1)
	if readAll {
		n.pieces, n.reads = pipeline.New(pipeline.Config{Resolved: cfg.Resolved, Source: cfg.Source, Out: cfg.Out, Log: cfg.Log, SyncEvery: time.Hour},
			n.depot, n.sums, pipelineHost{n})
	}
	go func() { ended <- n.Run(l.Context()) }()
	select {
	case err := <-ended:
		l.Fatalf("the run ended with no sync: %v", err)
	case <-stalled:
	}
	defer func() {
		close(disk.released)
		l.must(<-ended)
	}()
	time.Sleep(2*time.Second + time.Millisecond) // the promise's allowance
	during(n)
}

// paidAgain stops a node in a slow sync, with its files as they are but for the lost ones, and runs it again.
func paidAgain(t *testing.T, lost ...string) error {
	t.Parallel()
	l, killed := newLoner(t), t.TempDir()
	var unread int64
	l.inASlowSync(len(lost) > 0, func(n *Node) {
		for n.Status().HeldBytes < n.reads.Count()*int64(n.job.ChunkSize) { // no new read can begin
			time.Sleep(10 * time.Millisecond)
		}
		unread = int64(len(l.data)) - n.Status().HeldBytes
		l.must(os.CopyFS(killed, os.DirFS(filepath.Dir(l.cfg.Out))))
	})
	l.served.Store(-unread)
	l.cfg.Out = filepath.Join(killed, "out")
	for _, name := range lost {
		l.must(os.Remove(filepath.Join(state.Dir(l.cfg.Out), name)))
	}
	_, err := l.run(0, nil)
	l.must(err)
	if again := l.served.Load(); again > 0 {
		return fmt.Errorf("%d bytes were paid for again, some of them over two seconds old", again)
	}
	return nil
}

func TestAKillInASlowSyncCostsNoRead(t *testing.T) {
	if err := paidAgain(t); err != nil {
		t.Error(err)
	}
}

// No disk makes a chunk durable sooner than it syncs.
func TestAPowerCutInASlowSyncCostsNoRead(t *testing.T) {
	knownbug.Expect(t, "slow-sync-loses-its-first-reads", paidAgain(t, "jottings"))
}
