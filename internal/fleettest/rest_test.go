package fleettest

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAgentsThatRestStillServe(t *testing.T) {
	const rested = 150 * time.Second
	Run(t, 12, func(f *Fleet) {
		f.Vault.Put("a", Chunks(1500, "monday"))
		f.Peers.Agent("--settle", "0s", "--every", "1h")
		f.Peers.AwaitCurrent()
		time.Sleep(rested)
		if view, _ := f.Status(); len(view.Peers) != len(f.Peers) {
			t.Fatalf("the status has %d peers", len(view.Peers))
		} else {
			links := 0
			for _, p := range view.Peers {
				links += p.Links
			}
			if links > 2 {
				t.Errorf("the idle fleet keeps %d links", links)
			}
		}
		f.Vault.TakeBill()

		wiped := f.Peers[7]
		wiped.Stop()
		f.Must(os.Rename(wiped.Out, filepath.Join(f.Dir, "wiped")))
		wiped.Agent("--settle", "0s", "--every", "1h", "--download-limit", "50kB") // so that it has time to suspect the silent
		wiped.AwaitCurrent()
		if bill := f.Vault.TakeBill(); bill.Total > 0 {
			t.Errorf("it read %d chunks that its fleet had", bill.Total)
		}
	})
}
