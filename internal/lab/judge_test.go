package lab

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func parse(text string) *Scenario { return must(ReadScenario(strings.NewReader(text))) }

// aGoodNight has a share of 200 chunks and a floor of 10 s. It stays just within its limits.
func aGoodNight() (*Scenario, observation) {
	sc := parse(`{"peers": 10, "vault": {"bytes": 1000000, "chunk_bytes": 1000}, "declare": {"beta": 0.5},
		"limits": {"shares": 1, "extra_reads": 10, "over_floor": 1.2, "slack": "1s",
			"copies_between_regions": 3, "copies_received": 1.1, "memory_mib": 50, "liars_caught": 1}}`)
	seen := observation{seconds: 13, chunks: 1000, betweenRegions: 2_900_000}
	for i := range sc.Peers {
		seen.peers = append(seen.peers, PeerReport{
			Name: fmt.Sprint("p", i), Link: Link{Down: 0.8}, Starts: 1, Exact: true,
			Seconds: 12.9, Reads: 209, Received: 1_090_000, MemoryMiB: 49,
		})
	}
	seen.peers[0].Convicted = []Conviction{{Peer: "p9"}}
	seen.peers[7].Disturbed, seen.peers[7].Seconds = true, 99
	seen.peers[8].DiskLosses, seen.peers[8].Reads, seen.peers[8].Received = 1, 418, 2_180_000
	seen.peers[9] = PeerReport{Name: "p9", Liar: true, Starts: 1, Reads: 1e6, Received: 1e9, MemoryMiB: 1e3}
	return sc, seen
}

func TestJudgeCatchesPlantedMisses(t *testing.T) {
	if r := judge(aGoodNight()); !r.Holds {
		t.Fatalf("a good night:\n%v", r)
	}
	for want, plant := range map[string]func(*Scenario, *observation){
		"shares read":            func(_ *Scenario, o *observation) { o.peers[3].Reads += 2 },
		"time over floor":        func(_ *Scenario, o *observation) { o.peers[3].Seconds += 0.2 },
		"copies between regions": func(_ *Scenario, o *observation) { o.betweenRegions += 200_000 },
		"copies received":        func(_ *Scenario, o *observation) { o.peers[7].Received += 20_000 },
		"memory":                 func(_ *Scenario, o *observation) { o.peers[3].MemoryMiB += 2 },
		"copies on disk": func(sc *Scenario, o *observation) {
			sc.Limits.DiskCopies, sc.Limits.ExtraDiskMB, o.peers[3].DiskBytes = 1.2, 1, 2_210_000
		},
		"none was weighed":    func(sc *Scenario, _ *observation) { sc.Limits.DiskCopies = 1.2 },
		"0 liars were caught": func(_ *Scenario, o *observation) { o.peers[0].Convicted[0].Peer = "p1" },
		"round the relay":     func(_ *Scenario, o *observation) { o.peers[3].Received = 999_999 },
		"steps were taken":    func(sc *Scenario, _ *observation) { sc.Timeline = make([]Step, 1) },
		"such as p3: planted": func(_ *Scenario, o *observation) { o.peers[3].Breaches = []Breach{{ExactCopy, "planted"}} },
		"no honest peer": func(_ *Scenario, o *observation) {
			for i := range o.peers {
				o.peers[i].Exact = false
			}
		},
		"no undisturbed peer": func(_ *Scenario, o *observation) {
			for i := range o.peers {
				o.peers[i].Disturbed = true
			}
		},
	} {
		sc, seen := aGoodNight()
		plant(sc, &seen)
		if r := judge(sc, seen); r.Holds || len(r.Misses) != 1 || !strings.Contains(r.Misses[0], want) {
			t.Errorf("want one miss about %q, got %q", want, r.Misses)
		}
	}
}

func TestFloorIsTheSlowerOfLinkAndVault(t *testing.T) {
	for _, c := range []struct {
		name, publishes string
		rate            float64
		declare         Declaration
		want            float64
	}{
		{"link", "", 1000, Declaration{Faults: "crash", Beta: 0.3}, 10},
		{"vault", "", 5, Declaration{Faults: "crash", Beta: 0.3}, 20},
		{"two liars need three readers", "", 5, Declaration{Faults: "byzantine", Beta: 0.2}, 60},
		{"a checksum needs one", "checksum", 5, Declaration{Faults: "byzantine", Beta: 0.2}, 20},
		{"direct", "checksum", 5, Declaration{Faults: "byzantine", Beta: 0.5}, 200},
	} {
		sc, seen := aGoodNight()
		sc.Vault.Rate, sc.Vault.Publishes, sc.Declare = c.rate, c.publishes, c.declare
		if got := judge(sc, seen).Peers[0].Floor; math.Abs(got-c.want) > 1e-6 {
			t.Errorf("%s: a floor of %v s, want %v", c.name, got, c.want)
		}
	}
}

func TestSpread(t *testing.T) {
	var values []float64
	for i := 200; i > 0; i-- {
		values = append(values, float64(i))
	}
	if got, want := spreadOf(values), (Spread{Count: 200, Median: 100, P99: 198, Worst: 200}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
