package sim

import (
	"flag"
	"testing"
	"time"

	"mete/internal/job"
	"mete/internal/testsize"
)

// Off, since a smaller night of the same kind always runs. Give it after a change to the visits. See
// journal/bugs/long-links-delay-blame.md.
var longLinks = flag.Bool("long-links", false, "also play the night of seed 128180, which takes minutes")

// It takes a quorum for every piece to blame the checksum, with the faulty silent and six seconds to a round trip.
func TestAWrongChecksumIsBlamedOverLongLinks(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	c := Quiet(0, job.Checksum, 24, 192)
	c.WrongHash, c.Patience, c.Regions, c.Near, c.Far = true, 0, 2, 500*ms, 3*time.Second
	attack(&c, "silent", first(9))
	c.Limit = 25 * time.Minute
	run(t, c)
}

// The night that first showed it, as seed 128180 drew it.
func TestAWrongChecksumIsBlamedOverLongLinksInABadNight(t *testing.T) {
	if !*longLinks {
		t.Skip("it takes minutes; give -long-links")
	}
	t.Parallel()
	run(t, Config{
		Seed: 128180, Peers: 39, Regions: 2, Zones: 1, Rule: job.Checksum,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 79837, Checksum: true}}, ChunkSize: 64, PieceChunks: 2, WrongHash: true,
		LinkRate: 79872, Near: 489 * ms, Far: 3068 * ms, Jitter: 2 * ms, VaultRate: 32, VaultLag: 10 * ms,
		Faults: []Fault{
			{Kind: Deaf, At: 14350 * ms, For: 821 * ms, Peers: []int{0, 8, 10, 11, 12, 15, 17, 18, 19, 21, 29, 30, 32}},
			{Kind: Kill, At: 10130 * ms, For: 4063 * ms, Peers: []int{7, 37}, Disk: Old},
			{Kind: Pause, At: 2902 * ms, For: 253 * ms, Peers: []int{3}},
			{Kind: Kill, At: 1047 * ms, For: 648 * ms, Peers: []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 11, 12, 14, 15, 16, 17, 18, 19, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 37, 38}, Disk: Rotten},
			{Kind: Partition, For: 17917 * ms, Peers: []int{1, 6, 10, 11, 16, 23, 24, 25, 26, 27, 29, 36}},
			{Kind: Mute, At: 420 * ms, For: 22961 * ms, Every: 38268 * ms, Peers: []int{19, 27}},
		},
		Liars: []int{2, 12, 16, 22, 24, 26, 28, 29, 30, 31, 32, 36}, Attacks: []string{"silent", "drip-pages"}, Limit: 45 * time.Minute,
	})
}

// Seed 41100258 drew this night. Each pass of the fast path reads a little, and a visit needs a limit of 16 s.
func TestOwnReadsDoNotKeepVisitsTooShortForLongLinks(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	run(t, Config{
		Seed: 41100258, Peers: 35, Regions: 5, Zones: 1, Rule: job.Checksum,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9},
		Files:       []File{{Size: 17865, Checksum: true}}, ChunkSize: 64, WrongHash: true, Leave: true,
		LinkRate: 4000, Near: 1611 * ms, Far: 1803 * ms, Jitter: 2 * ms, VaultRate: 8, DiskLag: 2 * time.Second,
		Faults: []Fault{
			{Kind: Partition, At: 1590 * ms, For: 2132 * ms, Peers: []int{28}},
			{Kind: Starve, At: 1299 * ms, For: 4932 * ms, Peers: []int{26}, Amount: 1},
			{Kind: Starve, At: 10650 * ms, For: 13404 * ms, Peers: []int{0, 1, 2, 3, 4, 5, 8, 11, 13, 15, 16, 17, 18, 19, 21, 22, 25, 28, 32}, Amount: 5},
			{Kind: Kill, At: 5494 * ms, For: 2789 * ms, Peers: []int{0, 8, 11, 16, 19, 20, 30, 31}},
			{Kind: Mute, At: 11782 * ms, For: 661 * ms, Peers: []int{0, 1, 6, 8, 14, 16, 17, 21, 23, 26, 28, 30, 31, 34}},
		},
		Liars: []int{5, 8, 9, 13, 14, 16, 20, 23, 24, 27, 28, 31, 34}, Attacks: []string{"tease", "flip-bit"}, Limit: 15 * time.Minute,
	})
}

// Nine liars of 36 pester every peer and leave its visits unanswered, while slow disks take minutes to be read back.
func TestAWrongChecksumIsBlamedInTimeThoughLiarsPester(t *testing.T) {
	testsize.OnlyFull(t)
	t.Parallel()
	run(t, Draw(510012541, 0))
}
