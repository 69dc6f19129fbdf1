package nightly

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mete/internal/event"
	. "mete/internal/fleettest"
)

// A serverLog counts at the vault, as a web server's log would.
type serverLog struct{ requests, bytes atomic.Int64 }

// serve also refuses every seventh request, since retries are requests too.
func (l *serverLog) serve(w http.ResponseWriter, r *http.Request, vault http.Handler) {
	if l.requests.Add(1)%7 == 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	var first, last int64
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil && r.Method == http.MethodGet {
		l.bytes.Add(last - first + 1)
	}
	vault.ServeHTTP(w, r)
}

func (l *serverLog) checkCosts(f *Fleet) {
	f.Helper()
	var said [3]int64
	for _, p := range f.Peers {
		for _, e := range p.Events(event.Cost) {
			said = [3]int64{said[0] + e.ReadBytes, said[1] + e.Reads, said[2] + e.Requests}
		}
	}
	if metered := [3]int64{l.bytes.Load(), int64(f.Vault.TakeBill().Total), l.requests.Load()}; said != metered || said[0] == 0 {
		f.Errorf("the peers report %v bytes, chunks and requests, and the vault %v", said, metered)
	}
}

func sealData(f *Fleet) {
	data := filepath.Join(f.Dir, DataName)
	f.Mete("seal", "--from", data, "--out", data+".seal", "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "3")
}

func TestAGetEndsWithItsCostWhichEqualsTheMeter(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		var log serverLog
		f.Vault.Put("a", Chunks(300, "a")[17:])
		f.Vault.Put("sub/b", []byte("less than a chunk"))
		f.Vault.Intercept(log.serve)
		f.Peers.Get("--faults", "byzantine", "--beta", "0.34", "--read-twice", "always")
		f.Peers.AwaitDone()
		f.Peers.AwaitExit(0)
		log.checkCosts(f)
		for _, p := range f.Peers {
			if p.Count(`msg=cost `) != 1 || p.Count(`msg=cost .*requests=\d+.*\n\z`) != 1 {
				f.Errorf("the log does not end with one line of cost:\n%s", p.Output())
			}
		}
	})
}

func TestAnAgentReportsTheCostOfEachRelease(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		var log serverLog
		f.Vault.Put("a", Chunks(300, "a"))
		f.Vault.Intercept(log.serve)
		f.Peers.Agent("--every", "2s", "--settle", "0s")
		f.Peers.Await(`"event":"cost"`)
		f.Vault.Put("b", Chunks(20, "b"))
		var second int64
		for _, p := range f.Peers {
			p.AwaitCount(`"event":"cost"`, 2)
			second += p.Events(event.Cost)[1].ReadBytes
		}
		if second != 20*ChunkSize {
			f.Errorf("a release of 20 new chunks is said to cost %d bytes", second)
		}
		synctest.Wait() // so that no request is under way
		for _, p := range f.Peers {
			p.Stop()
		}
		log.checkCosts(f)
	})
}

func waitForFleet(f *Fleet, limit string) *Process {
	return f.Start("operator", []string{"status", "--fleet", filepath.Join(f.Dir, "fleet.json"), "--key", filepath.Join(f.Dir, "keys", "p0.key"), "--wait", limit})
}

// Just after a release is published, every agent is still done with the last one.
func TestStatusWaitsForTheReleaseThatWasJustPublished(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{false, true} {
		t.Run(fmt.Sprint("sealed=", sealed), func(t *testing.T) {
			Run(t, 3, func(f *Fleet) {
				for night, text := range []string{"monday", "tuesday"} {
					f.Vault.Put("a", Chunks(30+night, text))
					var flags []string
					if sealed {
						sealData(f)
						flags = []string{"--seal", filepath.Join(f.Dir, DataName+".seal")}
					}
					if night == 0 {
						f.Peers.Agent(flags...)
					}
					status := waitForFleet(f, "150s")
					status.AwaitExit(0)
					for _, p := range f.Peers {
						current, err := filepath.EvalSymlinks(filepath.Join(p.Out, "current"))
						f.Must(err)
						if sum, _ := TreeSum(current); sum != f.Vault.Sum() {
							f.Fatalf("%s lacks %s's release, yet status said:\n%s", p.Name, text, status.Output())
						}
						status.Await(`Dataset +\S+, version ` + strings.Split(filepath.Base(current), "-")[1])
					}
				}
			})
		})
	}
}

func TestStatusFailsUnlessAllAreDoneInTime(t *testing.T) {
	Run(t, 3, func(f *Fleet) {
		f.Vault.Put("a", Chunks(30, "a"))
		f.Peers[:2].Agent("--beta", "0.34", "--settle", "0s")
		f.Peers[:2].AwaitCurrent()
		status := waitForFleet(f, "10s")
		status.AwaitExit(3)
		status.Await("1 of 3 peers are not done: p2")
	})
}
