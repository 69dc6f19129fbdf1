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
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/source/rest"
	"mete/internal/testsize"
)

const manyFolders = 60

// marked returns some flags, and the one that names the marker.
func marked(flags ...string) []string { return append([]string{"--marker", "READY"}, flags...) }

// markNew writes the marker of a new release.
func markNew(f *Fleet) { f.Vault.Put("READY", []byte(rand.Text())) }

func putManyFolders(f *Fleet) {
	for n := range manyFolders {
		f.Vault.Put(fmt.Sprintf("d%02d/f", n), Chunks(1, fmt.Sprint(n)))
	}
	markNew(f)
}

// Each row shows one node another tree than the rest, in one entry that lies deep in a large tree.
// That node may be a liar, or have other credentials or a server that lags.
func TestEachCopyIsOfTheTreeThatItsOwnNodeIsShown(t *testing.T) {
	for _, c := range []struct {
		name  string
		flags []string
	}{
		{"crashes only", marked("--beta", "0.34")},
		{"liars", marked("--faults", "byzantine", "--beta", "0.34")},
	} {
		for odd := range 3 {
			t.Run(fmt.Sprint(c.name, "/p", odd), func(t *testing.T) {
				testsize.Sample(t, 3)
				Run(t, 3, func(f *Fleet) {
					putManyFolders(f)
					blind := f.Peers[odd]
					hideFolder(f, blind.Name, "d31/")
					flags := append([]string{"--linger", "1m"}, c.flags...)
					others := Peers(slices.Delete(slices.Clone(f.Peers), odd, odd+1))
					f.Peers.Get(flags...)
					others.AwaitDone()
					if _, err := os.Stat(filepath.Join(blind.Out, "d31/f")); err == nil {
						blind.Fatalf("has a file that the vault withholds from it")
					}
				})
			})
		}
	}
}

// hideFolder has one reader see a folder as empty.
func hideFolder(f *Fleet, blind, folder string) {
	f.Must(os.Mkdir(filepath.Join(f.Dir, DataName, "empty"), 0o755))
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/") {
			time.Sleep(20 * time.Millisecond) // so that the nodes' listings overlap
		}
		if reader, _, _ := r.BasicAuth(); reader == blind && strings.HasSuffix(r.URL.Path, "/"+folder) {
			r.URL.Path = strings.TrimSuffix(r.URL.Path, folder) + "empty/"
		}
		vault.ServeHTTP(w, r)
	})
}

// After a first release, one member's mirror keeps its old answers for the folder that changes, the marker and the seal.
func TestAMirrorThatLagsOnASecondReleaseMisleadsNoOtherNode(t *testing.T) {
	seal := func(f *Fleet) {
		f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
	}
	for n, c := range []struct {
		name        string
		flags       []string
		first, next func(*Fleet) // end the two releases
		arrived     string       // a file of the second that the mirror has
	}{
		{"no marker", nil, markNew, func(*Fleet) {}, ""},
		{"a new marker", marked(), markNew, markNew, ""},
		{"a marker that is left alone", marked(), markNew, func(*Fleet) {}, ""},
		{"a new marker that has overtaken its data", marked(), markNew, markNew, "READY"},
		{"a new seal", nil, seal, seal, ""},
		{"a new seal that has overtaken its data", []string{"--skip-unfit-seal"}, seal, seal, ".mete.seal"},
	} {
		t.Run(c.name, func(t *testing.T) {
			testsize.Sample(t, 3)
			Run(t, 3, func(f *Fleet) {
				lagging, flags := n%3, append([]string{"--beta", "0.34"}, c.flags...)
				putManyFolders(f)
				f.Vault.Put("z/newest", nil) // so that the newest file is not what tells the releases apart
				f.Must(os.Chtimes(filepath.Join(f.Dir, DataName, "z/newest"), time.Time{}, time.Now().Add(time.Hour)))
				c.first(f)
				f.Peers.Get(flags...)
				f.Peers.AwaitExit(0)
				freezeMirror(f, f.Peers[lagging].Name, c.arrived)
				f.Vault.Put("d31/deep/new", Chunks(1, "tuesday"))
				c.next(f)
				f.Peers.Get(flags...)
				Peers(slices.Delete(slices.Clone(f.Peers), lagging, lagging+1)).AwaitDone()
			})
		})
	}
}

// freezeMirror keeps giving one reader the present answers for d31/, the marker and the seal, except for the one that has arrived.
func freezeMirror(f *Fleet, behind, arrived string) {
	answers := map[string]*httptest.ResponseRecorder{}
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
	f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		old := answers[r.Method+r.URL.Path]
		if reader, _, _ := r.BasicAuth(); reader != behind || old == nil {
			vault.ServeHTTP(w, r)
			return
		}
		maps.Copy(w.Header(), old.Header())
		w.Header().Del(rest.EchoHeader)
		w.WriteHeader(old.Code)
		w.Write(old.Body.Bytes())
	})
}

func TestAMemberWhoseListingFailsHoldsUpNoOther(t *testing.T) {
	for name, fail := range map[string]func(member *Peer, w http.ResponseWriter, r *http.Request){
		"denied":      func(_ *Peer, w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
		"stalled":     func(_ *Peer, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
		"interrupted": func(member *Peer, _ http.ResponseWriter, _ *http.Request) { member.Interrupt() },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				member, flags := f.Peers[0], marked("--beta", "0.25")
				putManyFolders(f)
				f.Peers.Get(flags...)
				f.Peers.AwaitExit(0)
				f.Vault.Put("d31/f", Chunks(2, "tuesday"))
				markNew(f)
				var failed atomic.Bool
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if reader, _, _ := r.BasicAuth(); reader != member.Name || !strings.HasSuffix(r.URL.Path, "/d40/") {
						vault.ServeHTTP(w, r)
						return
					}
					failed.Store(true)
					fail(member, w, r)
				})
				f.Peers.Get(flags...)
				if f.Peers[1:].AwaitDone(); !Until(failed.Load) || member.Count(DoneEvent) > 0 {
					member.Fatalf("has said done, or has not asked for the folder")
				}
			})
		})
	}
}

// In these fleets the declared fraction of liars comes to less than one member.
func TestOneLiarCannotCutSettleShort(t *testing.T) {
	for _, c := range []struct {
		members int
		flags   []string
	}{{2, nil}, {3, []string{"--rule", "direct"}}} {
		t.Run(fmt.Sprint(c.members, c.flags), func(t *testing.T) {
			Run(t, c.members, func(f *Fleet) {
				f.Vault.Put("a", Chunks(4, "half of an upload"))
				flags := append([]string{"--faults", "byzantine", "--beta", "0.3"}, c.flags...)
				liar, honest := f.Peers[0], f.Peers[1]
				liar.Agent(append(flags, "--settle", "1ms")...)
				liar.AwaitCurrent()
				began := time.Now()
				honest.Agent(append(flags, "--settle", "1m")...)
				if honest.AwaitCurrent(); time.Since(began) < time.Minute {
					honest.Fatalf("has switched after %v", time.Since(began))
				}
			})
		})
	}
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
