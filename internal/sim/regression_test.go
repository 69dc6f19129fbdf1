package sim

import (
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/order"
	"mete/internal/testsize"
)

// Each of these is a night that once failed; journal/simulator.md has the stories.
// They are written out, because what a drawn seed does changes with the code.

func TestNoReadIsRetriedOnceItsPieceIsSaved(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Checksum, 8, 256)
		c.Faults = []Fault{{Kind: Kill, For: 30 * time.Second, Peers: []int{0}}, {Kind: Outage, At: 29 * time.Second, For: 20 * time.Second}}
		run(t, c)
	})
}

func TestRotIsFoundAfterTheOthersHaveMatched(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Checksum, 16, 1024)
		c.Faults = []Fault{{Kind: Rot, At: 2 * time.Second, Peers: []int{0, 1, 2}, Amount: 4}}
		run(t, c)
	})
}

// Nobody vouches for these forgeries, so only further readers can tell. They read once the disk is cleared.
func TestTheLevelUncoversSmuggledForgeries(t *testing.T) {
	run(t, alone(t, "smuggle", job.Checksum, 11))
}

func TestRotIsNeverBlamedOnTheChecksum(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 4, 128)
		c.Files[0].Checksum, c.DiskLag = true, 100*time.Millisecond
		for at := range time.Duration(20) {
			c.Faults = append(c.Faults, Fault{Kind: Rot, At: at * time.Second / 2, Peers: first(4), Amount: 1})
		}
		run(t, c)
	})
}

// Only under a seal does rot get as far as the hash; see depot.ReadForSum.
func TestRotIsNeverBlamedOnTheChecksumOfASealedFile(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Seal, 4, 128)
		c.Files[0].Checksum, c.DiskLag = true, 100*time.Millisecond
		c.Faults = []Fault{{Kind: Rot, At: 1500 * time.Millisecond, Peers: first(4), Amount: 4}}
		run(t, c)
	})
}

// Peers 0 and 4 are alone in their region with two liars.
func TestAPieceIsFetchedFromAfarThoughNeighboursPromiseIt(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Seal, 8, 128)
		c.Regions, c.Patience, c.Liars, c.Attacks = 2, 300*time.Millisecond, []int{2, 6}, []string{"trickle"}
		c.Faults = []Fault{{Kind: Kill, For: 10 * time.Second, Peers: []int{0, 4}}}
		run(t, c)
	})
}

func TestFalseDoubtsDoNotHideAWrongSeal(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Seal, 16, 512)
		c.WrongHash, c.Patience, c.Liars, c.Attacks = true, time.Second, first(6), []string{"accuse"}
		c.Faults = []Fault{{Kind: Starve, For: 10 * time.Second, Peers: first(16), Amount: 16}}
		run(t, c)
	})
}

func TestAPublishedTreeSurvivesDamageToAnyFile(t *testing.T) {
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 12, 0)
		c.Files = []File{{Size: 500}, {Size: 700}}
		c.Faults = []Fault{{Kind: Kill, At: 5 * time.Second, For: time.Second, Peers: first(12), Disk: Truncated}}
		run(t, c)
	})
}

// Peer 0 comes late, to a region that it shares with a liar. Pieces are large, so
// it asks for two at a time, and few are ever refused.
func TestTeasingCannotKeepAPieceFromComing(t *testing.T) {
	seeds(t, 20, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Seal, 8, 0)
		c.Files, c.ChunkSize, c.PieceChunks, c.LinkRate = []File{{Size: 64 << 13}}, 1<<13, 1, 1e6
		c.Regions, c.Patience, c.Liars, c.Attacks = 4, 0, []int{4}, []string{"tease"}
		c.Faults = []Fault{{Kind: Kill, For: 10 * time.Second, Peers: []int{0}}}
		run(t, c)
	})
}

func TestTheGateOpensForAMissingPageOfTheSeal(t *testing.T) {
	t.Parallel()
	c := Quiet(1, job.Seal, 5, 0)
	c.Files, c.ChunkSize, c.PieceChunks, c.Patience = []File{{Size: 80 * 3000}}, 3000, 1, 0
	stage, err := c.Stage()
	if err != nil {
		t.Fatal(err)
	}
	page, _ := stage.Job.Pages()
	for _, peer := range order.New(stage.Job.ID, c.Peers).Readers(page) {
		c.Faults = []Fault{{Kind: Kill, For: Forever, Peers: []int{peer}}}
		break
	}
	run(t, c)
}

// Each peer is alone in its region, so nothing is hedged, and the late one may
// happen to ask the liar for everything.
func TestTheOnlyLinkEverTriedIsNotTheMeasureOfAll(t *testing.T) {
	seeds(t, 20, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Seal, 5, 160)
		c.Regions, c.PieceChunks, c.Declaration.Beta, c.Declaration.Liars = 5, 1, 0.25, 0.25
		c.Liars, c.Attacks, c.Limit = []int{3}, []string{"trickle"}, 45*time.Second
		c.Faults = []Fault{{Kind: Kill, For: 10 * time.Second, Peers: []int{0}}}
		run(t, c)
	})
}

// No peer may be spared here, so the one that comes back needs the other's reads to reach the same verdict.
func TestAPeerThatHasBlamedTheChecksumStillDoesItsPart(t *testing.T) {
	seeds(t, 4, func(t *testing.T, seed uint64) {
		peers := []int{2, 8}[seed/2] // among two, the credit of a second try covers the whole file
		c := Quiet(seed, job.Checksum, peers, 48*peers)
		c.WrongHash, c.Declaration.Beta, c.Declaration.Liars = true, 0.1, 0.1
		c.Faults = []Fault{
			{Kind: Kill, At: 30 * time.Second, For: 5 * time.Second, Peers: []int{0}, Disk: Empty},
			{Kind: Rot, At: 30 * time.Second, Peers: first(peers)[1:], Amount: 200 * peers},
		}
		run(t, c)
	})
}

// A peer is killed between a repair and its sync, and loses power once it is back.
func TestARepairLeftUnsyncedByAKillIsSyncedOnRestart(t *testing.T) {
	seeds(t, 3, func(t *testing.T, n uint64) {
		seed := []uint64{69, 72, 81}[n%3]
		c := Quiet(seed, rules[seed%4], 4, 160)
		at := 21200*time.Millisecond + time.Duration(seed)*2*time.Millisecond
		c.LinkRate, c.Faults = 3000, []Fault{
			{Kind: Rot, At: 20 * time.Second, Peers: first(1), Amount: 60},
			{Kind: Kill, At: 21 * time.Second, For: 100 * time.Millisecond, Peers: first(1)},
			{Kind: Kill, At: at, For: 10 * time.Millisecond, Peers: first(1)},
			{Kind: PowerLoss, At: at + 30*time.Millisecond, For: time.Second, Peers: first(1)},
		}
		run(t, c)
	})
}

// Peer 0 starts a minute after the others have found the hash wrong.
func TestPeersThatBlameTheHashStayForOneThatIsLate(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[seed], 16, 512)
		c.Files[0].Checksum, c.WrongHash, c.Leave = c.Rule != job.Seal, true, true
		c.Faults = []Fault{{Kind: Kill, For: 2 * time.Minute, Peers: []int{0}}}
		run(t, c)
	})
}

func TestAWrongHashIsFoundAgainWhenTheOthersHaveLeft(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, rules[(seed+1)%3], 16, 512)
		c.Files[0].Checksum, c.WrongHash, c.Leave = c.Rule != job.Seal, true, true
		for peer := range 3 { // each comes back alone
			c.Faults = append(c.Faults, Fault{Kind: Kill, At: time.Duration(2+peer) * time.Minute, For: time.Second, Peers: []int{peer}})
		}
		run(t, c)
		c.FastPath = None // or credit that is left over would pay for the piece
		run(t, c)
		// A peer whose gate is open for the piece finds it without any record, and those three may all be such peers.
		for peer := 3; peer < c.Peers; peer++ {
			c.Faults = append(c.Faults, Fault{Kind: Kill, At: time.Duration(2+peer) * time.Minute, For: time.Second, Peers: []int{peer}})
		}
		run(t, c)
	})
}

// Peer 0 ends last, and its farewell takes over ten seconds to be offered, asked for and sent to the other region.
func TestNobodyLeavesBeforeTheLastFarewellIsOut(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Crash, 5, 40)
		c.Regions, c.Far, c.Leave = 2, 3500*time.Millisecond, true
		c.Faults = []Fault{{Kind: Kill, For: time.Minute, Peers: []int{0}}}
		run(t, c)
	})
}

// Claims and the offers of them are several times the data here, and one link's window is seconds of a thin downlink.
func TestThinDownlinksAreNotDrownedByClaims(t *testing.T) {
	testsize.OnlyFull(t)
	seeds(t, 2, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Checksum, 64, 0)
		c.Files[0].Size, c.ChunkSize, c.Regions, c.LinkRate, c.VaultRate = 256*200, 200, 3, 5e6, 2
		c.Liars, c.Attacks, c.Brief, c.Limit = first(24), []string{adversary.Mixed}, true, 3*time.Minute
		c.Downlinks = map[int]float64{60: 4000, 61: 4000, 62: 4000, 63: 4000}
		run(t, c)
	})
}
