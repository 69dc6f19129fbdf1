package sim

import (
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
)

// flipped returns a quiet night on which the vault offers a sum, and one read goes wrong.
func flipped(seed uint64, rule job.Rule, peers int) Config {
	c := Quiet(seed, rule, peers, 32*peers)
	c.Regions, c.Leave = 1+int(seed%3), true
	c.Files[0].CRC = rule == job.Crash || rule == job.Quorum || rule == job.Direct
	c.Flip = &Flip{Peer: int(seed) % peers, After: int64(seed * 5 % 24)}
	return c
}

// readAgain runs a night, and holds the worst bill to so many shares.
func readAgain(t *testing.T, c Config, shares float64) {
	t.Helper()
	r := run(t, c)
	if r.Peers[c.Flip.Peer].Reads <= c.Flip.After {
		t.Fatal("no bit was flipped")
	}
	if r.WorstShares() > shares {
		t.Errorf("it took %.1f shares, not %.1f", r.WorstShares(), shares)
	}
}

func TestAFlippedReadCostsOneMoreTry(t *testing.T) {
	seeds(t, 12, func(t *testing.T, seed uint64) {
		c := flipped(seed, job.Crash, 24)
		c.Files[0].Checksum = seed%2 == 0
		readAgain(t, c, 2)
	})
}

func TestOnlyTheFileThatFailedIsReadAgain(t *testing.T) {
	seeds(t, 6, func(t *testing.T, seed uint64) {
		c := flipped(seed, job.Crash, 16)
		c.Files = []File{{Size: 9000, CRC: true}, {Size: 9000, Checksum: true}, {Size: 15000, CRC: true}, {Size: 10, CRC: true}}
		run(t, c)
	})
}

// The bad piece must not come back from a peer that missed the new try.
func TestATryOutlastsFaults(t *testing.T) {
	seeds(t, 48, func(t *testing.T, seed uint64) {
		c := flipped(seed, job.Crash, 16)
		c.Leave, c.Flip = false, &Flip{Peer: int(seed % 2 * 15), After: int64(seed % 4)}
		at := time.Duration(900+seed*97%3000) * time.Millisecond
		c.Faults = []Fault{[]Fault{
			{Kind: Kill, At: at, For: Forever},
			{Kind: Kill, At: at, For: 300 * time.Millisecond},
			{Kind: Kill, At: at, For: time.Minute},
			{Kind: Pause, At: at, For: time.Minute},
			{Kind: Partition, At: at, For: time.Minute},
			{Kind: Kill, For: time.Minute},
		}[seed/2%6]}
		c.Faults[0].Peers = []int{1, 2, 3, 4, 0}
		if c.Faults[0].At == 0 {
			c.Faults[0].Peers = []int{1, 2, 3, 4, 5} // a latecomer reads nothing
		}
		readAgain(t, c, 5) // the whole file is 10
	})
}

func TestAFlippedReadIsNotBlamedOnTheSeal(t *testing.T) {
	seeds(t, 12, func(t *testing.T, seed uint64) { readAgain(t, flipped(seed, job.Seal, 16), 1.5) })
}

// Peers may lie, but the fleet is too small for even one, so a single claim settles a piece.
func TestAFlippedReadWithNoLiarToSpare(t *testing.T) {
	seeds(t, 12, func(t *testing.T, seed uint64) {
		c := flipped(seed, []job.Rule{job.Checksum, job.Quorum}[seed%2], []int{1, 2, 12}[seed/2%3])
		c.Declaration.Liars = 0.05
		readAgain(t, c, 2.5)
	})
}

func TestAFlippedReadWhenReadingDirectly(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := flipped(seed, job.Direct, 3)
		c.Declaration.Beta, c.Leave = 0.5, false
		readAgain(t, c, 3)
	})
}

func TestAReaderThatSignsAFlippedReadHarmsNobodyElse(t *testing.T) {
	seeds(t, 12, func(t *testing.T, seed uint64) {
		c := flipped(seed, []job.Rule{job.Checksum, job.Quorum}[seed%2], 16)
		c.Liars, c.Leave = []int{c.Flip.Peer}, false
		run(t, c)
	})
}

// Anyone can forge bytes that have the right CRC.
func TestACRCSettlesNothingWherePeersMayLie(t *testing.T) {
	c := Quiet(1, job.Checksum, 11, 176)
	c.Files = []File{{Size: 640, Checksum: true}, {Size: 6400, CRC: true}}
	stage, err := c.Stage()
	if err != nil {
		t.Fatal(err)
	}
	if j := stage.Job; j.Files.At(1).Checksum.Algorithm() != dataset.CRC64NVME || !j.ByQuorum(1) {
		t.Fatalf("a file with %+v does not go by quorum", j.Files.At(1).Checksum)
	}
	c.Liars, c.Attacks = first(4), []string{"forge-all"}
	run(t, c) // which fails if a piece of that file is stored without its quorum
}
