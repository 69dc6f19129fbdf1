package nightly

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/source/rest"
	"mete/internal/testsize"
)

const manyFolders = 60

// A listingMeter counts each reader's requests for folders, and makes each take a little time.
type listingMeter struct {
	mu       sync.Mutex
	byReader map[string]int
	// before, if set, sees each request first. It reports whether it has answered.
	before atomic.Pointer[func(reader string, w http.ResponseWriter, r *http.Request, vault http.Handler) bool]
}

// marked returns some flags, and the one that names the marker.
func marked(flags ...string) []string { return append([]string{"--marker", "READY"}, flags...) }

// markNew writes the marker of a new release.
func markNew(f *Fleet) { f.Vault.Put("READY", []byte(rand.Text())) }

func sealBeside(f *Fleet) {
	f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
}

// manyFoldersTree publishes a tree that is large enough for its listing to be shared.
func manyFoldersTree(f *Fleet) *listingMeter {
	for n := range manyFolders {
		f.Vault.Put(fmt.Sprintf("d%02d/f", n), Chunks(1, fmt.Sprint(n)))
	}
	markNew(f)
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
		{"no marker", 3, 0, 3, nil},
		{"a seal beside the data", 3, 0, 1, nil},
		{"no roster", 0, 6, 1, []string{"--members", "3"}},
		{"a selection", 4, 0, 1, []string{"--exclude", "d07/**"}},
		{"one more than may lie", 8, 1, 3, []string{"--faults", "byzantine", "--beta", "0.25"}},
		{"half may lie", 3, 0, 3, []string{"--faults", "byzantine", "--beta", "0.5"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			testsize.Sample(t, 3)
			Run(t, c.members, func(f *Fleet) {
				m, nodes := manyFoldersTree(f), f.Peers
				if c.members == 0 {
					nodes = f.Joiners(c.followers)
				} else if c.followers > 0 {
					nodes = slices.Concat(nodes, f.Followers(c.followers))
				}
				if c.name == "a seal beside the data" {
					sealBeside(f)
					m.takeListers()
				} else if c.name != "no marker" {
					c.flags = marked(c.flags...)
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
		f.Peers.Agent("--marker", "READY", "--every", "10m")
		f.Peers.AwaitCurrent()
		m.soleLister(f)
		monday := f.Vault.Sum()
		f.Vault.Put("d31/f", Chunks(2, "tuesday"))
		f.Must(os.RemoveAll(filepath.Join(f.Dir, DataName, "d32")))
		markNew(f)
		f.Peers.AwaitCurrent(monday)
		m.soleLister(f)
	})
}

// Nothing but the order of events shows this change: it is deep in the tree, and its publisher has left the marker alone.
func TestAGetThatBeginsAfterAChangeIsNotGivenAListingThatBeganBefore(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		m := manyFoldersTree(f)
		f.Peers.Get(marked()...)
		f.Peers.AwaitExit(0)
		lister, others := m.soleLister(f)

		// The lister's next walk is held up, once it has seen the old d31.
		seen, resume := make(chan struct{}), make(chan struct{})
		var once sync.Once
		old := httptest.NewRecorder()
		m.intercept(func(reader string, w http.ResponseWriter, r *http.Request, vault http.Handler) bool {
			if !strings.HasSuffix(r.URL.Path, "/d31/") || reader != lister.Name {
				return false
			}
			select {
			case <-resume:
				return false
			default:
			}
			once.Do(func() { vault.ServeHTTP(old, r); close(seen) })
			<-resume // a repeat of the slow request gets the old page too
			maps.Copy(w.Header(), old.Header())
			w.Write(old.Body.Bytes())
			return true
		})
		markNew(f)
		lister.Get(marked()...)
		<-seen
		f.Vault.Put("d31/new", Chunks(1, "new"))
		others.Get(marked()...)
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
		"stopped": func(_ *Fleet, lister *Peer, _ http.ResponseWriter, _ *http.Request) { lister.Interrupt() },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				m := manyFoldersTree(f)
				f.Peers.Get(marked("--beta", "0.25")...)
				f.Peers.AwaitExit(0)
				lister, others := m.soleLister(f)
				f.Vault.Put("d31/f", Chunks(2, "tuesday"))
				markNew(f)
				m.intercept(func(reader string, w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
					if reader != lister.Name || !strings.HasSuffix(r.URL.Path, "/d40/") {
						return false
					}
					fail(f, lister, w, r)
					return true
				})
				f.Peers.Get(marked("--beta", "0.25")...)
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
			testsize.Sample(t, 3)
			Run(t, 4, func(f *Fleet) {
				m := manyFoldersTree(f)
				m.hideFrom(f, f.Peers[liar].Name)
				f.Peers.Get(marked("--faults", "byzantine", "--beta", "0.25")...)
				Peers(slices.Delete(slices.Clone(f.Peers), liar, liar+1)).AwaitDone()
			})
		})
	}
}

func TestAFileThatANodeIsStillServedDoesNotLeaveOnAnothersWord(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		m := manyFoldersTree(f)
		f.Peers.Get(marked("--beta", "0.25")...)
		f.Peers.AwaitExit(0)
		lister, others := m.soleLister(f)
		m.hideFrom(f, lister.Name)
		markNew(f)
		f.Peers.Get(marked("--beta", "0.25")...)
		others.AwaitDone()
	})
}

func TestAListerWhoseMirrorIsBehindMisleadsNobody(t *testing.T) {
	for _, c := range []struct {
		name        string
		flags       []string
		first, next func(*Fleet) // end the two releases
		arrived     string       // a file of the second that the mirror has
	}{
		{"no marker", nil, markNew, func(*Fleet) {}, ""},
		{"a new marker", marked(), markNew, markNew, ""},
		{"a marker that is left alone", marked(), markNew, func(*Fleet) {}, ""},
		{"a new seal", nil, sealBeside, sealBeside, ""},
		{"a new seal that has overtaken its data", []string{"--skip-unfit-seal"}, sealBeside, sealBeside, ".mete.seal"},
	} {
		for lagging := range 3 {
			t.Run(fmt.Sprint(c.name, "/p", lagging), func(t *testing.T) {
				testsize.Sample(t, 3)
				Run(t, 3, func(f *Fleet) {
					m, flags := manyFoldersTree(f), append([]string{"--beta", "0.34"}, c.flags...)
					f.Vault.Put("z/newest", nil) // so that the newest file is not what tells the releases apart
					f.Must(os.Chtimes(filepath.Join(f.Dir, DataName, "z/newest"), time.Time{}, time.Now().Add(time.Hour)))
					c.first(f)
					f.Peers.Get(flags...)
					f.Peers.AwaitExit(0)
					mirror := m.freezeFor(f, f.Peers[lagging].Name, c.arrived)
					f.Vault.Put("d31/deep/new", Chunks(1, "tuesday"))
					c.next(f)
					mirror.Store(true)
					f.Peers.Get(flags...)
					Peers(slices.Delete(slices.Clone(f.Peers), lagging, lagging+1)).AwaitDone()
				})
			})
		}
	}
}

// freezeFor records what the vault says of the folder d31, the marker and the seal. Once the result is set, one reader gets that in place of
// the present answers, but for the file that has arrived.
func (m *listingMeter) freezeFor(f *Fleet, behind, arrived string) *atomic.Bool {
	answers, frozen := map[string]*httptest.ResponseRecorder{}, new(atomic.Bool)
	top, err := url.Parse(f.Vault.URL(behind))
	f.Must(err)
	for name, method := range map[string]string{"d31/": "GET", "READY": "HEAD", ".mete.seal": "HEAD"} {
		r := httptest.NewRequest(method, top.Path+name, nil)
		r.SetBasicAuth(behind, Password)
		r.Header.Set("Accept", "application/json")
		if name != arrived {
			answers[method+r.URL.Path] = httptest.NewRecorder()
			f.Vault.Answer(answers[method+r.URL.Path], r)
		}
	}
	m.intercept(func(reader string, w http.ResponseWriter, r *http.Request, _ http.Handler) bool {
		old := answers[r.Method+r.URL.Path]
		if reader != behind || old == nil || !frozen.Load() {
			return false
		}
		maps.Copy(w.Header(), old.Header())
		w.Header().Del(rest.EchoHeader)
		w.WriteHeader(old.Code)
		w.Write(old.Body.Bytes())
		return true
	})
	return frozen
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
