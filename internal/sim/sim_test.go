package sim

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/order"
	"mete/internal/protocol/verify"
	"mete/internal/testsize"
	"mete/internal/wire"
)

// run plays a night that must keep every promise.
func run(t *testing.T, c Config) *Result {
	t.Helper()
	r := Run(c)
	if r.Err != nil {
		t.Fatalf("%v\n%v", r.Err, c)
	}
	return r
}

// seeds runs a test on the first few seeds.
func seeds(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	if testsize.Race {
		count = 1 // a night has one goroutine, so more would only cost time
	} else if !testsize.Full {
		count = min(count, 2)
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, seed) })
	}
}

func TestDrawnNights(t *testing.T) {
	t.Parallel()
	count := testsize.Pick[uint64](25, 300)
	var tooLate []uint64
	Sweep(t.Context(), 1, count, func(seed uint64) Config { return Draw(seed, 0) }, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%vreplay it with: mete-lab sim --seed %d --trace", r.Err, c, c.Seed)
		} else if slices.Contains(r.Excuses(), TooLate) {
			tooLate = append(tooLate, c.Seed)
		}
	})
	if len(tooLate) > 3 { // long sweeps need that excuse on about one night in 2,000
		t.Errorf("a peer is left without its copy on too many nights: %v", tooLate)
	}
}

func TestDrawnNightsWithoutTheFastPath(t *testing.T) {
	t.Parallel()
	for fast, count := range map[FastPath]uint64{None: 300, Hostile: 60} {
		t.Run(string(fast), func(t *testing.T) {
			t.Parallel()
			if !testsize.Full {
				count /= 12
			}
			nights := fast.In(func(seed uint64) Config { return Draw(seed, 0) })
			Sweep(t.Context(), 1, count, nights, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
				if r.Err != nil {
					t.Errorf("%v\n%vreplay it with: mete-lab sim --seed %d --fast-path %s --trace", r.Err, c, c.Seed, fast)
				}
			})
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	count := testsize.Pick[uint64](3, 30)
	seeds(t, count, func(t *testing.T, seed uint64) {
		a, b := Run(Draw(seed, 0)), Run(Draw(seed, 0))
		if a.Fingerprint != b.Fingerprint || fmt.Sprint(a.Peers) != fmt.Sprint(b.Peers) {
			t.Errorf("two runs differ:\n%v\n%v", a.Peers, b.Peers)
		}
	})
}

func TestTheFingerprintNoticesAMicrosecond(t *testing.T) {
	c := Quiet(1, job.Crash, 4, 32)
	before := run(t, c).Fingerprint
	if c.Near += time.Microsecond; run(t, c).Fingerprint == before {
		t.Error("a slower network left the fingerprint as it was")
	}
}

func TestAQuietNightCostsWhatTheRuleSays(t *testing.T) {
	t.Parallel()
	const peers, chunks = 16, 1024
	const even, samples = chunks / peers, 11
	for rule, most := range map[job.Rule]int64{
		job.Crash:    even,
		job.Seal:     even + even/4 + 2, // the table is a quarter of the data here
		job.Checksum: even + samples,
		job.Quorum:   8*even + samples, // six may lie, so seven read each piece
		job.Direct:   chunks,
	} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			c := Quiet(1, rule, peers, chunks)
			c.Regions, c.PieceChunks, c.Leave = 2, 2, true
			for peer, o := range run(t, c).Peers {
				if o.Reads > most || o.Done == 0 {
					t.Errorf("peer %d read %d chunks, where %d should do, and was done at %v", peer, o.Reads, most, o.Done)
				}
			}
		})
	}
}

func TestTinyJobs(t *testing.T) {
	t.Parallel()
	for _, rule := range rules {
		for _, peers := range []int{1, 2, 7} {
			for _, sizes := range [][]int64{{0}, {1}, {130}, {0, 0}, {1, 0, 200}} {
				c := Quiet(1, rule, peers, 0)
				c.Files, c.Leave = nil, true
				for n, size := range sizes {
					c.Files = append(c.Files, File{Size: size, Checksum: rule == job.Checksum && n != 1})
				}
				run(t, c)
			}
		}
	}
}

// Every timer tells the minority to take over. Only the gate holds it back.
func TestACutOffMinorityReadsLittle(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 24, 1536)
		c.Patience, c.Declaration.Beta = []time.Duration{0, time.Second}[seed], 0.3
		c.Faults = []Fault{{Kind: Partition, For: Forever, Peers: first(3)}, {Kind: Outage, At: 30 * time.Second}}
		r := run(t, c)
		for peer, o := range r.Peers[:3] {
			if shares := float64(o.Reads) / r.Job.Share(); shares > 1.5 || o.Done != 0 {
				t.Errorf("peer %d read %.1f shares while cut off", peer, shares)
			}
		}
	})
}

// The others answer but nothing arrives, so nobody is suspected and the hints
// pass over one reader after another.
func TestAStarvedPeerStaysWithinTheGate(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 24, 1536)
		c.Patience, c.Declaration.Beta = time.Second, 0.3
		c.Faults = []Fault{{Kind: Starve, For: 40 * time.Second, Peers: []int{0}, Amount: []int{24, 6}[seed]}}
		run(t, c)
	})
}

func TestTheGateOpensForVictimsPickedFromTheOrders(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 30, 960)
		c.Patience = 0 // no credit, so the gate alone must let it finish
		stage, err := c.Stage()
		if err != nil {
			t.Fatal(err)
		}
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: Targets(stage.Job, 0, int(seed))[:stage.Job.Faulty]}}
		run(t, c)
	})
}

func TestPowerLossAtAnyMoment(t *testing.T) {
	seeds(t, 8, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[seed%4], 6, 480)
		c.LinkRate, c.VaultRate, c.PieceChunks = 3000, []float64{30, 10}[seed/4], 20
		for at := range time.Duration(8) {
			c.Faults = append(c.Faults, Fault{Kind: PowerLoss, At: at*2500*time.Millisecond + time.Second, For: 700 * time.Millisecond, Peers: first(6)})
		}
		run(t, c)
	})
}

func TestALateJoinerReadsOnlyItsSample(t *testing.T) {
	seeds(t, 12, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[seed%4], 12, 768)
		c.Near *= 1 << seed / 16
		c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: []int{5}}}
		r := run(t, c)
		if reads, sample := r.Peers[5].Reads, len(verify.Samples(r.Job, c.Key(5))); reads > int64(sample) {
			t.Errorf("under %s it read %d chunks; its sample is %d", c.Rule, reads, sample)
		}
	})
}

func TestAPeerWaitsAtItsCeilingAndSaysSo(t *testing.T) {
	c := Quiet(1, job.Crash, 1, 100)
	c.PieceChunks, c.MaxReads = 4, map[int]int64{0: 42}
	if o := run(t, c).Peers[0]; o.Reads != 40 || o.Done != 0 || !strings.Contains(o.Waiting, "--max-reads") {
		t.Errorf("%+v", o)
	}
}

func TestWithMoreThanFGoneTheRestWait(t *testing.T) {
	c := Quiet(1, job.Crash, 12, 768)
	c.Declaration.Beta, c.Limit = 0.25, time.Minute
	c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: first(9)}}
	r := Run(c)
	if !errors.Is(r.Err, ErrStuck) || r.WorstShares() > 2.5 || !strings.Contains(r.Peers[11].Waiting, "--beta") {
		t.Errorf("%v, after %.1f shares; it says %q", r.Err, r.WorstShares(), r.Peers[11].Waiting)
	}
}

func TestAnOverdraftLetsTheRestGoOn(t *testing.T) {
	seeds(t, 8, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[seed%4], 12, 384)
		c.Overdraft = 2 * 384
		c.Faults = []Fault{{Kind: Kill, At: 300 * time.Millisecond, For: Forever, Peers: first([]int{9, 11}[seed/4])}}
		run(t, c)
	})
}

func TestAWrongHashEndsInFailure(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[seed], 16, 512)
		c.Files[0].Checksum, c.WrongHash, c.Leave = c.Rule != job.Seal, true, true
		r := run(t, c)
		for peer, o := range r.Peers {
			if o.Fail == nil || o.Done != 0 {
				t.Errorf("under %s, peer %d: %+v", c.Rule, peer, o)
			}
		}
		if most := []float64{1.5, 1.5, 6}[seed]; r.WorstShares() > most {
			t.Errorf("under %s it took %.1f shares to find out", c.Rule, r.WorstShares())
		}
	})
}

// Every liar stands at the head of one order and signs the same forgery, while
// honest messages are held back. They are one claim short of a quorum.
func TestColludersAheadOfAllHonestReaders(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, []job.Rule{job.Quorum, job.Checksum}[seed], 11, 176)
		stage, err := c.Stage()
		if err != nil {
			t.Fatal(err)
		}
		for _, peer := range order.New(stage.Job.ID, c.Peers).Readers(0) {
			if len(c.Liars) < stage.Job.Liars {
				c.Liars = append(c.Liars, peer)
			}
		}
		c.Attacks = []string{"collude", "forge-all"}
		c.Hold = func(now time.Duration, from, _ int, _ wire.Message) time.Duration {
			if slices.Contains(c.Liars, from) {
				return 0
			}
			return max(5*time.Second-now, 0)
		}
		run(t, c)
	})
}

func TestFalseAccusersConvictOnlyThemselves(t *testing.T) {
	c := Quiet(1, job.Quorum, 11, 176)
	c.Liars, c.Attacks = first(4), []string{"accuse"}
	if o := run(t, c).Peers[10]; len(o.Convicted) == 0 {
		t.Errorf("nobody was convicted: %+v", o)
	}
}

func TestWrongBytesUnderTrueHashes(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[1+seed], 11, 176)
		c.Liars, c.Attacks = first(4), []string{"wrong-bytes"}
		run(t, c)
	})
}

func TestDamagedDisksAreRepaired(t *testing.T) {
	seeds(t, 8, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[seed%4], 8, 256)
		for n, damage := range []Damage{Old, Empty, Rotten, Truncated} {
			c.Faults = append(c.Faults, Fault{Kind: Kill, At: time.Duration(1+seed) * time.Second, For: time.Second, Peers: []int{n, n + 4}, Disk: damage})
		}
		run(t, c)
	})
}

// Each kill loses reads that were paid for and not yet durable.
func TestRestartsDoNotPassTheCeiling(t *testing.T) {
	c := Quiet(1, job.Crash, 1, 100)
	c.PieceChunks, c.MaxReads = 4, map[int]int64{0: 42}
	for at := range time.Duration(20) {
		c.Faults = append(c.Faults, Fault{Kind: Kill, At: (at + 1) * 400 * time.Millisecond, For: time.Millisecond, Peers: first(1)})
	}
	run(t, c)
}

// The others have finished by the time that peer 5 comes back.
func TestAPeerThatComesBackIsRepairedByTheOthers(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		rule := rules[seed]
		for _, f := range []Fault{{Kind: Pause}, {Kind: Partition}, {Kind: Kill}, {Kind: Kill, Disk: Old}, {Kind: Kill, Disk: Rotten}, {Kind: Kill, Disk: Truncated}} {
			c := Quiet(1, rule, 12, 768)
			f.At, f.For, f.Peers = 1500*time.Millisecond, Forever, []int{5}
			c.Faults = []Fault{f, {Kind: Outage, At: 80 * time.Second}}
			away := run(t, c).Peers[5].Reads
			c.Faults[0].For = 80 * time.Second
			r := run(t, c)
			// It finishes the two reads that were under way.
			if again := r.Peers[5].Reads - away; again > int64(len(verify.Samples(r.Job, c.Key(5)))+2*r.Job.PieceChunks) {
				t.Errorf("under %s, after %v, it read %d chunks more", rule, c.Faults[0], again)
			}
		}
	})
}

func TestThirtyPercentDownCostsLittleMoreThanAShare(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 30, 1920)
		c.Regions, c.Declaration.Beta = 3, 0.3
		c.Faults = []Fault{{Kind: Kill, At: 300 * time.Millisecond, For: Forever, Peers: first(5)}, {Kind: Pause, For: time.Minute, Peers: first(9)[5:]}}
		if shares := run(t, c).WorstShares(); shares > 1.5 {
			t.Errorf("the worst peer read %.2f shares", shares)
		}
	})
}

// The seal's pages are read again sooner than other pieces, but the operator's patience holds for them too.
func TestASlowButPatientFleetReadsTheSealOnce(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Seal, 20, 4000)
		c.ChunkSize, c.Files[0].Size = 500, 2_000_000
		c.Patience, c.LinkRate, c.Near = time.Minute, 1e6, 500*time.Millisecond
		r := run(t, c)
		var reads int64
		for _, p := range r.Peers {
			reads += p.Reads
		}
		if chunks := r.Job.Layout.Chunks(); reads > chunks {
			t.Errorf("%d reads for %d chunks", reads, chunks)
		}
	})
}
