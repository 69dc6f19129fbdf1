package sim

import (
	"testing"
	"time"

	"mete/internal/job"
)

// Drawn nights have short pieces, so these are the nights on which pieces travel in parts.

func TestLongPiecesKeepTheLinksFull(t *testing.T) {
	t.Parallel()
	r := run(t, named(t, "long-pieces", 1, job.Crash, 24))
	within(t, "floors", r.OverFloor(), 1.3)
	within(t, "copies between regions", r.copiesAbroad(), 2.5)
}

func TestLongPiecesAmongLiarsAndCrashes(t *testing.T) {
	t.Parallel()
	for _, rule := range []job.Rule{job.Seal, job.Checksum, job.Quorum} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			c := named(t, "long-pieces", 1, rule, 12)
			attack(&c, "all", []int{1, 5, 9})
			c.Faults = append(c.Faults, Fault{Kind: Kill, At: 9 * time.Second, For: 5 * time.Second, Peers: []int{0, 2}},
				Fault{Kind: Pause, At: 15 * time.Second, For: 20 * time.Second, Peers: []int{3}})
			run(t, c)
		})
	}
}

// One long piece must not make every small file count as long in a window.
func TestSmallFilesBesideLongPiecesFillTheWindows(t *testing.T) {
	t.Parallel()
	c := named(t, "long-pieces", 1, job.Crash, 12)
	c.Files[0].Size = 2_000_000
	for range 3000 {
		c.Files = append(c.Files, File{Size: 2000})
	}
	c.LinkRate, c.Downlinks, c.VaultRate, c.Near = 4e6, nil, 5000, 10*time.Millisecond
	within(t, "floors", run(t, c).OverFloor(), 1.65)
}
