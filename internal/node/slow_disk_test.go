package node

import (
	"strings"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
)

// The vault answers at once, but with a ceiling each read first waits for a sync, and the first sync of the copy stalls.
func TestASlowDiskIsNotBlamedOnTheVault(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	l.cfg.Wrap = hurry
	disk := stalledDisk{l.disk, func() {}, make(chan struct{})}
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
	for _, reason := range []string{<-reasons, n.Status().Waiting} {
		if !strings.HasPrefix(reason, "the disk is slow") {
			t.Errorf("it says: %s", reason)
		}
	}
	close(disk.released)
	l.must(<-ended)
}

// A hurriedCore sees time pass twenty times as fast, so that its stalls come sooner.
type hurriedCore struct{ step.Machine }

func (h hurriedCore) Step(now time.Duration, e step.Event) []step.Effect {
	return h.Machine.Step(20*now, e)
}

func hurry(_ protocol.Config, core step.Machine) step.Machine { return hurriedCore{core} }
