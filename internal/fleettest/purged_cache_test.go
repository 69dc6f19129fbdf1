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
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/knownbug"
)

var amongLiars = []string{"--faults", "byzantine", "--beta", "0.34"}

// staleCache puts a cache before the vault that has other bytes in some of a file's chunks, under the current ETag.
// It returns the flags of a fleet with liars, and a function that purges the cache.
func staleCache(f *Fleet, chunks int, stale ...int) (flags []string, purge func()) {
	purged := new(atomic.Bool)
	f.Vault.Put("", Chunks(chunks, "a"))
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		var from, last int
		_, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last)
		for _, chunk := range stale {
			if at := chunk * ChunkSize; err == nil && !purged.Load() && from <= at && at <= last {
				w = &FlippedAnswer{w, at - from}
			}
		}
		vault.ServeHTTP(w, r)
	})
	return slices.Clone(amongLiars), func() { purged.Store(true) }
}

func convictsNobody(f *Fleet) {
	for _, p := range f.Peers {
		if len(p.Events(event.Convicted)) > 0 {
			f.Errorf("no peer lies, but %s has convicted one", p.Name)
		}
	}
}

func TestTheSameCommandFinishesOnceASharedCacheIsPurged(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ peers, failures int }{{3, 1}, {7, 2}} {
		t.Run(fmt.Sprint(c.peers, " peers and ", c.failures, " failures"), func(t *testing.T) {
			Run(t, c.peers, func(f *Fleet) {
				f.Vault.Config.Digest = true
				flags, purge := staleCache(f, 20, 1, 7, 15)
				for range c.failures {
					f.Peers.Get(flags...)
					f.Peers.AwaitFailure("run it again")
				}
				purge()
				for run := range 2 {
					f.Peers.Get(flags...)
					f.Peers.AwaitDone()
					f.Peers.AwaitExit(0)
					if convictsNobody(f); f.Vault.TakeBill().Total > 0 && run > 0 {
						f.Error("a finished fleet reads again")
					}
				}
			})
		})
	}
}

func TestAFleetThatFailedAWeakSumFinishesOnceItsCacheIsPurged(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		var cache Flipper
		data := Chunks(20, "a")
		cache.Always("", ChunkSize)
		f.Vault.Put("", data)
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			cache.Serve(w, r, OfferSum("md5", data, vault))
		})
		f.Peers.Get(amongLiars...)
		f.Peers.AwaitFailure("with a new --seed")
		cache.Set(nil)
		f.Peers.Get(amongLiars...)
		f.Peers.Await(`"event":"(done|failed)"`)
		var broken error
		if f.Peers[0].Count(DoneEvent) == 0 {
			broken = errors.New("the fleet still blames the checksum")
		}
		knownbug.Expect(f.T, "weak-sum-needs-new-seed", broken)
	})
}

func TestAgentsFinishByThemselvesOnceASharedCacheIsPurged(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		f.Vault.Config.Digest = true
		flags, purge := staleCache(f, 20, 1, 7, 15)
		f.Peers.Agent(flags...)
		f.Peers.Await(`"event":"failed"`)
		purge()
		f.Peers.AwaitCurrent()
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
			f.Peers.Get(append([]string{fmt.Sprintf("--sha256=%x", sha256.Sum256(tuesday))}, amongLiars...)...)
		}
		night(Chunks(5, "monday"))
		f.Peers.AwaitFailure("does not match its")
		night(tuesday)
		f.Peers.AwaitDone()
		convictsNobody(f)
	})
}

func TestDamageThatAWholeFleetHasSavedIsMendedOnceASumAppears(t *testing.T) {
	t.Parallel()
	for _, sum := range []string{"digest", "md5"} {
		t.Run(sum, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				flags, _ := staleCache(f, 20, 7)
				f.Peers.Get(flags...)
				f.Peers.AwaitExit(0)
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					OfferSum(sum, Chunks(20, "a"), vault).ServeHTTP(w, r)
				})
				f.Peers.Get(flags...)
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
		serve := func(data []byte, upTo int) {
			f.Vault.Put("", data)
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				var from, last int
				if r.URL.Path != "/"+DataName {
					vault.ServeHTTP(w, r)
				} else if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last); err == nil && last >= upTo*ChunkSize {
					http.Error(w, "later", http.StatusServiceUnavailable)
				} else {
					w.Header().Set("ETag", `"kept"`)
					http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
				}
			})
		}
		serve(monday, chunks-1)
		flags := append([]string{"--trust-mtime"}, amongLiars...)
		f.Peers.Get(flags...)
		f.Peers.Await(`"event":"waiting"`)
		time.Sleep(2 * time.Minute)
		for _, p := range f.Peers {
			p.Stop()
		}
		serve(tuesday, chunks)
		flags = append(flags, hashFlag(tuesday))
		f.Peers.Get(flags...)
		f.Peers.Await(`"event":"(done|failed)"`)
		var broken error
		for _, p := range f.Peers {
			if p.Stop(); p.Count(DoneEvent) == 0 {
				broken = errors.New("it fails, though the vault and the hash are right")
			}
		}
		f.Peers.Get(flags...)
		f.Peers.AwaitDone()
		convictsNobody(f)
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
