package nightly

import (
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/testsize"
)

func TestTheBillForASealThatIsAheadOfItsUploadEnds(t *testing.T) {
	if !testsize.Race {
		testsize.OnlyFull(t)
	}
	Run(t, 2, func(f *Fleet) {
		p := newPublisher(f, false)
		p.prepare(10)
		p.upload(0)
		p.prepare(10)
		p.publishSeal()
		const every = 100 * time.Millisecond
		f.Peers.Agent("--seal", p.seal, "--every", every.String(), "--settle", "1s")
		time.Sleep(1500 * every)
		f.Peers.Await("tried again when the vault's file changes")
		if bill := f.Vault.TakeBill(); max(bill.ByReader["p0"], bill.ByReader["p1"]) > p.chunks {
			f.Errorf("the tries cost %v, for a release of %d chunks", bill.ByReader, p.chunks)
		}
		time.Sleep(10000 * every)
		if bill := f.Vault.TakeBill(); bill.Total > 0 {
			f.Errorf("the bill goes on: %v\n%s", bill.ByReader, f.Peers[0].Output())
		}
		p.upload(0)
		f.Peers.AwaitCurrent()
	})
}
