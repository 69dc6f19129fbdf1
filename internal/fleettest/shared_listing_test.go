package fleettest

import (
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
)

const manyFolders = 60

// A listingMeter counts each reader's requests for folders, and makes each take a little time.
type listingMeter struct {
	mu       sync.Mutex
	byReader map[string]int
	// before, if set, sees each request first. It reports whether it has answered.
	before atomic.Pointer[func(reader string, w http.ResponseWriter, r *http.Request, vault http.Handler) bool]
}

// manyFoldersTree publishes a tree that is large enough for its listing to be shared.
func manyFoldersTree(f *Fleet) *listingMeter {
	for n := range manyFolders {
		f.Vault.Put(fmt.Sprintf("d%02d/f", n), Chunks(1, fmt.Sprint(n)))
	}
	m := &listingMeter{byReader: map[string]int{}}
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		reader, _, _ := r.BasicAuth()
		if strings.HasSuffix(r.URL.Path, "/") {
			m.mu.Lock()
			m.byReader[reader]++
			m.mu.Unlock()
			time.Sleep(20 * time.Millisecond)
		}
		if before := m.before.Load(); before == nil || !(*before)(reader, w, r, vault) {
			vault.ServeHTTP(w, r)
		}
	})
	return m
}

func (m *listingMeter) intercept(before func(reader string, w http.ResponseWriter, r *http.Request, vault http.Handler) bool) {
	m.before.Store(&before)
}

// takeListers returns the readers that have walked the whole tree since the last call, in order.
func (m *listingMeter) takeListers() (listers []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for reader, count := range m.byReader {
		if count > manyFolders {
			listers = append(listers, reader)
		}
	}
	clear(m.byReader)
	slices.Sort(listers)
	return listers
}

// soleLister requires that one member has listed for the fleet, and returns it and the others.
func (m *listingMeter) soleLister(f *Fleet) (lister *Peer, others Peers) {
	f.Helper()
	listers := m.takeListers()
	n := slices.IndexFunc(f.Peers, func(p *Peer) bool { return slices.Contains(listers, p.Name) })
	if len(listers) != 1 || n < 0 {
		f.Fatalf("the tree was listed by %v, and not by one member", listers)
	}
	return f.Peers[n], slices.Delete(slices.Clone(f.Peers), n, n+1)
}

func TestAFewNodesListForTheFleet(t *testing.T) {
	for _, c := range []struct {
		name                     string
		members, followers, want int
		flags                    []string
	}{
		{"crashes only", 5, 2, 1, nil},
		{"no roster", 0, 6, 1, []string{"--members", "3"}},
		{"a selection", 4, 0, 1, []string{"--exclude", "d07/**"}},
		{"one more than may lie", 8, 1, 3, []string{"--faults", "byzantine", "--beta", "0.25"}},
		{"half may lie", 3, 0, 3, []string{"--faults", "byzantine", "--beta", "0.5"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			Run(t, c.members, func(f *Fleet) {
				m, nodes := manyFoldersTree(f), f.Peers
				if c.members == 0 {
					nodes = f.Joiners(c.followers)
				} else if c.followers > 0 {
					nodes = slices.Concat(nodes, f.Followers(c.followers))
				}
				nodes.Get(c.flags...)
				if nodes.Await(DoneEvent); slices.Contains(c.flags, "--exclude") {
					f.Must(os.RemoveAll(filepath.Join(f.Dir, DataName, "d07")))
				}
				nodes.AwaitDone()
				nodes.AwaitExit(0)
				if listers := m.takeListers(); len(listers) != c.want {
					f.Errorf("the tree was listed by %v, and not by %d nodes", listers, c.want)
				}
			})
		})
	}
}

func TestAgentsShareTheListingOfEachChange(t *testing.T) {
	Run(t, 5, func(f *Fleet) {
		m := manyFoldersTree(f)
		f.Vault.Put("READY", []byte("monday"))
		f.Peers.Agent("--marker", "READY", "--every", "10m")
		f.Peers.AwaitCurrent()
		m.soleLister(f)
		monday := f.Vault.Sum()
		f.Vault.Put("d31/f", Chunks(2, "tuesday"))
		f.Must(os.RemoveAll(filepath.Join(f.Dir, DataName, "d32")))
		f.Vault.Put("READY", []byte("tuesday"))
		f.Peers.AwaitCurrent(monday)
		m.soleLister(f)
	})
}

// Nothing but the order of events shows this change: it is deep in the tree, and older than the newest file.
func TestAGetThatBeginsAfterAChangeIsNotGivenAListingThatBeganBefore(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		m := manyFoldersTree(f)
		f.Vault.Put("z", Chunks(1, "newest"))
		f.Peers.Get()
		f.Peers.AwaitExit(0)
		lister, others := m.soleLister(f)

		// The lister's next walk is held up, once it has seen the old d31.
		seen, resume := make(chan struct{}), make(chan struct{})
		var once sync.Once
		m.intercept(func(reader string, w http.ResponseWriter, r *http.Request, vault http.Handler) bool {
			if !strings.HasSuffix(r.URL.Path, "/d31/") || reader != lister.Name {
				return false
			}
			vault.ServeHTTP(w, r)
			once.Do(func() { close(seen); <-resume })
			return true
		})
		lister.Get()
		<-seen
		f.Vault.Put("d31/new", Chunks(1, "new"))
		others.Get()
		time.Sleep(2 * time.Second)
		close(resume)
		others.AwaitDone()
		if listers := m.takeListers(); !slices.Equal(listers, []string{lister.Name}) {
			f.Errorf("the tree was listed by %v", listers)
		}
	})
}

func TestAListerThatFailsCostsOnlyTime(t *testing.T) {
	for name, fail := range map[string]func(f *Fleet, lister *Peer, w http.ResponseWriter, r *http.Request){
		"denied":  func(_ *Fleet, _ *Peer, w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		"stalled": func(_ *Fleet, _ *Peer, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"stopped": func(_ *Fleet, lister *Peer, _ http.ResponseWriter, _ *http.Request) { lister.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				m := manyFoldersTree(f)
				f.Peers.Get("--beta", "0.25")
				f.Peers.AwaitExit(0)
				lister, others := m.soleLister(f)
				f.Vault.Put("d31/f", Chunks(2, "tuesday"))
				m.intercept(func(reader string, w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
					if reader != lister.Name || !strings.HasSuffix(r.URL.Path, "/d40/") {
						return false
					}
					fail(f, lister, w, r)
					return true
				})
				f.Peers.Get("--beta", "0.25")
				others.AwaitDone()
				if listers := slices.DeleteFunc(m.takeListers(), func(name string) bool { return name == lister.Name }); len(listers) != 1 {
					f.Errorf("in its place the tree was listed by %v, and not by one node", listers)
				}
			})
		})
	}
}

// hideFrom has one reader see the folder d31 as empty, as a liar would list it, or a node whose credentials show it less.
func (m *listingMeter) hideFrom(f *Fleet, blind string) {
	f.Must(os.Mkdir(filepath.Join(f.Dir, DataName, "empty"), 0o755))
	m.intercept(func(reader string, w http.ResponseWriter, r *http.Request, vault http.Handler) bool {
		if reader != blind || !strings.HasSuffix(r.URL.Path, "/d31/") {
			return false
		}
		r.URL.Path = strings.TrimSuffix(r.URL.Path, "d31/") + "empty/"
		vault.ServeHTTP(w, r)
		return true
	})
}

func TestNoLiarDecidesAListing(t *testing.T) {
	for liar := range 4 {
		t.Run(fmt.Sprint("p", liar), func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				m := manyFoldersTree(f)
				m.hideFrom(f, f.Peers[liar].Name)
				f.Peers.Get("--faults", "byzantine", "--beta", "0.25")
				Peers(slices.Delete(slices.Clone(f.Peers), liar, liar+1)).AwaitDone()
			})
		})
	}
}

func TestAFileThatANodeIsStillServedDoesNotLeaveOnAnothersWord(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		m := manyFoldersTree(f)
		f.Peers.Get("--beta", "0.25")
		f.Peers.AwaitExit(0)
		lister, others := m.soleLister(f)
		m.hideFrom(f, lister.Name)
		f.Peers.Get("--beta", "0.25")
		others.AwaitDone()
	})
}

func TestAnAgentThatSeesAPageOtherwiseListsForItself(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		m := manyFoldersTree(f)
		f.Peers.Agent("--beta", "0.25", "--every", "24h", "--settle", "0s")
		f.Peers.AwaitCurrent()
		lister, others := m.soleLister(f)
		for _, p := range f.Peers { // they now check their pages so often that the meter could not tell who lists
			p.Stop()
			p.Agent("--beta", "0.25", "--every", "10s", "--settle", "0s")
		}
		monday := f.Vault.Sum()
		f.Must(os.Rename(filepath.Join(f.Dir, DataName, "d31"), filepath.Join(f.Dir, "d31")))
		f.Must(os.Mkdir(filepath.Join(f.Dir, DataName, "d31"), 0o755))
		m.hideFrom(f, lister.Name)
		f.Peers.AwaitCurrent(monday)
		tuesday := f.Vault.Sum()
		f.Must(os.Rename(filepath.Join(f.Dir, "d31", "f"), filepath.Join(f.Dir, DataName, "d31", "f")))
		others.AwaitCurrent(tuesday)
	})
}

func TestANewcomerFindsTheFewThatHaveTheData(t *testing.T) {
	Run(t, 0, func(f *Fleet) {
		f.Vault.Put("a", Chunks(40, "monday"))
		pool := f.Joiners(60)
		pool[:1].Agent("--members", "1", "--settle", "0s")
		pool[:1].AwaitCurrent()
		pool[1:5].Agent("--members", "1", "--settle", "24h")
		pool[1:5].AwaitCurrent()
	})
}
