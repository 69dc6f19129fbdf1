package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/knownbug"
	"mete/internal/protocol/step"
	"mete/internal/testsize"
)

// trustNight crosses what a peer might rely on too much with what can be wrong with it: which files have a hash, which
// read goes wrong, the size of the fleet, what its other members do, a restart, and who begins under an old seed.
func trustNight(seed uint64) Config {
	d := dice{rand.New(stream(seed, "trust"))}
	k := oneOf(d, 3, 4, 5, 7, 10, 10, 16)
	if seed%16 == 0 {
		k = 45 // where a quorum can be fewer votes than there are liars
	}
	c := Quiet(seed, job.Checksum, k, 0)
	c.Declaration.Beta = oneOf(d, 0.34, 0.49)
	c.Declaration.Liars, c.PieceChunks, c.Leave = c.Declaration.Beta, 1+d.IntN(4), d.oneIn(2)
	hashes := d.IntN(3)
	c.Files = []File{{Size: int64(64 * (40 + d.IntN(160))), Checksum: hashes > 0}, {Size: int64(1 + d.IntN(2000)), Checksum: hashes > 1}}
	if hashes == 0 {
		c.Rule = job.Quorum
	}
	f, peers := int(c.Declaration.Beta*float64(k)), d.Perm(k)
	c.Misled, peers = peers[:1], peers[1:]
	switch d.IntN(4) {
	case 0:
		c.Flip = &Flip{Peer: c.Misled[0], After: d.Int64N(4), Alone: true}
	case 1:
		c.Flip = &Flip{Peer: c.Misled[0], After: d.Int64N(16)}
	default:
		c.Stale = Stale{Peers: c.Misled, Until: oneOf(d, 2*time.Second, 1000*time.Hour), OneIn: oneOf[int64](d, 1, 7)}
	}
	faulty := peers[:f-1]
	switch d.IntN(3) {
	case 0:
		if hashes == 2 && c.Flip != nil { // the hashes then make up for one more fault than was declared
			faulty = peers[:f]
		}
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: Forever, Peers: faulty})
	case 1:
		if f > 1 {
			c.Liars, c.Attacks = slices.Sorted(slices.Values(faulty)), []string{"forge-all"}
		}
	}
	if d.oneIn(2) {
		c.Faults = append(c.Faults, Fault{Kind: oneOf(d, Kill, PowerLoss), At: d.upTo(oneOf(d, 4*time.Second, 30*time.Second)), For: time.Second, Peers: c.Misled})
	}
	if k == 45 && hashes < 2 {
		c.OldSeed = peers[f:][:d.IntN(3)]
	}
	return c
}

// allDone returns an error if a night broke a promise, or excused a live honest peer from finishing.
func allDone(r *Result) error {
	for peer, o := range r.Peers {
		if r.Err == nil && (o.Excuse == TooLate || o.Excuse == Stranded) {
			return fmt.Errorf("peer %d is not done: %s", peer, o.Waiting)
		}
	}
	return r.Err
}

func TestNoSingleReadOutweighsTheFleet(t *testing.T) {
	testsize.Costly(t)
	t.Parallel()
	Sweep(t.Context(), 1, testsize.Pick[uint64](100, 1500), trustNight, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if err := allDone(r); err != nil {
			t.Errorf("%v\n%v", err, c)
		}
	})
}

// oldSeedNight has f of 45 peers down or silent, and some of the rest begin under an old seed, too many for the others to make a quorum alone.
func oldSeedNight(seed uint64, beta float64, late int, silent bool) Config {
	c := Quiet(seed, job.Quorum, 45, 40)
	c.Declaration.Beta, c.Declaration.Liars, c.Brief = beta, beta, true
	faulty := first(int(beta * 45))
	c.OldSeed = first(45)[45-late:]
	c.Faults = []Fault{{Kind: Kill, For: time.Duration(seed%2) * time.Minute, Peers: c.OldSeed}}
	if silent {
		c.Liars, c.Attacks = faulty, []string{"silent"}
	} else {
		c.Faults = append(c.Faults, Fault{Kind: Kill, For: Forever, Peers: faulty})
	}
	return c
}

func TestLatePeersFinishInAFleetThatBeganInTime(t *testing.T) {
	for name, c := range map[string]Config{
		"one":                    oldSeedNight(1, 0.49, 1, false),
		"two":                    oldSeedNight(2, 0.49, 2, false),
		"two, among withholders": oldSeedNight(3, 0.49, 2, true),
		"f of them":              oldSeedNight(4, 0.49, 22, false),
		"with peers to spare":    oldSeedNight(5, 0.45, 8, false),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := allDone(Run(c)); err != nil {
				t.Fatalf("%v\n%v", err, c)
			}
		})
	}
}

func TestAWrongChecksumIsReportedAfterAContestedReadIsRepeated(t *testing.T) {
	t.Parallel()
	night := func(seed uint64) Config {
		c := Quiet(seed, job.Checksum, 5, 40)
		c.WrongHash, c.Liars, c.Attacks = true, []int{4}, []string{"forge-all"}
		return c
	}
	Sweep(t.Context(), 1, 10, night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}

// All but its 32 partners leave, and a quorum is 37 votes.
func TestAMisledPeerFinishesThoughMostOfItsFleetHasLeft(t *testing.T) {
	for name, night := range map[string]struct {
		rule  job.Rule
		stale time.Duration
	}{"a hash": {job.Checksum, 1000 * time.Hour}, "no hash": {job.Quorum, 1000 * time.Hour}, "no hash, and the cache is mended": {job.Quorum, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := Quiet(1, night.rule, 80, 80)
			c.Declaration.Beta, c.Declaration.Liars, c.Leave, c.PieceChunks = 0.45, 0.45, true, 1
			c.Misled, c.Stale = []int{0}, Stale{Peers: []int{0}, Until: night.stale, OneIn: 1}
			c.Faults = []Fault{{Kind: Pause, At: 3 * time.Second, For: 2 * time.Minute, Peers: c.Misled}}
			r := Run(c)
			if err := allDone(r); err != nil {
				t.Fatalf("%v\n%v", err, c)
			}
			stayed := slices.DeleteFunc(slices.Clone(r.Peers), func(o Outcome) bool { return o.Left > 0 && o.Left < r.Peers[0].Done })
			if len(stayed) > r.Job.Liars {
				t.Errorf("%d stayed, which is enough for a quorum", len(stayed))
			}
		})
	}
}

// Of three peers one is down, and another has read a flipped bit. That is one fault more than was declared.
func TestTwoLivePeersThatDisagreeAboutAReadFinish(t *testing.T) {
	t.Parallel()
	night := func(down time.Duration) error {
		c := Quiet(1, job.Quorum, 3, 60)
		c.Declaration.Beta, c.Declaration.Liars = 0.34, 0.34
		c.Misled, c.Flip = []int{0}, &Flip{Peer: 0, After: 20}
		c.Faults = []Fault{{Kind: Kill, For: down, Peers: []int{2}}}
		return allDone(Run(c))
	}
	if err := night(10 * time.Minute); err != nil {
		t.Errorf("the third peer's return does not end the wait: %v", err)
	}
	broken := night(Forever)
	if broken != nil && !errors.Is(broken, ErrStuck) {
		t.Fatal(broken)
	}
	knownbug.Expect(t, "flip-strands-hashless-fleet", broken)
}

// As many peers are down for good as were declared, and one more has read a flipped bit. The failed hash has it read again.
func TestABareQuorumWithAChecksumOutlastsAFlippedBit(t *testing.T) {
	t.Parallel()
	for _, peers := range []int{3, 5, 7} {
		for seed := range uint64(3) {
			c := Quiet(seed, job.Checksum, peers, 60)
			c.Declaration.Beta, c.Declaration.Liars = 0.49, 0.49
			c.Misled, c.Flip = []int{peers - 1}, &Flip{Peer: peers - 1, After: 4 * int64(seed)}
			c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: first(peers / 2)}}
			if err := allDone(Run(c)); err != nil {
				t.Errorf("%v\n%v", err, c)
			}
		}
	}
}

func TestDrawnNightsWithMisledPeers(t *testing.T) {
	t.Parallel()
	// In the first three a peer read a piece three times. In the next it gave up. In the last two a damaged journal made a read pass for confirmed.
	failedOnce := []uint64{114044080705626, 1700833156142, 64051342284036, 23084644895887, 2002983, 93709458153711}
	night := func(n uint64) Config {
		if n < uint64(len(failedOnce)) {
			n = failedOnce[n]
		}
		return DrawMisled(n, 0)
	}
	Sweep(t.Context(), 0, testsize.Pick[uint64](20, 300), night, runtime.GOMAXPROCS(0), func(c Config, r *Result) {
		if r.Err != nil {
			t.Errorf("%v\n%v", r.Err, c)
		}
	})
}

// All the declared liars forge, and a bit flips for one more peer. That peer exposes everyone, and its checksum fails.
func TestAPeerThatExposesTooManyRepeatsItsOpposedReads(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{17, 32, 107, 167, 227, 272} {
		c := Quiet(seed, job.Checksum, 7, 60)
		c.Declaration.Beta, c.Declaration.Liars, c.Liars, c.Attacks = 0.49, 0.49, first(3), []string{"collude"}
		c.Misled, c.Flip = []int{3}, &Flip{Peer: 3, After: int64(seed % 13)}
		run(t, c)
	}
}

// The reader of the flipped bit is convicted, and may then be the only one that has the truth of a forged piece.
func TestAnHonestConvictAmongAllTheLiarsStrandsNoBystander(t *testing.T) {
	t.Parallel()
	for _, night := range []struct {
		seed   uint64
		peers  int
		attack string
	}{{77, 7, "never-open"}, {258, 9, "never-open"}, {158, 9, "bury"}, {458, 9, "bury"}} {
		c, liars := Quiet(night.seed, job.Checksum, night.peers, 60), night.peers/2
		c.Declaration.Beta, c.Declaration.Liars, c.Liars, c.Attacks = 0.49, 0.49, first(liars), []string{night.attack}
		c.Misled, c.Flip = []int{liars}, &Flip{Peer: liars, After: int64(night.seed % 13)}
		run(t, c)
	}
}

// As many peers are down as were declared. One more, whose vault is slow, misreads a spot check and is convicted of perjury.
// The others have credit left. Where they took themselves for cut off, these nights lasted two minutes or more.
func TestASmallFleetDoesNotWaitForASlowConvict(t *testing.T) {
	t.Parallel()
	const misled = 3
	for _, seed := range []uint64{12, 15, 29} {
		c := Quiet(seed, job.Checksum, 10, 600)
		c.Declaration.Beta, c.Declaration.Liars, c.VaultRate, c.VaultRates = 0.3, 0.3, 10, map[int]float64{misled: 0.5}
		c.Misled, c.Flip = []int{misled}, &Flip{Peer: misled, Alone: true}
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: first(misled)}}
		dossiers := 0
		c.Watch = func(_ time.Duration, peer int, effect any) {
			if _, ok := effect.(step.Accuse); ok && peer == misled {
				dossiers++
			}
		}
		r := run(t, c)
		if reported := r.Peers[misled].Convicted; dossiers == 0 || len(reported) > 0 {
			t.Errorf("seed %d: the misled peer files %d dossiers, and reports %v as liars", seed, dossiers, reported)
		}
		for peer := misled + 1; peer < c.Peers; peer++ {
			if done := r.Peers[peer].Done; done == 0 || done > time.Minute {
				t.Errorf("seed %d: peer %d is done at %v", seed, peer, done)
			}
		}
	}
}
