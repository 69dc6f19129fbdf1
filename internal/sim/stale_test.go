package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// staleNight has some peers read through a cache that is stale for up to two minutes. They are run again thrice once it is right.
func staleNight(seed uint64) Config {
	r := rand.New(rand.NewPCG(seed, 1))
	k := []int{4, 7, 7, 10, 16}[r.IntN(5)]
	c := Quiet(seed, job.Checksum, k, 200+r.IntN(400))
	c.PieceChunks = 1 + r.IntN(8)
	if r.IntN(3) == 0 {
		c.Files = append(c.Files, File{Size: 6400, Checksum: true})
	}
	c.Patience = time.Duration(1+r.IntN(8)) * time.Second
	c.Liars = first(1 + r.IntN(int(0.375*float64(k))))
	until := time.Duration(1+r.IntN(120)) * time.Second
	c.Stale = Stale{Peers: c.Liars, Until: until, OneIn: []int64{1, 1, 5, 30}[r.IntN(4)]}
	for _, at := range []time.Duration{until / 2, until + 3*time.Minute, until + 8*time.Minute, until + 13*time.Minute}[r.IntN(2):] {
		c.Faults = append(c.Faults, Fault{Kind: Kill, At: at, For: time.Second, Peers: c.Liars})
	}
	c.Faults = append(c.Faults, Fault{Kind: Outage, At: until + 18*time.Minute, For: time.Second}) // only to keep the night going
	return c
}

func TestPeersThatReadThroughAStaleCacheFinishOnceItIsRight(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	for trouble, seeds := range map[string][]uint64{
		"its convicts made quorums for old bytes":      {1, 4, 31},
		"it convicted them by a chunk that stood":      {8, 32},
		"it took all for liars, and convicted few":     {38, 45},
		"what they settled contradicts a truer quorum": {183},
		"its own old votes are the one liar too many":  {1163},
		"its record alone fails the next run":          {1927},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(trouble, " ", seed), func(t *testing.T) {
				t.Parallel()
				c := staleNight(seed)
				r := run(t, c)
				for _, peer := range c.Stale.Peers {
					if o := r.Peers[peer]; o.Done == 0 {
						t.Errorf("peer %d is not done: %v; %s", peer, o.Fail, o.Waiting)
					}
				}
			})
		}
	}
}

// staleTree is such a night with many files, on which those peers are run again only once after the cache is right.
func staleTree(seed uint64) Config {
	c, r := staleNight(seed), rand.New(rand.NewPCG(seed, 2))
	c.Files = nil
	for range 2 + r.IntN(10) {
		c.Files = append(c.Files, File{Size: int64(64 * (5 + r.IntN(100))), Checksum: true})
	}
	c.Faults = c.Faults[:len(c.Faults)-2]
	c.Faults[len(c.Faults)-1] = Fault{Kind: Outage, At: c.Stale.Until + 8*time.Minute, For: time.Second}
	return c
}

// unfinishedAfter plays a night, and names a peer that has read through the cache and is not done.
func unfinishedAfter(t *testing.T, c Config) error {
	r := run(t, c)
	for _, peer := range c.Stale.Peers {
		if o := r.Peers[peer]; o.Done == 0 {
			return fmt.Errorf("peer %d is not done: %v; %s", peer, o.Fail, o.Waiting)
		}
	}
	return nil
}

func TestARerunAfterAStaleCacheBlamesNoHashOfATree(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	for ground, seed := range map[string]uint64{
		"a piece that is being read again":      3,
		"a file that has yet to be tried again": 88,
		"a chunk of a file that has matched":    39,
	} {
		t.Run("a conviction rests on "+ground, func(t *testing.T) {
			if err := unfinishedAfter(t, staleTree(seed)); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOneRerunIsEnoughAfterAStaleCache(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	for _, seed := range []uint64{1, 16, 20, 22, 28, 48} {
		if err := unfinishedAfter(t, staleTree(seed)); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// allFinishExactly plays a night in which the misled peers are never run again. The checkers do not speak for those.
func allFinishExactly(t *testing.T, c Config, faults ...Fault) {
	c.Faults = append(faults, Fault{Kind: Outage, At: 2 * time.Minute, For: time.Second}) // only to keep the night going
	w, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	if r := w.Run(); r.Err != nil {
		t.Fatal(r.Err)
	}
	for _, h := range w.hosts {
		if h.Done == 0 {
			t.Fatalf("peer %d is not done: %v; %s", h.id, h.Fail, h.Waiting)
		}
		for file := range c.Files {
			if data, _ := h.disk.ReadFile(w.paths(file)[0]); !bytes.Equal(data, w.Data[file]) {
				t.Errorf("peer %d has published a wrong file %d", h.id, file)
			}
		}
	}
}

func TestPeersBehindACacheThatStaysStaleFinishInTheirFirstRun(t *testing.T) {
	seeds(t, 16, func(t *testing.T, seed uint64) {
		c := []func(uint64) Config{staleNight, staleTree}[seed%2](seed)
		c.Stale.Until = time.Hour
		allFinishExactly(t, c)
	})
}

// One peer may lie. One reads a flipped bit and another old bytes, and both are convicted.
func TestMoreMisledPeersThanMayLieFailNobodyWhoHasAChecksum(t *testing.T) {
	seeds(t, 6, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Checksum, 10, 320)
		c.Declaration.Liars, c.Liars = 0.1, first(2)
		c.Flip, c.Stale = &Flip{Peer: 0, After: 20}, Stale{Peers: []int{1}, Until: time.Hour, OneIn: 5}
		allFinishExactly(t, c)
	})
}

// The others wait out their patience before they read the paused member's share. Meanwhile they answer, and have nothing new.
func TestAMisledPeerOutwaitsAPatientFleet(t *testing.T) {
	t.Parallel()
	c := Quiet(3, job.Checksum, 4, 200)
	c.Patience, c.Liars = 2*time.Minute, first(1)
	c.Stale = Stale{Peers: c.Liars, Until: time.Hour, OneIn: 1}
	allFinishExactly(t, c, Fault{Kind: Pause, For: 5 * time.Minute, Peers: []int{3}},
		Fault{Kind: Outage, At: 15 * time.Minute, For: time.Second}) // only to keep the night going
}
