package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"syscall"
	"testing"

	"mete/internal/evidence"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A call that blocks in the kernel holds a thread. Hundreds of convictions come
// in one step, and a thread for each ran a machine with many peers out of them.
// Here each dossier is a named pipe, so opening it blocks until the test reads it.
func TestConvictionsDoNotTakeAThreadEach(t *testing.T) {
	const liars = 300
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	reported := 0
	n := &Node{job: &job.Job{}, cfg: Config{Out: filepath.Join(t.TempDir(), "out"), Roster: &fleet.Roster{},
		Log: slog.New(slog.DiscardHandler), Report: func(Event) { reported++ }}}
	proof := &wire.Evidence{Offence: wire.Perjury}
	first, err := evidence.Write(EvidenceDir(n.cfg.Out), n.job, "first", proof)
	if err != nil {
		t.Fatal(err)
	}
	var pipes []string
	for peer := range liars {
		name := fmt.Sprint("p", peer)
		n.cfg.Roster.Peers = append(n.cfg.Roster.Peers, fleet.Peer{Name: name})
		pipes = append(pipes, filepath.Join(filepath.Dir(first), name+evidence.Suffix))
		if err := syscall.Mkfifo(pipes[peer], 0o600); err != nil {
			t.Skip("no named pipes here:", err)
		}
	}

	threads := pprof.Lookup("threadcreate")
	before := threads.Count()
	for peer := range liars {
		n.start(step.Convicted{Peer: peer, Evidence: proof})
	}
	for !allBlocked() {
		runtime.Gosched()
	}
	if more := threads.Count() - before; more > liars/10 {
		t.Errorf("%d convictions took %d more threads", liars, more)
	}

	for _, path := range pipes {
		pipe, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer pipe.Close()
	}
	if n.workers.Wait(); reported != liars {
		t.Errorf("%d of %d convictions were reported", reported, liars)
	}
}

// allBlocked reports whether no goroutine but the caller's could run.
func allBlocked() bool {
	var stacks strings.Builder
	pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	return !strings.Contains(stacks.String(), "[runnable")
}
