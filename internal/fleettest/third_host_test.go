package fleettest

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func TestAFirstLiarCostsNoSpotCheckOfWhatWasSaved(t *testing.T) {
	t.Parallel()
	for _, twice := range []string{"never", "always"} {
		t.Run(twice, func(t *testing.T) { addThirdHost(t, "--faults", "byzantine", "--read-twice", twice) })
	}
}

func addThirdHost(t *testing.T, flags ...string) {
	Run(t, 2, func(f *Fleet) {
		var saved sync.Map // each peer's chunks
		f.Vault.Config.Digest, f.Vault.Config.Rate = true, 40
		f.Vault.Config.OnRead = func(reader, _ string, chunk int64) {
			if chunks, ok := saved.Load(reader); ok && slices.Contains(chunks.([]int64), chunk) {
				f.Errorf("%s buys chunk %d again", reader, chunk)
			}
		}
		f.Vault.Put("", Chunks(800, "a"))
		f.Peers.Get(flags...)
		Until(func() bool { return len(savedChunks(f.Peers[0])) > 400 })
		for _, p := range f.Peers {
			p.Stop()
		}
		time.Sleep(10 * time.Second) // for the vault to see that its readers have gone
		for _, p := range f.Peers {
			saved.Store(p.Name, savedChunks(p))
		}
		all := append(Peers{addMember(f)}, f.Peers...)
		all.Get(flags...)
		all.AwaitDone()
	})
}
