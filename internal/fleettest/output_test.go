package fleettest

import (
	"os"
	"testing"

	"mete/internal/state"
)

func TestANewJobOfTheSameDataLeavesTheCopyAsItStands(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--delete-foreign=false", "--delete-foreign"} {
		t.Run(flag, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p := f.Peers[0]
				f.Vault.Put("a", Chunks(100, "a"))
				p.Get().AwaitExit(0)
				index := f.WriteFile("out/p0/index", nil)
				p.Get(flag, "--chunk-size", "500").AwaitExit(0) // which cuts other pieces, as another size of fleet does
				f.Must(os.Remove(index))
				p.AwaitDone()
				f.Mete("verify", p.Out)
			})
		})
	}
}

func TestARunThatTakesOverListsTheVaultOnceItHasTheLock(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("a", Chunks(10, "monday"))
		p.Get().AwaitExit(0)
		lock, err := state.Lock(nil, p.Out) // for a run that has offered to give way, and is slow to
		f.Must(err)
		f.Must(os.WriteFile(state.Offered.In(state.Dir(p.Out)), nil, 0o600))
		p.Get().Await("taking over")
		f.Vault.Put("b", Chunks(10, "tuesday"))
		f.Must(lock.Close())
		p.AwaitDone()
	})
}

// beginNextRelease leaves a finished copy of the folder "old", and beside it part of "new".
func beginNextRelease(f *Fleet, p *Peer) {
	f.Vault.Put("old/a", Chunks(10, "old"))
	f.Vault.Put("new/a", Chunks(2000, "new"))
	p.Start("get", p.URL()+"old/").AwaitExit(0)
	f.Vault.TakeBill()
	resume := f.Vault.HoldAfter(2)
	p.Start("get", p.URL()+"new/").Await(`"event":"saved"`)
	p.Stop()
	resume()
}

func TestTheLastReleasesCommandSparesWhatTheNextHasSaved(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		beginNextRelease(f, p)
		p.Start("get", p.URL()+"old/").AwaitExit(0)
		p.Start("get", p.URL()+"new/").AwaitExit(0)
		if bill := f.Vault.TakeBill(); bill.Total != 2000 {
			f.Errorf("a release of 2000 chunks cost %d", bill.Total)
		}
	})
}

func TestVerifyChecksTheCopyInPlaceWhileTheNextIsUnfinished(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		beginNextRelease(f, f.Peers[0])
		f.Mete("verify", f.Peers[0].Out)
	})
}

func TestDotDotInAnOutputLeadsWhereItDoesForOtherPrograms(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("a", Chunks(1, "a"))
		f.Must(os.MkdirAll(f.Dir+"/scratch/job", 0o755))
		f.Must(os.Symlink("scratch/job", f.Dir+"/link"))
		p.Out = f.Dir + "/link/../ref"
		p.Get().AwaitExit(0)
		p.Out = f.Dir + "/scratch/ref"
		p.AwaitDone()
	})
}
