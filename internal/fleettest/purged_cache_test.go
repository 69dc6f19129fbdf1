package fleettest

import (
	"errors"
	"testing"

	"mete/internal/event"
	"mete/internal/knownbug"
)

func TestTheSameCommandFinishesOnceASharedCacheIsPurged(t *testing.T) {
	var broken error
	Run(t, 3, func(f *Fleet) {
		var cache Flipper
		cache.Always("", ChunkSize)
		f.Vault.Config.Digest = true
		f.Vault.Intercept(cache.Serve)
		f.Vault.Put("", Chunks(20, "a"))
		flags := []string{"--faults", "byzantine", "--beta", "0.34"}
		f.Peers.Get(flags...)
		f.Peers.AwaitFailure("run the fleet with a new --seed")
		cache.Set(nil)
		f.Peers.Get(flags...)
		for _, p := range f.Peers {
			if !Until(p.Exited) {
				f.Fatalf("%s does not end", p.Name)
			} else if len(p.Events(event.Failed)) > 0 {
				broken = errors.New("the fleet still blames the checksum")
			}
		}
		f.Peers.Get(append(flags, "--seed", "another")...)
		f.Peers.AwaitDone()
	})
	knownbug.Expect(t, "purged-cache-still-fails-fleet", broken)
}
