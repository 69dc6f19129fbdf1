package nightly

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

// A cache like nginx's has a file's last version, under that version's ETag, and passes queries on.
func TestAFleetGetsPastACacheThatHasTheLastVersionOfASummedFile(t *testing.T) {
	for name, c := range map[string]struct {
		command string
		kept    int // chunks
		flags   []string
	}{
		"of the same size": {"get", 20, nil},
		"of another size":  {"get", 17, nil},
		"among liars":      {"get", 17, []string{"--faults=byzantine", "--beta=0.34"}},
		"as agents":        {"agent", 17, []string{"--every=5s", "--settle=0s"}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				old, current := Chunks(c.kept, "old"), Chunks(20, "new")
				f.Vault.Put("tree/f", current)
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
					data, written := current, time.Unix(2000, 0)
					if w.Header().Set("Server", "nginx"); !strings.HasSuffix(r.URL.Path, "/f") {
						http.NotFound(w, r)
						return
					} else if r.URL.RawQuery == "" {
						data, written = old, time.Unix(1000, 0)
					}
					w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, written.Unix(), len(data)))
					http.ServeContent(w, r, "", written, bytes.NewReader(data))
				})
				sums := f.WriteFile("SUMS", fmt.Appendf(nil, "%x  f\n", sha256.Sum256(current)))
				var runs []*Process
				for _, p := range f.Peers {
					runs = append(runs, p.Start(c.command, p.URL()+"tree/", append([]string{"--checksums", sums, "--files-from-checksums"}, c.flags...)...))
				}
				for n, run := range runs {
					path := filepath.Join(f.Peers[n].Out, "f")
					if c.command == "agent" {
						run.Await(`"event":"switched"`)
						path = filepath.Join(f.Peers[n].Out, "current", "f")
					} else if run.AwaitExit(0); len(run.Events(event.Failed)) > 0 {
						run.Fatalf("it said failed before it said done")
					}
					if got, err := os.ReadFile(path); !bytes.Equal(got, current) {
						f.Errorf("%s is not the vault's version (%v)", path, err)
					}
				}
			})
		})
	}
}

// A queryCache stands before one file, and keeps its first answer to each query for ever.
type queryCache struct {
	mu      sync.Mutex
	vault   []byte
	written int64
	kept    map[string]http.HandlerFunc
	down    atomic.Bool // requests with a query fail

	signless atomic.Bool // its answers do not name nginx
}

// newQueryCache returns one that has kept old, and the flags of a get that wants current.
func newQueryCache(f *Fleet, old, current []byte) (*queryCache, []string) {
	c := &queryCache{kept: map[string]http.HandlerFunc{}}
	c.upload(old)
	c.answer("")
	f.Vault.Put("tree/f", current)
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if !c.signless.Load() {
			w.Header().Set("Server", "nginx")
		}
		if c.down.Load() && r.URL.RawQuery != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if strings.HasSuffix(r.URL.Path, "/f") {
			c.answer(r.URL.RawQuery)(w, r)
		} else {
			http.NotFound(w, r)
		}
	})
	return c, []string{"--checksums", f.WriteFile("SUMS", fmt.Appendf(nil, "%x  f\n", sha256.Sum256(current))), "--files-from-checksums"}
}

func (c *queryCache) upload(data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.vault, c.written = data, c.written+1000
}

func (c *queryCache) answer(query string) http.HandlerFunc {
	c.mu.Lock()
	defer c.mu.Unlock()
	if data, written := c.vault, c.written; c.kept[query] == nil {
		c.kept[query] = func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", fmt.Sprintf(`"%x-%x"`, written, len(data)))
			http.ServeContent(w, r, "", time.Unix(written, 0), bytes.NewReader(data))
		}
	}
	return c.kept[query]
}

func TestALateMemberGetsPastTheCacheThatItsFleetHas(t *testing.T) {
	for name, kept := range map[string]int{"of the same size": 20, "of another size": 17} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				current := Chunks(20, "new")
				cache, flags := newQueryCache(f, Chunks(kept, "old"), current)
				cache.upload(current)
				var runs []*Process
				for n, p := range f.Peers {
					if n == 3 {
						for _, run := range runs {
							run.Await(`"event":"done"`)
						}
					}
					runs = append(runs, p.Start("get", p.URL()+"tree/", append(flags, "--faults=crash", "--beta=0.25")...))
				}
				for _, run := range slices.Backward(runs) {
					run.AwaitExit(0)
				}
				if got, err := os.ReadFile(filepath.Join(f.Peers[3].Out, "f")); !bytes.Equal(got, current) {
					f.Errorf("the late member does not have the vault's version (%v)", err)
				}
			})
		})
	}
}

func TestALateMemberGetsPastItsCacheAfterAnOutage(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		current := Chunks(20, "new")
		cache, flags := newQueryCache(f, Chunks(17, "old"), current)
		cache.upload(current)
		get := func(p *Peer) *Process {
			return p.Start("get", p.URL()+"tree/", append(flags, "--faults=crash", "--beta=0.25")...)
		}
		for _, run := range []*Process{get(f.Peers[0]), get(f.Peers[1]), get(f.Peers[2])} {
			run.Await(`"event":"done"`)
		}
		cache.down.Store(true)
		late := get(f.Peers[3])
		time.Sleep(90 * time.Second)
		cache.down.Store(false)
		time.Sleep(time.Minute)
		var broken error
		if len(late.Events(event.Done)) == 0 {
			broken = errors.New("the late member has not finished, although the vault answers again")
		}
		knownbug.Expect(f, "late-get-asks-once", broken)
	})
}

func TestAGetInMidUploadDoesNotSpoilTheWayPastACache(t *testing.T) {
	for name, early := range map[string][]byte{"before the file": nil, "in the middle of it": Chunks(10, "half")} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				current := Chunks(20, "new")
				cache, flags := newQueryCache(f, Chunks(20, "old"), current)
				p := f.Peers[0]
				get := func() int { return p.Start("get", p.URL()+"tree/", flags...).Wait() }
				if early != nil {
					cache.upload(early)
				}
				if get() == 0 {
					f.Fatal("a get in mid-upload has succeeded")
				}
				if cache.upload(current); get() != 0 {
					f.Fatal("a get after the upload has failed")
				} else if early != nil {
					return
				}
				p.Out += "-new"
				var broken error
				if get() != 0 {
					broken = errors.New("a get into a new folder has failed after the upload")
					if get() != 0 {
						f.Fatal("so has its second run")
					}
				}
				knownbug.Expect(f, "early-get-spoils-first-query", broken)
			})
		})
	}
}

func TestAGetInMidUploadDoesNotSpoilASealedJob(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		current := Chunks(20, "new")
		cache, _ := newQueryCache(f, Chunks(20, "old"), current)
		seal := filepath.Join(f.Dir, "seal")
		f.Mete("seal", "--from", filepath.Join(f.Dir, DataName, "tree"), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "1")
		p := f.Peers[0]
		get := func() int { return p.Start("get", p.URL()+"tree/", "--seal", seal).Wait() }
		if get() == 0 {
			f.Fatal("a get in mid-upload has succeeded")
		}
		cache.upload(current)
		var broken error
		if first := get(); first != 0 && get() != 0 {
			broken = errors.New("two gets have failed after the upload")
		}
		knownbug.Expect(f, "early-get-spoils-sealed-query", broken)
		cache.mu.Lock()
		clear(cache.kept)
		cache.mu.Unlock()
		if get() != 0 {
			f.Fatal("a get has failed after the cache was purged")
		}
	})
}

func TestASummedFileGetsPastACacheThatGivesNoSign(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		current := Chunks(20, "new")
		cache, flags := newQueryCache(f, Chunks(17, "old"), current)
		cache.upload(current)
		cache.signless.Store(true)
		p := f.Peers[0]
		get := func() int { return p.Start("get", p.URL()+"tree/", flags...).Wait() }
		var broken error
		if first := get(); first != 0 && get() != 0 {
			broken = errors.New("two gets have failed, although the cache passes queries on")
		}
		knownbug.Expect(f, "signless-cache-fails-summed-file", broken)
		if cache.signless.Store(false); get() != 0 {
			f.Fatal("a get has failed although the cache shows itself")
		}
	})
}
