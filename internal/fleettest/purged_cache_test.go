package fleettest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/knownbug"
)

var amongLiars = []string{"--faults", "byzantine", "--beta", "0.34"}

// failThroughCache has the fleet fail a right hash so many times, and then purges its cache.
func failThroughCache(f *Fleet, runs int) {
	var cache Flipper
	cache.Always("", ChunkSize)
	f.Vault.Config.Digest = true
	f.Vault.Intercept(cache.Serve)
	f.Vault.Put("", Chunks(20, "a"))
	for range runs {
		f.Vault.TakeBill()
		f.Peers.Get(amongLiars...)
		f.Peers.AwaitFailure("with a new --seed")
	}
	cache.Set(nil)
}

func TestTheSameCommandFinishesOnceASharedCacheIsPurged(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		failThroughCache(f, 2)
		f.Peers[0].Get(amongLiars...)
		f.Peers[0].Await(`"event":"failed".*run the whole fleet again`)
		f.Peers[0].Stop()
		f.Peers.Get(amongLiars...)
		f.Peers.AwaitDone()
	})
}

func TestTheSameCommandFinishesIfASharedCacheIsPurgedLate(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		if failThroughCache(f, 9); f.Vault.TakeBill().Total > 0 {
			f.Error("the tries have no end")
		}
		var broken error
		f.Peers.Get(amongLiars...)
		for _, p := range f.Peers {
			if !Until(p.Exited) {
				f.Fatalf("%s does not end", p.Name)
			} else if len(p.Events(event.Failed)) > 0 {
				broken = errors.New("the fleet still blames the checksum")
			}
		}
		f.Peers.Get(append(amongLiars, "--seed", "another")...)
		f.Peers.AwaitDone()
		knownbug.Expect(f.T, "purged-cache-still-fails-fleet", broken)
	})
}

func TestChecksumsThatCameBeforeTheirDataStopNoLaterRun(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		tuesday := Chunks(5, "tuesday")
		night := func(data []byte) {
			f.Vault.Put("", data)
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				if r.URL.Path != "/"+DataName {
					vault.ServeHTTP(w, r)
					return
				}
				w.Header().Set("ETag", `"1234567"`)
				http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
			})
			f.Peers.Get(append(amongLiars, fmt.Sprintf("--sha256=%x", sha256.Sum256(tuesday)))...)
		}
		night(Chunks(5, "monday"))
		f.Peers.AwaitFailure("does not match its")
		night(tuesday)
		f.Peers.AwaitDone()
	})
}

func TestOneStaleMemberFailsNoOtherUnderTheCrashRule(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		var cache Flipper
		cache.Set(func(_ string, from, _ int) (int, bool) { return from, true })
		f.Vault.Config.Digest = true
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if reader, _, _ := r.BasicAuth(); reader == "p0" {
				cache.Serve(w, r, vault)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Vault.Put("", Chunks(100, "a"))
		f.Peers.Get("--beta", "0.34")
		f.Peers[1].Await(`"event":"(done|failed)"`)
		var broken error
		if f.Peers[1].Count(DoneEvent) == 0 {
			broken = errors.New("a sound member blames the checksum")
		}
		knownbug.Expect(f.T, "stale-peer-fails-crash-fleet", broken)
	})
}

func TestAFollowerThatKeptTheVotesOfAFailedRunDoesNotWaitForTheirBytes(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		const every = 6 * ChunkSize
		var cache Flipper
		cache.Set(func(_ string, from, _ int) (int, bool) { return (from + every - 1) / every * every, true })
		f.Vault.Config.Digest, f.Vault.Config.Rate = true, 100
		f.Vault.Intercept(cache.Serve)
		f.Vault.Put("", Chunks(400, "a"))
		follower, flags := f.Followers(1)[0], append(amongLiars, "--linger", "1h")
		all := append(Peers{follower}, f.Peers...)
		all.Get(flags...)
		f.Peers.Await(`"event":"failed"`)
		for _, p := range all {
			p.Stop()
		}
		cache.Set(nil)
		f.Peers.Get(flags...)
		f.Peers.AwaitDone()
		follower.Get(flags...)
		if !Until(func() bool { return follower.Exited() || follower.Count(`"event":"(done|failed)"`) > 0 }) {
			f.Fatalf("the follower neither fails nor finishes:\n%s", follower.Output())
		}
		follower.Stop()
		follower.Get(flags...)
		follower.AwaitDone()
	})
}
