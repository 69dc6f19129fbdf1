package nightly

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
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
				r := releaser{f, []string{"--release", "current", "--every", "1m"}}
				expect := func(what string, most int64) {
					f.Helper()
					if bill := f.Vault.TakeBill(); int64(bill.Total) > most {
						f.Errorf("%s costs %d chunks, and the plan allows %d: %v", what, bill.Total, most, bill.ByReader)
					}
				}
				// A later sync may give a piece a second reader, when it proves larger than it seemed, or when its readers stall.
				// So the data is held to each node's ceiling, and the rest of the bill to the forecast.
				expectSync := func(what string, ceiling, forecast int64) {
					f.Helper()
					bill := f.Vault.TakeBill()
					once := bill.Total + releaseChunks
					for name, chunks := range bill.ByFile {
						if strings.HasPrefix(name, "data/") {
							once -= chunks
						}
					}
					if int64(slices.Max(slices.Collect(maps.Values(bill.ByReader)))) > ceiling || int64(once) > orSo(forecast) {
						f.Errorf("%s is forecast at %d chunks, and %d at most for a node, and costs %+v", what, forecast, ceiling, bill)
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
				expectSync("a publish", p.Chosen().Ceiling.Peer, p.Chosen().Quiet.Fleet)

				r.point("A")
				r.awaitFleet()
				expect("a rollback", int64(peers)) // the pointer

				for _, peer := range f.Peers[:2] {
					peer.Stop()
					peer.Agent(r.flags...)
				}
				r.awaitFleet()
				expect("a restart", 0)

				p = publish("C")
				resume := f.Vault.HoldAfter(int64(peers) + 2)
				f.Mete("sync", "--fleet", fleet.RosterPath(f.Dir), "--key", f.Peers[0].Key())
				time.Sleep(3 * time.Second)
				f.Peers[0].Stop()
				resume()
				f.Peers[0].Agent(r.flags...)
				r.awaitFleet()
				expectSync("a publish with a restart", p.Chosen().Ceiling.Peer, p.Chosen().Bad.Fleet)

				time.Sleep(2 * time.Minute)
				expect("idling for two checks", p.IdleDay.Chunks*2/(24*60))
			})
		})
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
