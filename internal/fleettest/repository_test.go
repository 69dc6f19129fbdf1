package fleettest_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/event"
	"mete/internal/fleettest"
	"mete/internal/repo"
)

// A publisher keeps a repository in the vault's folder.
type publisher struct {
	*fleettest.Fleet
	sums map[string]string // of each release
}

func newPublisher(f *fleettest.Fleet) publisher { return publisher{f, map[string]string{}} }

func (p publisher) repository() string { return filepath.Join(p.Dir, fleettest.DataName) }

func (p publisher) publish(name string) {
	dir := filepath.Join(p.Dir, "ref")
	p.Mete("publish", dir, p.repository(), "--as", name, "--peers", "4", "--chunk-size", fmt.Sprint(fleettest.ChunkSize))
	sum, err := fleettest.TreeSum(dir)
	p.Must(err)
	p.sums[name] = sum
}

func (p publisher) await(peers fleettest.Peers, name string) {
	p.Helper()
	for _, peer := range peers {
		peer.AwaitExit(0)
		if sum, err := fleettest.TreeSum(peer.Out); err != nil || sum != p.sums[name] {
			p.Fatalf("%s does not have %s: %v", peer.Name, name, err)
		}
	}
}

// takeBill returns the chunks of data that the fleet has read, and checks that no peer has counted fewer than the vault, but for the pointer.
func (p publisher) takeBill() (data int) {
	p.Helper()
	bill, counted := p.Vault.TakeBill(), 0
	for file, chunks := range bill.ByFile {
		if strings.Contains(file, "data/") && !strings.Contains(file, "meta/") {
			data += chunks
		} else if strings.HasSuffix(file, repo.PointerName) {
			counted += chunks
		}
	}
	for _, peer := range p.Peers {
		counted += int(peer.Events(event.Cost)[0].Reads)
	}
	if counted < bill.Total {
		p.Errorf("the peers have counted %d chunks, and the vault %d", counted, bill.Total)
	}
	return data
}

func TestAFleetBuysOneCopyOfAReleaseAndThenOnlyItsChanges(t *testing.T) {
	fleettest.Run(t, 4, func(f *fleettest.Fleet) {
		p, big := newPublisher(f), fleettest.Chunks(400, "big")
		f.WriteFile("ref/big", big)
		for i := range 60 { // which share a bundle, and have two chunks each
			f.WriteFile(fmt.Sprint("ref/small/", i), fleettest.Chunks(2, fmt.Sprint(i))[:1100+i])
		}
		p.publish("mon")
		f.Peers.Get("--release", "current", "--faults", "byzantine")
		p.await(f.Peers, "mon")
		if read := p.takeBill(); read != 520 {
			f.Errorf("the fleet read %d chunks of data, and there are 520", read)
		}

		big[200_000]++
		f.WriteFile("ref/big", big)
		f.WriteFile("ref/small/7", []byte("changed"))
		p.publish("tue")
		f.Peers.Get("--release", "current", "--faults", "byzantine")
		p.await(f.Peers, "tue")
		if read := p.takeBill(); read > 10 {
			f.Errorf("the fleet read %d chunks of data for two small changes", read)
		}
	})
}

func TestAGetSeesThePointerPastACacheAndNeverLists(t *testing.T) {
	for _, mindsQuery := range []bool{false, true} {
		t.Run(fmt.Sprint("the server refuses a query: ", mindsQuery), func(t *testing.T) {
			fleettest.Run(t, 1, func(f *fleettest.Fleet) {
				p := newPublisher(f)
				for _, name := range []string{"mon", "tue"} {
					f.WriteFile("ref/notes", []byte(name))
					p.publish(name)
				}
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					switch pointer := strings.HasSuffix(r.URL.Path, repo.PointerName); {
					case strings.HasSuffix(r.URL.Path, "/"):
						w.WriteHeader(http.StatusForbidden)
					case mindsQuery && r.URL.RawQuery != "":
						w.WriteHeader(http.StatusBadRequest)
					case pointer && (r.URL.RawQuery == "" && !mindsQuery || r.Header.Get("Cache-Control") == ""):
						f.Error("a cache could have answered for the pointer")
					default:
						vault.ServeHTTP(w, r)
					}
				})
				var flags []string
				if mindsQuery {
					f.Peers.Get("--release", "current")
					f.Peers.AwaitFailure("add --trust-cache")
					flags = append(flags, "--trust-cache")
				}
				f.Peers.Get(flags...)
				f.Peers.AwaitFailure("add --release current")
				f.Peers.Get(append(flags, "--release", "current")...)
				p.await(f.Peers, "tue")
				f.Peers.Get("--release", "mon")
				p.await(f.Peers, "mon")
			})
		})
	}
}

// The release "bad" has been withdrawn, but the pointer from before that is still served.
func TestAGetNeverFollowsAStalePointer(t *testing.T) {
	for name, c := range map[string]struct {
		age, refusal  string
		hasFollowed   bool
		refusesAQuery bool
	}{
		"it has followed a later one":        {refusal: "--allow old-pointer", hasFollowed: true},
		"a cache gives its age":              {age: "600", refusal: "served by a cache"},
		"the vault is down behind its cache": {refusesAQuery: true, refusal: "only where a cache may answer"},
	} {
		t.Run(name, func(t *testing.T) {
			fleettest.Run(t, 1, func(f *fleettest.Fleet) {
				p := newPublisher(f)
				for _, name := range []string{"good", "bad"} {
					f.WriteFile("ref/notes", []byte(name))
					p.publish(name)
				}
				old, err := os.ReadFile(filepath.Join(p.repository(), repo.PointerName))
				f.Must(err)
				f.Mete("release", p.repository(), "good")
				if c.hasFollowed {
					f.Peers.Get("--release", "current")
					p.await(f.Peers, "good")
				}
				f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
					if w.Header().Set("Age", c.age); !strings.HasSuffix(r.URL.Path, repo.PointerName) {
						vault.ServeHTTP(w, r)
					} else if c.refusesAQuery && r.URL.RawQuery != "" {
						w.WriteHeader(http.StatusForbidden)
					} else {
						w.Write(old)
					}
				})
				f.Peers.Get("--release", "current")
				f.Peers.Await(c.refusal)
				if f.Peers.AwaitExit(1); !c.hasFollowed {
					f.Peers.Get("--release", "good")
					p.await(f.Peers, "good")
					f.Mete("release", f.Vault.URL("operator"), "--trust-cache")
					return
				} else if text, _ := os.ReadFile(filepath.Join(f.Peers[0].Out, "notes")); string(text) != "good" {
					f.Fatalf("the copy is of %q", text)
				}
				for _, flags := range [][]string{{"--release", "bad"}, {"--release", "current", "--allow", "old-pointer"}, {"--release", "current"}} {
					f.Peers.Get(flags...)
					p.await(f.Peers, "bad")
				}
			})
		})
	}
}

func TestAGetOfAReleaseThatIsForgottenMeanwhileFailsAndSaysSo(t *testing.T) {
	fleettest.Run(t, 1, func(f *fleettest.Fleet) {
		p := newPublisher(f)
		for _, name := range []string{"mon", "tue"} {
			f.WriteFile("ref/big", fleettest.Chunks(200, name))
			p.publish(name)
		}
		var asked atomic.Bool
		forgotten := make(chan struct{})
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if r.Header.Get("Range") != "" && !strings.Contains(r.URL.Path, "/meta/") {
				asked.Store(true)
				<-forgotten
			}
			vault.ServeHTTP(w, r)
		})
		f.Peers.Get("--release", "mon")
		if !fleettest.Until(asked.Load) {
			f.Fatal("no data was asked for")
		}
		f.Mete("release", p.repository(), "--forget", "mon")
		close(forgotten)
		f.Peers.AwaitFailure("the release has been forgotten")
	})
}

// The peer that began first would otherwise wait for members that will never join its job.
func TestAGetThatIsLeftOnAnOlderPointerSaysSo(t *testing.T) {
	fleettest.Run(t, 3, func(f *fleettest.Fleet) {
		p := newPublisher(f)
		f.WriteFile("ref/big", fleettest.Chunks(300, "mon"))
		p.publish("mon")
		f.Peers[0].Get("--release", "current", "--beta", "0.34").Await(`"event":"waiting"`)
		f.WriteFile("ref/big", fleettest.Chunks(300, "tue"))
		p.publish("tue")
		f.Peers[1:].Get("--release", "current", "--beta", "0.34")
		f.Peers[0].AwaitFailure("run again")
		f.Peers[0].Get("--release", "current", "--beta", "0.34")
		p.await(f.Peers, "tue")
	})
}
