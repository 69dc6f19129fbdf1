package ledger

import (
	"fmt"
	"math"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/testsize"
)

// forgeable reports whether the first peers of the roster can settle a forgery, if they are the job's liars.
func forgeable(j *job.Job) bool {
	l := New(j, j.ReaderOrders())
	for piece := range j.Layout.Pieces() {
		for liar := range j.Liars {
			l.Vouch(piece, liar, dataset.Hash{1})
		}
		if _, settled := l.Settled(piece); settled {
			return true
		}
	}
	return false
}

// The roster, the liars and the data stay the same. Only the night's seed changes.
func TestTeamsCanBeForgedOnNoMoreNightsThanTheRiskAllows(t *testing.T) {
	t.Parallel()
	const risk = 0.05
	for peers, nights := range testsize.Pick(map[int]int{24: 1000, 62: 300}, map[int]int{24: 4000, 62: 2000}) {
		forged := 0
		for night := range nights {
			j, err := job.Guarded(job.Spec{Peers: peers, ChunkSize: 16, PieceChunks: 1, Rule: job.Quorum,
				Seed: fmt.Sprintf("1800000000-%032x", night), SeedLife: time.Hour, Files: dataset.ListOf([]dataset.File{{Size: int64(4 * peers * 16), Version: "1"}}),
				Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: risk}})
			if err != nil || j.QuorumTable().Team() == 0 || !j.NeedsFreshSeed() {
				t.Fatalf("%d peers: want a job that has teams, and knows that it rests on its seed: %v", peers, err)
			}
			if forgeable(j) {
				forged++
			}
		}
		allowed := risk * float64(nights)
		t.Logf("%d peers: %d of %d nights can be forged, and the risk allows %.0f", peers, forged, nights, allowed)
		if float64(forged) > allowed+3*math.Sqrt(allowed) || float64(forged) < allowed/3 {
			t.Errorf("%d peers: the risk is not as declared", peers)
		}
	}
}
