package nightly

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	. "mete/internal/fleettest"
	"mete/internal/plan"
)

// forecast runs 'mete plan' with the nodes' flags, and leaves its own reads off the bill.
func forecast(f *Fleet, flags ...string) (p plan.Plan) {
	f.Helper()
	args := []string{"plan", f.Vault.URL("plan"), "--peers", fmt.Sprint(len(f.Peers)), "--chunk-size", fmt.Sprint(ChunkSize), "--faults", "crash", "--json"}
	f.Must(json.Unmarshal([]byte(f.Mete(append(args, flags...)...).Output()), &p))
	f.Vault.TakeBill()
	return p
}

// orSo allows a tenth over a forecast, which is a mean.
func orSo(chunks int64) int64 { return chunks * 11 / 10 }

// Every chunk that the vault's meter shows is held to the plan, and to what the nodes report.
func TestTheBillOfARepositoryIsThatOfThePlan(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{3, 30} {
		t.Run(fmt.Sprint(peers), func(t *testing.T) {
			Run(t, peers, func(f *Fleet) {
				r := releaser{f, []string{"--release", "current", "--every", "1h"}}
				expect := func(what string, most int64) {
					f.Helper()
					if bill := f.Vault.TakeBill(); int64(bill.Total) > most {
						f.Errorf("%s costs %d chunks, and the plan allows %d: %v", what, bill.Total, most, bill.ByReader)
					}
				}
				publish := func(name string) plan.Plan {
					r.publish(name, name)
					return forecast(f, r.flags...)
				}

				for n := range 40 { // whose names take the list of files four chunks
					r.WriteFile(fmt.Sprintf("src/%x", Chunks(1, fmt.Sprint(n))[:100]), nil)
				}
				p := publish("A")
				f.Peers.Agent(r.flags...)
				r.reach("A", f.Peers...)
				r.awaitFleet()
				reported := int64(0)
				for _, peer := range f.Peers {
					reported += peer.Events(event.Done)[0].Reads
				}
				if bill, quiet := f.Vault.TakeBill(), p.Chosen().Quiet.Fleet; int64(bill.Total) != reported || reported > orSo(quiet) || reported < quiet*9/10 {
					f.Errorf("the first sync costs %d chunks, the nodes report %d, and the plan says %d: %v", bill.Total, reported, quiet, bill.ByFile)
				}

				p = publish("B")
				r.awaitFleet()
				expect("a publish", orSo(p.Chosen().Quiet.Fleet))

				r.point("A")
				r.awaitFleet()
				expect("a rollback", int64(peers)) // the pointer

				for _, peer := range f.Peers[:2] {
					peer.Kill()
					peer.Agent(r.flags...)
				}
				r.awaitFleet()
				expect("killing idle nodes", 0)

				p = publish("C")
				victim, resume := holdAReader(f)
				f.Mete("sync", "--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].Key())
				killed := victim()
				killed.Kill()
				resume()
				killed.Agent(r.flags...)
				r.awaitFleet()
				expect("a publish with a kill", orSo(p.Chosen().Bad.Fleet))

				// An idle agent's timers make a day take minutes, even in fake time. So the agents make a day's checks at a faster pace.
				const every = 100 * time.Millisecond
				day := p.IdleDay
				for _, peer := range f.Peers {
					peer.Kill()
				}
				f.Peers.Agent(append(r.flags, "--every", every.String())...)
				r.awaitFleet()
				expect("killing the whole fleet", 0)
				var requests atomic.Int64
				f.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
					requests.Add(1)
					vault.ServeHTTP(w, req)
				})
				time.Sleep(every * time.Duration(day.Asks+day.Reads) / time.Duration(peers))
				if got, want := requests.Load(), day.Asks+day.Reads; got > orSo(want) || got < want*9/10 {
					f.Errorf("an idle day takes %d requests, and the plan says %d", got, want)
				}
				expect("an idle day", day.Chunks)
			})
		})
	}
}

// holdAReader stalls the first node that has been served some data and asks for more. victim waits for that node.
func holdAReader(f *Fleet) (victim func() *Peer, resume func()) {
	var served sync.Map
	var held atomic.Pointer[Peer]
	released := make(chan struct{})
	f.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
		if name, _, _ := req.BasicAuth(); strings.Contains(req.URL.Path, "/data/") {
			peer := f.Peers[slices.Index(f.Peers.Names(), name)]
			if _, again := served.LoadOrStore(name, true); again && (held.CompareAndSwap(nil, peer) || held.Load() == peer) {
				<-released
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
		vault.ServeHTTP(w, req)
	})
	return func() *Peer {
			if !Until(func() bool { return held.Load() != nil }) {
				close(released)
				f.Fatal("no node has made two requests for data")
			}
			return held.Load()
		}, func() {
			f.Vault.Intercept(nil)
			close(released)
		}
}

func TestAListOfChecksumsInTheVaultIsCounted(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		const dataChunks, listChunks = 10, 30
		p, data := f.Peers[0], Chunks(dataChunks, "f")
		line := fmt.Sprintf("%x  f\n", sha256.Sum256(data))
		f.Vault.Put("tree/f", data)
		f.Vault.Put("SUMS", []byte(strings.Repeat(line, listChunks*ChunkSize/len(line))))
		get := func(flags ...string) *Process {
			return p.Start("get", p.URL()+"tree/", append(flags, "--checksums", p.URL()+"SUMS", "--timeout", "1m")...)
		}
		for _, most := range []int{listChunks - 1, listChunks + 1, listChunks + 1} {
			get("--max-reads", fmt.Sprint(most)).AwaitExit(3)
		}
		capped := f.Vault.TakeBill().Total
		if capped < listChunks || capped > listChunks+1 {
			f.Errorf("three runs under --max-reads %d have read %d chunks", listChunks+1, capped)
		}
		run := get()
		run.AwaitExit(0)
		if all, done := capped+f.Vault.TakeBill().Total, run.Events(event.Done); all != listChunks+dataChunks || done[0].Reads != int64(all) {
			f.Errorf("all runs have read %d chunks, and the last reports %+v", all, done)
		}
	})
}

// A get runs once, so it may not take a time and a size for a document. It reads a small one past its cap, and stops at a large one.
func TestAGetAtItsCapMissesNoChangeOfADocument(t *testing.T) {
	t.Parallel()
	for _, listChunks := range []int{1, 30} {
		t.Run(fmt.Sprint(listChunks), func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p, data := f.Peers[0], Chunks(10, "f")
				f.Vault.Put("tree/f", data)
				var reads atomic.Int64
				line := fmt.Sprintf("%x  f\n", sha256.Sum256(data))
				f.Vault.Intercept(func(w http.ResponseWriter, req *http.Request, vault http.Handler) {
					if !strings.HasSuffix(req.URL.Path, "SUMS") {
						vault.ServeHTTP(w, req)
						return
					} else if req.Method == http.MethodGet {
						reads.Add(1)
					}
					http.ServeContent(w, req, "", time.Unix(1000, 0), strings.NewReader(strings.Repeat(line, listChunks*ChunkSize/len(line))))
				})
				for range 2 {
					p.Start("get", p.URL()+"tree/", "--checksums", p.URL()+"SUMS", "--timeout", "10s", "--max-reads", fmt.Sprint(listChunks+5)).AwaitExit(3)
				}
				if refused := p.Count("only another read can show") > 0; refused != (listChunks > 1) || (reads.Load() == 1) != refused {
					p.Fatalf("has read the list %d times in two runs", reads.Load())
				}
			})
		})
	}
}
