package fleettest

import (
	"syscall"
	"testing"
	"time"

	"mete/internal/fleet"
	"mete/internal/status"
)

func TestAQuietFleetReadsOneCopy(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(300, "a"))
		f.Peers.Get()
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
		if bill := f.Vault.TakeBill(); bill.Total != 300 {
			f.Errorf("the fleet read %+v", bill)
		}
	})
}

func TestAPeerThatIsCutOffWaitsWithinItsShareAndFinishesLater(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*Fleet){
		"partition": func(f *Fleet) { f.Net.Partition(f.Peers[:3].Names(), f.Peers[3:].Names()) },
		"pause":     func(f *Fleet) { f.Net.Pause("p3") },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				const chunks, share = 600, 600 / 3
				f.Vault.Put("a", Chunks(chunks, "a"))
				fault(f)
				f.Peers.Get("--beta", "0.25")
				f.Peers[:3].AwaitDone()
				time.Sleep(2 * time.Minute)
				if read := f.Vault.TakeBill().ByReader["p3"]; read > 2*share || f.Peers[3].Count(DoneEvent) > 0 || f.Peers[0].Exited() {
					f.Errorf("alone, p3 read %d chunks, or finished, or was left behind:\n%s", read, f.Peers[3].Output())
				}
				f.Net.Heal()
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
			})
		})
	}
}

func TestAPeerThatCanOnlyDialOutFinishes(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(300, "a"))
		f.Net.Refuse("p2")
		f.Peers.Get("--beta", "0.34")
		f.Peers.AwaitDone()
		// It looks just like a clone whose original has yet to start. So all wait, and say why.
		f.Peers.Await(`"waiting".*roster address; open that port`)
		f.Net.Heal()
		f.Peers.AwaitExit(0)
	})
}

// Only a notification can start these agents within the hour. They come between jobs, during one, and after a new key.
func TestNotificationsReachAgentsAcrossJobsAndRosters(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(100, "monday"))
		f.Peers.Agent("--every", "24h", "--marker", "READY")
		awaitStatus(f, 3, status.Postponed, "marker")
		sync := func() { f.Mete("sync", "--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].key) }
		f.Vault.Put("READY", nil)
		sync()
		f.Peers.AwaitCurrent()

		monday := f.Vault.Sum()
		f.Vault.Put("a", Chunks(101, "tuesday"))
		f.Peers[1].Signal(syscall.SIGUSR1)
		f.Peers.AwaitCurrent(monday)

		f.Mete("fleet", "rekey", "p0", "--dir", f.Dir)
		for _, p := range f.Peers {
			p.Signal(syscall.SIGUSR1)
		}
		for _, p := range f.Peers {
			p.AwaitCount(`"event":"switched"`, 3)
		}
		tuesday := f.Vault.Sum()
		f.Vault.Put("a", Chunks(102, "wednesday"))
		sync()
		f.Peers.AwaitCurrent(tuesday)
	})
}
