package node

import (
	"slices"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/faketime"
)

type readsHeldByDisk struct {
	Reads
	until time.Time
}

func (r readsHeldByDisk) HeldByDisk() bool { return time.Now().Before(r.until) }

func TestAReasonThatASlowDiskHidIsGivenIfItLasts(t *testing.T) {
	t.Parallel()
	for lasts, want := range map[time.Duration]bool{time.Hour: true, time.Minute + time.Second/2: false} {
		faketime.Test(t, func(t *testing.T) {
			const reason = "raise --max-reads"
			var said []string
			began := time.Now()
			n := &Node{ctx: t.Context(), reads: readsHeldByDisk{until: began.Add(time.Minute)}}
			n.cfg.Report = func(e event.Event) { said = append(said, e.Reason) }
			n.reportWait(reason, func() bool { return time.Since(began) < lasts })
			if said[0] == reason || slices.Contains(said, reason) != want {
				t.Errorf("of a wait of %v, with the disk slow for a minute, it said %q", lasts, said)
			}
		})
	}
}
