package fleettest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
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
	for _, failures := range []int{1, 2} {
		t.Run(fmt.Sprint(failures, " failures"), func(t *testing.T) { rerunAfterPurge(t, failures) })
	}
}

func rerunAfterPurge(t *testing.T, failures int) {
	Run(t, 3, func(f *Fleet) {
		if failThroughCache(f, failures); failures > 1 && f.Vault.TakeBill().Total > 0 {
			f.Error("a rerun reads saved chunks again")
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
		night := func(data []byte, flags ...string) {
			f.Vault.Put("", data)
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				if r.URL.Path != "/"+DataName {
					vault.ServeHTTP(w, r)
					return
				}
				w.Header().Set("ETag", `"1234567"`)
				http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
			})
			f.Peers.Get(append(append(flags, amongLiars...), fmt.Sprintf("--sha256=%x", sha256.Sum256(tuesday)))...)
		}
		night(Chunks(5, "monday"))
		f.Peers.AwaitFailure("does not match its")
		night(tuesday)
		f.Peers.Await(`"event":"(done|failed)"`)
		var broken error
		for _, p := range f.Peers {
			if p.Stop(); p.Count(DoneEvent) == 0 {
				broken = errors.New("it fails, though the vault and the checksums are right")
			}
		}
		night(tuesday, "--seed", "another")
		f.Peers.AwaitDone()
		knownbug.Expect(f.T, "early-checksums-stick", broken)
	})
}

func TestDamageThatAWholeFleetHasSavedIsMendedOnceASumAppears(t *testing.T) {
	t.Parallel()
	for _, sum := range []string{"digest", "md5"} {
		t.Run(sum, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				var cache Flipper
				cache.Always("", 7*ChunkSize)
				f.Vault.Put("", Chunks(20, "a"))
				f.Vault.Intercept(cache.Serve)
				f.Peers.Get(amongLiars...)
				f.Peers.AwaitExit(0)
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					OfferSum(sum, Chunks(20, "a"), vault).ServeHTTP(w, r)
				})
				f.Peers.Get(amongLiars...)
				f.Peers.AwaitDone()
			})
		})
	}
}

// Every member is stopped with all but the end of a file that has no hash. The file then changes, keeps its ETag, and is given its first hash.
func TestAFirstHashAfterAChangeUnderAKeptETagFailsNoRun(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		const chunks = 40
		monday, tuesday := Chunks(chunks, "monday"), Chunks(chunks, "tuesday")
		serve := func(data []byte, etag string, upTo int) {
			f.Vault.Put("", data)
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				var from, last int
				if r.URL.Path != "/"+DataName {
					vault.ServeHTTP(w, r)
				} else if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last); err == nil && last >= upTo*ChunkSize {
					http.Error(w, "later", http.StatusServiceUnavailable)
				} else {
					w.Header().Set("ETag", etag)
					http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
				}
			})
		}
		serve(monday, `"kept"`, chunks-1)
		flags := append([]string{"--trust-mtime"}, amongLiars...)
		f.Peers.Get(flags...)
		f.Peers.Await(`"event":"waiting"`)
		time.Sleep(2 * time.Minute)
		for _, p := range f.Peers {
			p.Stop()
		}
		serve(tuesday, `"kept"`, chunks)
		flags = append(flags, hashFlag(tuesday))
		f.Peers.Get(flags...)
		f.Peers.Await(`"event":"(done|failed)"`)
		var broken error
		for _, p := range f.Peers {
			if p.Stop(); p.Count(DoneEvent) == 0 {
				broken = errors.New("it fails, though the vault and the hash are right")
			}
		}
		serve(tuesday, `"new"`, chunks) // the way on
		f.Peers.Get(flags...)
		f.Peers.AwaitDone()
		for _, p := range f.Peers {
			if len(p.Events(event.Convicted)) > 0 {
				f.Errorf("no peer lies, but %s has convicted one", p.Name)
			}
		}
		knownbug.Expect(f.T, "first-hash-blames-fleet", broken)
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

// serveStale gives some readers a cache that has old bytes under the current ETag, but only for the plain URL.
// It returns the queries that have passed the cache.
func serveStale(f *Fleet, readers Peers) *sync.Map {
	var cache Flipper
	queries := new(sync.Map)
	cache.Set(func(_ string, from, _ int) (int, bool) { return from, true })
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if r.URL.RawQuery != "" && r.Header.Get("Range") != "" {
			queries.Store(r.URL.RawQuery, true)
		} else if reader, _, _ := r.BasicAuth(); r.URL.Path == "/"+DataName && slices.Contains(readers.Names(), reader) {
			cache.Serve(w, r, vault)
			return
		}
		vault.ServeHTTP(w, r)
	})
	return queries
}

func TestAContradictedReadIsRepeatedPastTheCache(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stale  int
		sealed bool
	}{"one member": {1, false}, "every member": {4, false}, "one member with a head start, under a seal": {1, true}, "every member under a seal": {4, true}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				data := Chunks(100, "a")
				f.Vault.Put("", data)
				flags := []string{"--beta=0.34", hashFlag(data)}
				if c.sealed {
					flags[1] = "--seal=" + filepath.Join(f.Dir, "ref.seal")
					f.Mete("seal", f.Peers[0].URL(), "--peers=4", "--out", filepath.Join(f.Dir, "ref.seal")).AwaitExit(0)
				}
				queries := serveStale(f, f.Peers[:c.stale])
				if f.Peers[:1].Get(flags...); c.sealed {
					f.Peers[0].Await(`"event":"(waiting|failed)"`)
					time.Sleep(2 * time.Minute)
				}
				f.Peers[1:].Get(flags...)
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
				count := 0
				for range queries.Range {
					count++
				}
				if count != 1 {
					f.Errorf("the cache met %d new URLs, and may fetch the whole file for each", count)
				}
			})
		})
	}
}

func TestAServerThatRefusesQueriesStillGivesASecondRead(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		var fault Flipper
		data := Chunks(60, "a")
		fault.Once(DataName, ChunkSize, len(data))
		f.Vault.Put("", data)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.URL.RawQuery != "" {
				http.Error(w, "bad signature", http.StatusForbidden)
			} else {
				fault.Serve(w, r, vault)
			}
		})
		f.Peers.Get(hashFlag(data))
		f.Peers.AwaitDone()
		if readers, _, _ := fault.Tally(); len(readers) != 1 {
			f.Errorf("%d reads were damaged", len(readers))
		}
	})
}
