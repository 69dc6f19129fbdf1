package node

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/event"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/source"
)

// The sync of the first piece stalls. From then on the vault answers at once, but under a ceiling each read first waits for a sync.
func TestASlowDiskIsNotBlamedOnTheVault(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	core := new(hurriedCore)
	l.cfg.Wrap = core.wrap
	stalled := make(chan struct{})
	l.cfg.Source = &gatedSource{Source: l.cfg.Source, open: stalled}
	disk := stalledDisk{l.disk, sync.OnceFunc(func() { close(stalled) }), make(chan struct{})}
	reasons := make(chan string, 100)
	cfg := l.cfg
	cfg.Disk, cfg.MaxReads = disk, 1000
	cfg.Report = func(e event.Event) {
		if e.Event == event.Waiting {
			reasons <- e.Reason
		}
	}
	n, err := New(cfg)
	l.must(err)
	ended := make(chan error, 1)
	go func() { ended <- n.Run(t.Context()) }()
	for <-stalled; !n.reads.HeldByDisk(); {
		time.Sleep(10 * time.Millisecond)
	}
	core.hurry.Store(true)
	for _, reason := range []string{<-reasons, n.Status().Waiting} {
		if !strings.HasPrefix(reason, "the disk is slow") {
			t.Errorf("it says: %s", reason)
		}
	}
	close(disk.released)
	l.must(<-ended)
}

// A hurriedCore sees a second more pass at each tick, once hurry is set, so that its stalls come sooner.
type hurriedCore struct {
	step.Machine
	hurry atomic.Bool
	ahead time.Duration
}

func (h *hurriedCore) wrap(_ protocol.Config, core step.Machine) step.Machine {
	h.Machine, h.ahead = core, 0
	return h
}

func (h *hurriedCore) Step(now time.Duration, e step.Event) []step.Effect {
	if _, tick := e.(step.Tick); tick && h.hurry.Load() {
		h.ahead += time.Second
	}
	return h.Machine.Step(now+h.ahead, e)
}

// A gatedSource holds up every read but the first until open is closed.
type gatedSource struct {
	source.Source
	open  chan struct{}
	asked atomic.Bool
}

func (s *gatedSource) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	if s.asked.Swap(true) {
		<-s.open
	}
	return s.Source.Open(ctx, f, off, n)
}
