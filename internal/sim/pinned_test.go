package sim

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// Each of these is a drawn night that once failed, as it was drawn then. What a seed draws changes with
// the code. The attack "capture-region" is gone, and "surround" stands in for it.

const ms = time.Millisecond

// runAlso plays a night on its own seed, and on others with which it takes the course that it once took.
func runAlso(t *testing.T, c Config, others ...uint64) {
	t.Helper()
	run(t, c)
	for _, c.Seed = range others {
		run(t, c)
	}
}

// In this night a power cut undoes the repair of a rotten piece before it is synced.
func TestALostRepairIsMadeAgain(t *testing.T) {
	runAlso(t, Config{
		Seed: 417589, Peers: 7, Regions: 1, Zones: 1, Rule: job.Quorum,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 6720}}, ChunkSize: 24, PieceChunks: 5,
		LinkRate: 4000, Far: 10 * ms, Jitter: 30 * ms, VaultRate: 200, DiskLag: 10 * ms,
		Faults: []Fault{
			{Kind: PowerLoss, For: 192 * ms, Peers: []int{1}},
			{Kind: PowerLoss, For: 1678 * ms, Peers: []int{2, 6}, Disk: Empty},
			{Kind: Rot, At: 2944 * ms, For: 296 * ms, Peers: []int{0, 1, 2, 3, 4, 5, 6}, Amount: 5},
			{Kind: PowerLoss, At: 3140 * ms, For: 960 * ms, Peers: []int{0, 6}},
			{Kind: Outage, At: 4789 * ms, For: 3841 * ms},
		},
		Liars: []int{2, 3}, Attacks: []string{"surround"}, Limit: 15 * time.Minute,
	}, 417668, 417694, 417807)
}

// Here false doubts use up the reads kept for doubts, and the rest of the fleet
// comes to the bad piece only if those who have failed go on reading their part.
func TestAWrongSealIsFoundDespiteFalseDoubts(t *testing.T) {
	run(t, Config{
		Seed: 551425, Peers: 17, Regions: 1, Zones: 1, Rule: job.Seal,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.49, Liars: 0.49, Risk: 1e-9},
		Files:       []File{{Size: 13580}}, ChunkSize: 100, WrongHash: true, Patience: 300 * ms,
		LinkRate: 4000, Near: 20 * ms, Far: 10 * ms, Jitter: 2 * ms, VaultRate: 40, VaultLag: 10 * ms,
		Faults: []Fault{
			{Kind: PowerLoss, At: 5756 * ms, For: 663 * ms, Peers: []int{1, 5, 6}, Disk: Truncated},
			{Kind: Starve, For: 3284 * ms, Peers: []int{0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 14, 15, 16}, Amount: 6},
			{Kind: Pause, At: 17419 * ms, For: 1088 * ms, Peers: []int{14}},
			{Kind: Pause, At: 535 * ms, For: 3482 * ms, Peers: []int{0}},
			{Kind: Rot, At: 902 * ms, For: 3532 * ms, Peers: []int{10}, Amount: 6},
		},
		Liars: []int{1, 5, 6, 10, 12, 14, 15, 16}, Attacks: []string{"surround", "accuse"}, Limit: 15 * time.Minute,
	})
}

// The peer cannot afford the read that would show it the seal to be wrong.
func TestAPeerAtItsCeilingSaysSoWhenTheSealIsDoubted(t *testing.T) {
	run(t, Config{
		Seed: 713928, Peers: 19, Regions: 3, Zones: 1, Rule: job.Seal,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 440}}, ChunkSize: 24, PieceChunks: 5, WrongHash: true, Patience: 2 * time.Second, MaxReads: map[int]int64{5: 5},
		LinkRate: 4000, Far: 10 * ms, Jitter: 30 * ms, VaultRate: 5, VaultLag: 10 * ms, DiskLag: 1 * ms,
		Faults: []Fault{
			{Kind: PowerLoss, For: Forever, Peers: []int{17}},
		},
		Liars: []int{0, 1, 6, 8, 9}, Attacks: []string{"tease"}, Limit: 15 * time.Minute,
	})
	run(t, Config{
		Seed: 715821, Peers: 16, Regions: 1, Zones: 2, Rule: job.Seal,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.25, Liars: 0.25, Risk: 1e-9},
		Files:       []File{{Size: 135}}, ChunkSize: 100, WrongHash: true, Patience: 2 * time.Second, MaxReads: map[int]int64{5: 1},
		LinkRate: 4000, Near: 1 * ms, Far: 100 * ms, Jitter: 2 * ms, VaultRate: 5, VaultLag: 300 * ms, DiskLag: 100 * ms,
		Faults: []Fault{
			{Kind: Partition, At: 2869 * ms, For: Forever, Peers: []int{9}},
		},
		Liars: []int{13, 15}, Attacks: []string{"surround"}, Limit: 15 * time.Minute,
	})
}

// Only liars are left on the peer's rings, and connecting to anyone else takes most of a lease.
func TestASlowCallLastsLongEnoughToBeOfUse(t *testing.T) {
	run(t, Config{
		Seed: 1215929, Peers: 9, Regions: 1, Zones: 2, Rule: job.Seal,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.49, Liars: 0.245, Risk: 1e-9},
		Files:       []File{{Size: 238}, {Checksum: true}, {Size: 15, Checksum: true}, {Size: 73}, {Checksum: true}, {Size: 96}}, ChunkSize: 24, Patience: 8 * time.Second, Leave: true,
		LinkRate: 4000, Near: 1374 * ms, Far: 2962 * ms, Jitter: 2 * ms, VaultRate: 5, VaultLag: 10 * ms,
		Faults: []Fault{
			{Kind: Kill, At: 2509 * ms, For: Forever, Peers: []int{7}},
			{Kind: Kill, At: 7559 * ms, For: Forever, Peers: []int{5}},
			{Kind: Kill, For: 106961 * ms, Peers: []int{3, 5, 8}},
		},
		Liars: []int{1, 4}, Attacks: []string{"withhold"}, Limit: 15 * time.Minute,
	})
}

// Each of three peers is alone in its region, and the one that has the last pieces looks dead for part of every second.
func TestAStalledPeerKeepsItsLinkToASuspect(t *testing.T) {
	run(t, Config{
		Seed: 60014762, Peers: 3, Regions: 3, Zones: 1, Rule: job.Seal,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 5}, {}, {Checksum: true}, {Size: 122}}, ChunkSize: 24, PieceChunks: 1, Patience: 300 * ms, Leave: true,
		LinkRate: 4000, Near: 1 * ms, Far: 100 * ms, VaultRate: 10, DiskLag: 100 * ms,
		Faults: []Fault{
			{Kind: Kill, At: 3273 * ms, For: 115287 * ms, Peers: []int{2}},
			{Kind: Partition, For: 732 * ms, Peers: []int{0}},
			{Kind: Partition, At: 203 * ms, For: 251 * ms, Peers: []int{0}},
		},
		Liars: []int{0}, Attacks: []string{"withhold", "collude"}, Limit: 15 * time.Minute,
	})
}

// A peer convicts two liars while they are its only neighbours. The others finish, still counting on those two's claims.
func TestAConvictionThatOnlyAStalledPeerKnowsIsPassedOn(t *testing.T) {
	run(t, Config{
		Seed: 60065464, Peers: 7, Regions: 3, Zones: 1, Rule: job.Checksum,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 3530, Checksum: true}}, ChunkSize: 64, Patience: 2 * time.Second,
		LinkRate: 4000, Near: 20 * ms, Far: 10 * ms, Jitter: 2 * ms, VaultRate: 5, VaultLag: 300 * ms,
		Faults: []Fault{
			{Kind: Mute, At: 2165 * ms, For: 817 * ms, Peers: []int{1}},
			{Kind: Starve, At: 1671 * ms, For: 2784 * ms, Peers: []int{6}, Amount: 4},
			{Kind: PowerLoss, At: 12295 * ms, For: 390 * ms, Peers: []int{6}, Disk: Rotten},
			{Kind: Kill, At: 2630 * ms, For: 789 * ms, Peers: []int{5}},
			{Kind: Lag, For: 4263 * ms, Peers: []int{0}, Amount: 5},
			{Kind: Rot, At: 5051 * ms, For: 3126 * ms, Peers: []int{5}, Amount: 3},
			{Kind: Pause, At: 3158 * ms, For: 3993 * ms, Peers: []int{2}},
			{Kind: Mute, At: 344 * ms, For: 454 * ms, Peers: []int{1, 6}},
		},
		Liars: []int{1, 6}, Attacks: []string{"single-victim", "sleeper"}, Limit: 15 * time.Minute,
	})
}

// A peer gives up a slow read for a neighbour's copy, and loses power before its slow disk has made that durable.
func TestAReadThatIsCalledOffIsNotPaidForAgain(t *testing.T) {
	run(t, Config{
		Seed: 200073429, Peers: 9, Regions: 1, Zones: 1, Rule: job.Crash,
		Declaration: job.Declaration{Beta: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 8934}}, ChunkSize: 100, PieceChunks: 5, Patience: 300 * ms, MaxReads: map[int]int64{5: 3},
		LinkRate: 4000, Far: 10 * ms, VaultRate: 5, DiskLag: 2 * time.Second,
		Faults: []Fault{
			{Kind: Pause, At: 850 * ms, For: Forever, Peers: []int{0}},
			{Kind: PowerLoss, For: Forever, Peers: []int{8}},
			{Kind: PowerLoss, At: 5952 * ms, For: 4625 * ms, Peers: []int{1, 3, 7}},
			{Kind: Partition, At: 1860 * ms, For: 129377 * ms, Peers: []int{2}},
			{Kind: Kill, At: 96 * ms, For: 115 * ms, Peers: []int{0, 1, 2, 3, 4, 5, 6, 8}, Disk: Rotten},
			{Kind: Starve, At: 1266 * ms, For: 1851 * ms, Peers: []int{3}, Amount: 2},
			{Kind: Pause, At: 2626 * ms, For: 2112 * ms, Peers: []int{7}},
			{Kind: PowerLoss, At: 14801 * ms, For: 751 * ms, Peers: []int{6, 8}, Disk: Old},
			{Kind: Mute, At: 13648 * ms, For: 4882 * ms, Peers: []int{0, 1, 2, 3, 5, 6, 7, 8}},
			{Kind: Starve, At: 272 * ms, For: 10048 * ms, Peers: []int{5}, Amount: 5},
		},
		Limit: 15 * time.Minute,
	})
}

// Each of five peers is alone in its region. Two of them suspect the other three just before the last farewell is signed.
func TestAPeerThatWaitsToLeaveKeepsItsLinkToASuspect(t *testing.T) {
	run(t, Config{
		Seed: 70078611, Peers: 5, Regions: 5, Zones: 1, Rule: job.Crash,
		Declaration: job.Declaration{Beta: 0.7, Risk: 1e-9},
		Files:       []File{{}, {Size: 2720}, {Size: 749}, {}, {}, {Size: 1628}}, ChunkSize: 64, PieceChunks: 1, Patience: 300 * ms, Leave: true,
		LinkRate: 5120, Near: 1 * ms, Far: 100 * ms, Jitter: 30 * ms, VaultRate: 16, VaultLag: 10 * ms, DiskLag: 1 * ms,
		Faults: []Fault{
			{Kind: Deaf, At: 6552 * ms, For: 4117 * ms, Peers: []int{0, 2, 4}},
			{Kind: Break, At: 2729 * ms, For: 1310 * ms, Peers: []int{1}},
			{Kind: Kill, At: 6864 * ms, For: 11098 * ms, Peers: []int{2, 3, 4}},
			{Kind: Partition, At: 5074 * ms, For: 2261 * ms, Peers: []int{1, 3}},
			{Kind: Lag, For: 4656 * ms, Peers: []int{3}, Amount: 6},
		},
		Limit: 15 * time.Minute,
	})
}

// Each of a peer's neighbours opened piece after piece for it, which filled its 2 kB/s.
func TestThinDownlinksAreNotDrownedByOpenings(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	run(t, Config{
		Seed: 236023, Peers: 41, Regions: 3, Zones: 2, Rule: job.Checksum,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.3, Liars: 0.3, Risk: 1e-9},
		Files:       []File{{Size: 1}, {Size: 1, Checksum: true}, {Size: 1}, {}, {Size: 32721, Checksum: true}}, ChunkSize: 100, PieceChunks: 1, Patience: 8 * time.Second,
		LinkRate: 4000, Near: 20 * ms, Far: 10 * ms, Jitter: 30 * ms, VaultRate: 40, DiskLag: 10 * ms,
		Uplinks: map[int]float64{
			0: 2000, 1: 16000, 2: 2000, 3: 16000, 4: 16000, 5: 16000, 6: 2000, 7: 16000, 8: 16000, 9: 2000, 10: 2000, 11: 2000, 12: 16000, 13: 2000,
			14: 2000, 15: 2000, 16: 16000, 17: 2000, 18: 16000, 19: 16000, 20: 16000, 21: 2000, 22: 2000, 23: 2000, 24: 2000, 25: 16000, 26: 16000, 27: 16000,
			28: 2000, 29: 2000, 30: 16000, 31: 2000, 32: 2000, 33: 2000, 34: 2000, 35: 16000, 36: 16000, 37: 16000, 38: 2000, 39: 2000, 40: 16000,
		},
		Downlinks: map[int]float64{
			0: 4000, 1: 16000, 2: 2000, 4: 16000, 6: 16000, 7: 16000, 9: 2000, 10: 4000, 11: 4000, 12: 4000, 13: 4000, 15: 16000, 16: 4000, 18: 16000,
			20: 4000, 21: 2000, 22: 16000, 23: 2000, 24: 16000, 25: 4000, 27: 16000, 28: 2000, 29: 2000, 31: 2000, 32: 4000, 33: 2000, 34: 16000, 35: 4000,
			36: 16000, 38: 4000, 39: 16000, 40: 2000,
		},
		Faults: []Fault{
			{Kind: Kill, At: 2214 * ms, For: 9908 * ms, Peers: []int{1, 2, 5, 6, 8, 9, 12, 35, 39}},
			{Kind: Partition, At: 1807 * ms, For: 1854 * ms, Peers: []int{4, 8, 23, 25, 26, 32}},
			{Kind: Pause, At: 16569 * ms, For: 1759 * ms, Peers: []int{0, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40}},
			{Kind: Pause, For: 1078 * ms, Peers: []int{31}},
			{Kind: Outage, At: 909 * ms, For: 167629 * ms},
		},
		Liars: []int{4, 8, 12, 15, 18, 19, 20, 22, 23, 25, 36, 38}, Attacks: []string{"mixed"}, Limit: 15 * time.Minute,
	})
}

func TestRotThatIsPublishedAwaitsItsRepairAcrossAPowerCut(t *testing.T) {
	runAlso(t, Config{
		Seed: 226348, Peers: 11, Regions: 2, Zones: 1, Rule: job.Seal,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 1}, {Size: 2626}}, ChunkSize: 24, PieceChunks: 5, MaxReads: map[int]int64{6: 38, 9: 24},
		LinkRate: 4000, Near: 1 * ms, Far: 10 * ms, Jitter: 2 * ms, VaultRate: 50, VaultLag: 10 * ms, DiskLag: 100 * ms,
		Uplinks:   map[int]float64{9: 16000},
		Downlinks: map[int]float64{0: 16000, 5: 16000},
		Faults: []Fault{
			{Kind: Mute, At: 4727 * ms, For: Forever, Peers: []int{7}},
			{Kind: Pause, At: 2775 * ms, For: Forever, Peers: []int{1}},
			{Kind: Lag, At: 5331 * ms, For: 3981 * ms, Peers: []int{0, 4}, Amount: 6},
			{Kind: Partition, At: 2410 * ms, For: 16554 * ms, Peers: []int{1, 4, 8, 10}},
			{Kind: PowerLoss, At: 5167 * ms, For: 3278 * ms, Peers: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10}},
			{Kind: Rot, At: 2941 * ms, For: 424 * ms, Peers: []int{0, 5, 6}, Amount: 4},
			{Kind: Pause, At: 4403 * ms, For: 17138 * ms, Peers: []int{3, 8, 9}},
			{Kind: PowerLoss, At: 29 * ms, For: 4094 * ms, Peers: []int{10}},
			{Kind: Kill, At: 4809 * ms, For: 635 * ms, Peers: []int{2}, Disk: Rotten},
			{Kind: Partition, At: 835 * ms, For: 2328 * ms, Peers: []int{3, 9}},
		},
		Limit: 15 * time.Minute,
	}, 226590)
}

// Several published pieces rot. The repair of one copies the file with the others' rot, and the power goes during the next.
// It is the night of seed 741422. One seed in twenty takes that course, and which they are changes with the code.
func TestRotThatARepairCopiedAwaitsItsOwn(t *testing.T) {
	seeds(t, 150, func(t *testing.T, seed uint64) {
		run(t, Config{
			Seed: seed, Peers: 3, Regions: 3, Zones: 1, Rule: job.Crash, Declaration: job.Declaration{Beta: 0.7, Risk: 1e-9},
			Files: []File{{Size: 128, CRC: true}}, ChunkSize: 24, PieceChunks: 1, Flip: &Flip{Peer: 2, After: 1}, Patience: 8 * time.Second,
			LinkRate: 4000, Near: 20 * ms, Far: 10 * ms, VaultRate: 5, VaultLag: 10 * ms, DiskLag: 100 * ms,
			Faults: []Fault{
				{Kind: Kill, At: 4122 * ms, For: Forever, Peers: []int{0}},
				{Kind: PowerLoss, At: 14789 * ms, For: Forever, Peers: []int{1}},
				{Kind: Partition, At: 873 * ms, For: 687 * ms, Peers: []int{0}},
				{Kind: Pause, For: 17372 * ms, Peers: []int{0}},
				{Kind: Kill, At: 2973 * ms, For: 3678 * ms, Peers: []int{2}},
				{Kind: Kill, At: 3069 * ms, For: 3875 * ms, Peers: []int{2}, Disk: Empty},
				{Kind: Rot, At: 2387 * ms, For: 2296 * ms, Peers: []int{0}, Amount: 3},
				{Kind: Rot, At: 5450 * ms, For: 3119 * ms, Peers: []int{0, 1}, Amount: 4},
				{Kind: PowerLoss, At: 19840 * ms, For: 1482 * ms, Peers: []int{0, 1, 2}},
				{Kind: Partition, At: 4522 * ms, For: 2901 * ms, Peers: []int{2}},
			},
			Limit: 15 * time.Minute,
		})
	})
}

// What the same seeds draw now.
func TestSeedsThatOnceFailed(t *testing.T) {
	t.Parallel()
	nights := []Config{Draw(226348, 0)}
	for _, seed := range []uint64{417589, 551425, 713928, 715821, 1215929, 60014762, 60065464, 200073429, 70078611} {
		nights = append(nights, drawPassing(seed, 0))
	}
	if testsize.Full {
		nights = append(nights, Draw(236023, 0))
	}
	for _, c := range nights {
		t.Run(fmt.Sprint(c.Seed), func(t *testing.T) { run(t, c) })
	}
}
