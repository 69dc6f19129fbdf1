package nightly

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	. "mete/internal/fleettest"
)

// Each node reads the seal's listing for itself, and here that is longer than its credit.
func TestReadingTheListingUsesNoCredit(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"in one run": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			Run(t, 0, func(f *Fleet) {
				f.Vault.Put("a", []byte("abc"))
				for n := range 300 {
					f.Vault.Put(fmt.Sprintf("%.60x", Chunks(1, fmt.Sprint(n))), nil)
				}
				repository := filepath.Join(f.Dir, "repository") + "/"
				f.Mete("publish", filepath.Join(f.Dir, DataName), repository, "--as", "r1").AwaitExit(0)
				nodes := f.Joiners(6)
				start := func(p *Peer) { p.Start("get", repository, "--release", "current", "--members", fmt.Sprint(len(nodes))) }
				if restarts {
					for _, p := range nodes {
						f.Net.Pause(p.Name) // so that it reads no data yet
						start(p)
						p.Await(`"event":"start"`)
						p.Stop()
					}
					f.Net.Heal()
				}
				began := time.Now()
				for _, p := range nodes {
					start(p)
				}
				if nodes.AwaitDone(); time.Since(began) > 25*time.Second {
					f.Errorf("three bytes took %v", time.Since(began))
				}
			})
		})
	}
}

// thinUplinks makes the fleet's links slow beside the vault, as they are in a real fleet, where shares are read early and spread slowly.
var thinUplinks = []string{"--marker", "READY", "--every", "1s", "--upload-limit", "20kB"}

func TestAChangeInMidSyncDoesNotBuyTheDataAgain(t *testing.T) {
	t.Parallel()
	const files, chunks = 4, 100
	for name, change := range map[string]func(f *Fleet){
		"a small release": func(f *Fleet) {
			f.Vault.Put("a note", []byte("which comes first"))
			f.Vault.Put("READY", []byte("2"))
		},
		"a member leaves": func(f *Fleet) {
			f.Peers[0].Stop()
			f.Edit("remove", f.Peers[0].Name)
			f.Peers = f.Peers[1:]
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 12, func(f *Fleet) {
				for n := range files {
					f.Vault.Put(fmt.Sprint("file", n), Chunks(chunks, fmt.Sprint(n)))
				}
				f.Vault.Put("READY", []byte("1"))
				f.Peers.Agent(thinUplinks...)
				read := 0
				Until(func() bool { read += f.Vault.TakeBill().Total; return read >= files*chunks })
				change(f)
				f.Peers.AwaitCurrent("")
				if again := f.Vault.TakeBill().Total; again > files*chunks/3 {
					f.Errorf("%d of %d chunks were read again", again, files*chunks)
				}
			})
		})
	}
}

func TestFrequentReleasesDoNotStarveAnAgent(t *testing.T) {
	Run(t, 4, func(f *Fleet) {
		const files, chunks = 5, 100
		sums := []string{""}
		release := func(n int) {
			for file := range files {
				if n == 0 || file == n%files {
					f.Vault.Put(fmt.Sprint("file", file), Chunks(chunks, fmt.Sprint(file, n)))
				}
			}
			f.Vault.Put("READY", fmt.Append(nil, n))
			sums = append(sums, f.Vault.Sum())
		}
		release(0)
		f.Peers.Agent(thinUplinks...)
		starved := func(p *Peer) bool { return p.Count(`"event":"switched"`) == 0 }
		for n := 1; slices.ContainsFunc(f.Peers, starved); n++ {
			if n > 40 {
				f.Fatal("some agent has not switched in forty releases")
			}
			time.Sleep(3 * time.Second)
			release(n)
		}
		f.Peers.AwaitCurrent(sums[:len(sums)-1]...)
	})
}

func TestTheDownloadLimitCoversTheVaultAndPeersTogether(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ peers, perSecond int }{"alone": {1, 10_000}, "in a pair": {2, 10_000}, "slower than any timeout": {1, 100}} {
		t.Run(name, func(t *testing.T) {
			Run(t, c.peers, func(f *Fleet) {
				chunks := 12 + c.perSecond/50
				f.Vault.Put("f", Chunks(chunks, "f"))
				began, floor := time.Now(), time.Duration(chunks*ChunkSize/c.perSecond)*time.Second
				f.Peers.Get("--download-limit", fmt.Sprint(c.perSecond))
				f.Peers.AwaitDone()
				if took, read := time.Since(began), f.Vault.TakeBill().Total; took < floor*6/10 || took > 2*floor || c.peers == 1 && read != chunks {
					f.Errorf("it took %v, where the limit allows %v, and read %d chunks of %d", took, floor, read, chunks)
				}
			})
		})
	}
}

func TestRegionalCopies(t *testing.T) {
	t.Parallel()
	const chunks = 360
	for name, c := range map[string]struct {
		buying  int // of the three regions
		trouble func(f *Fleet, region0, others Peers)
		copies  float64 // the most that may be read
		seconds int
	}{
		"in every region": {buying: 3, copies: 3, seconds: 5},
		"in one region":   {buying: 1, copies: 1.7, seconds: 5},
		"with no way between regions": {buying: 3, copies: 3, seconds: 25, trouble: func(f *Fleet, region0, others Peers) {
			f.Net.Partition(region0.Names(), others.Names())
		}},
		"with no way to the vault": {buying: 3, copies: 2, seconds: 60, trouble: func(f *Fleet, region0, _ Peers) {
			f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
				if reader, _, _ := r.BasicAuth(); r.Header.Get("Range") != "" && slices.Contains(region0.Names(), reader) {
					w.WriteHeader(http.StatusServiceUnavailable)
				} else {
					vault.ServeHTTP(w, r)
				}
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 9, func(f *Fleet) {
				f.Vault.Put("f", Chunks(chunks, "f"))
				var regions [3]Peers
				for n, p := range f.Peers {
					regions[n%3] = append(regions[n%3], p)
				}
				if c.trouble != nil {
					c.trouble(f, regions[0], slices.Concat(regions[1], regions[2]))
				}
				began := time.Now()
				for n, peers := range regions {
					peers.Get("--linger", "5m", fmt.Sprint("--regional-copy=", n < c.buying))
				}
				f.Peers.AwaitDone()
				bill, local := f.Vault.TakeBill(), 0
				for _, p := range regions[0] {
					local += bill.ByReader[p.Name]
				}
				if took := time.Since(began); float64(bill.Total) > c.copies*chunks || local != chunks && local != 0 || c.trouble == nil && local == 0 || took.Seconds() > float64(c.seconds) {
					f.Errorf("in %v the fleet read %d chunks, and the first region %d, of %d", took, bill.Total, local, chunks)
				}
			})
		})
	}
}

func TestAnOvertakenReleaseIsFinishedUnlessItIsRolledBack(t *testing.T) {
	t.Parallel()
	for last, want := range map[string]string{"r3": "r2 r3", "r1": "r1"} {
		t.Run(last, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, repository := f.Peers[0], filepath.Join(f.Dir, "repository")+"/"
				for n, name := range []string{"r1", "r2", "r3"} {
					time.Sleep(time.Second)
					f.Vault.Put("f", Chunks(200, name))
					f.Mete("publish", filepath.Join(f.Dir, DataName), repository, "--as", name).AwaitExit(0)
					if n == 0 {
						p.Start("agent", repository, "--release", "current", "--every", "1s", "--download-limit", "5kB")
					}
					p.AwaitCount(`"event":"(start|postponed)"`, n+1)
				}
				f.Mete("release", repository, last).AwaitExit(0)
				var got []string
				Until(func() bool {
					history, _ := os.ReadFile(filepath.Join(p.Out, "history.jsonl"))
					got = regexp.MustCompile(`\br\d\b`).FindAllString(string(history), -1)
					return slices.Contains(got, last)
				})
				if strings.Join(got, " ") != want {
					f.Errorf("it switched to %v, not %s:\n%s", got, want, p.Output())
				}
			})
		})
	}
}

// The members that get through early must not take over from those that are still turned away.
func TestABrownOutCostsLittleTimeAndFewReads(t *testing.T) {
	Run(t, 9, func(f *Fleet) {
		const chunks, share, brownOut = 576, 91, 15 * time.Second
		f.Vault.Put("", Chunks(chunks, "f"))
		var requests atomic.Int64
		began := time.Now()
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			reader, _, _ := r.BasicAuth()
			if time.Since(began) < brownOut && (reader == "p0" || r.Header.Get("Range") != "" && requests.Add(1)%10 != 0) {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		f.Peers.Get()
		f.Peers.AwaitDone()
		bill := f.Vault.TakeBill()
		if took, most := time.Since(began), slices.Max(slices.Collect(maps.Values(bill.ByReader))); took > brownOut+4*time.Second || bill.Total > chunks*21/20 || most > share {
			f.Errorf("it took %v, and the members read %v", took, bill.ByReader)
		}
	})
}
