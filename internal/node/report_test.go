package node

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A call that blocks in the kernel holds a thread. Hundreds of convictions come
// in one step, and a thread for each ran a machine with many peers out of them.
// Here no dossier can be written, and the warning of that blocks in the kernel until the test closes a pipe.
func TestConvictionsDoNotTakeAThreadEach(t *testing.T) {
	const liars = 300
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var pipe [2]int
	if err := syscall.Pipe(pipe[:]); err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(pipe[0])
	reported, log := 0, &blockedLog{Handler: slog.DiscardHandler, pipe: pipe[0]}
	n := &Node{job: &job.Job{}, cfg: Config{Out: filepath.Join(t.TempDir(), "out"), Roster: &fleet.Roster{},
		Log: slog.New(log), Report: func(event.Event) { reported++ }}}
	proof := &wire.Evidence{Offence: wire.Perjury}
	if err := os.WriteFile(EvidenceDir(n.cfg.Out), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for peer := range liars {
		n.cfg.Roster.Peers = append(n.cfg.Roster.Peers, fleet.Peer{Name: fmt.Sprint("p", peer)})
	}

	threads := pprof.Lookup("threadcreate")
	before := threads.Count()
	for peer := range liars {
		n.start(step.Convicted{Peer: peer, Evidence: proof})
	}
	for log.calls.Load() == 0 || !allBlocked() {
		runtime.Gosched()
	}
	if more := threads.Count() - before; more > liars/10 {
		t.Errorf("%d convictions took %d more threads", liars, more)
	}

	syscall.Close(pipe[1])
	if n.workers.Wait(); reported != liars {
		t.Errorf("%d of %d convictions were reported", reported, liars)
	}
}

func TestAnAccusationIsFiledButNotReported(t *testing.T) {
	n := &Node{job: &job.Job{}, cfg: Config{Out: filepath.Join(t.TempDir(), "out"), Roster: &fleet.Roster{Peers: []fleet.Peer{{Name: "p0"}}},
		Log: slog.New(slog.DiscardHandler), Report: func(e event.Event) { t.Errorf("it reports %+v", e) }}}
	n.start(step.Accuse{Evidence: &wire.Evidence{Offence: wire.Perjury}})
	n.workers.Wait()
	if filed, err := filepath.Glob(filepath.Join(EvidenceDir(n.cfg.Out), "*", "p0.dossier")); len(filed) != 1 {
		t.Errorf("it files %v: %v", filed, err)
	}
}

type blockedLog struct {
	slog.Handler
	pipe  int
	calls atomic.Int64
}

func (l *blockedLog) Enabled(context.Context, slog.Level) bool {
	l.calls.Add(1)
	for {
		if _, err := syscall.Read(l.pipe, []byte{0}); err != syscall.EINTR {
			return false
		}
	}
}

// allBlocked reports whether no goroutine but the caller's could run.
func allBlocked() bool {
	var stacks strings.Builder
	pprof.Lookup("goroutine").WriteTo(&stacks, 2)
	return !strings.Contains(stacks.String(), "[runnable")
}
