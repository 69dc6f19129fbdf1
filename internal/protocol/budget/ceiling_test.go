package budget_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/budget"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/quorum"
	"mete/internal/sim"
)

// The seal's table reaches a peer a page at a time. After each page the others' pieces reach it too, but for those that
// it backs up most closely, as far as f slow readers can account for them. Its older copy turns out to be of no use.
func TestATableThatComesPageByPageKeepsTheCeiling(t *testing.T) {
	const peers, pieces, chunk = 200, 3200, 800
	c := sim.Quiet(1, job.Seal, peers, 0)
	c.ChunkSize, c.PieceChunks, c.Files[0].Size = chunk, 1, pieces*chunk
	c.Declaration = job.Declaration{Beta: 0.3, Risk: 1e-9}
	p := NewStage(c).NewPeer(0)
	p.Config.Reuse.Earlier = func(int, []dataset.Hash) bool { return false }
	p.Start()
	ahead := make([][]int, pieces) // the readers before this peer
	for i := range ahead {
		for _, peer := range p.State.Order.Readers(i) {
			if peer == 0 {
				break
			}
			ahead[i] = append(ahead[i], peer)
		}
	}
	for page, end := p.Job.Pages(); page < end; page++ {
		p.Offer(page, True)
		wanted := slices.DeleteFunc(slices.Collect(p.State.Wanted().All()), func(i int) bool { return i >= pieces })
		slices.SortStableFunc(wanted, func(a, b int) int { return len(ahead[a]) - len(ahead[b]) })
		var slow []int
		for _, i := range wanted {
			if more := slices.Compact(slices.Sorted(slices.Values(slices.Concat(slow, ahead[i])))); len(more) <= p.Job.Faulty {
				slow = more
			} else {
				p.Offer(i, True)
			}
		}
		for range 5 { // the backstop's periods; its visits get no answer in time
			p.Tick(10 * time.Second)
			p.Tick(step.TickEvery)
			p.Drain()
		}
		for _, i := range wanted {
			p.Offer(i, True)
		}
	}
	if ceiling := budget.Ceiling(p.Job); !p.State.Complete() || p.Budget.Spent() > ceiling {
		t.Errorf("complete: %t, after %d reads, where the ceiling is %d", p.State.Complete(), p.Budget.Spent(), ceiling)
	}
}

// The bound is the simulator's, stated again so that no change to its draws hides a job that passes it.
func TestFilesWithNoHashDoNotDeepenTheCreditOfThoseWithOne(t *testing.T) {
	for _, peers := range []int{5, 13, 40} {
		for _, liars := range []float64{0.08, 0.16, 0.25, 0.375} {
			for _, summed := range []int{7, 12, 60, 150, 500} {
				for _, bare := range []int{1, 6, 30} {
					c := sim.Quiet(1, job.Checksum, peers, 0)
					c.Declaration.Liars, c.PieceChunks = liars, 1
					c.Files = []sim.File{{Size: int64(summed * c.ChunkSize), Checksum: true}, {Size: int64(bare * c.ChunkSize)}}
					stage, err := c.Stage()
					if err != nil {
						t.Fatal(err)
					}
					j := stage.Job
					if j.Liars == 0 {
						continue
					}
					readers := 1 + int(math.Log(float64(summed))/math.Log(float64(j.Peers)/float64(j.Liars)))
					silent := quorum.QuorumGate(j.QuorumTable(), j.Peers, j.Faulty, bare+1).Silent().Mean
					bound := 1.25*float64(readers)*j.Share() + 1.25*silent*float64(bare)/float64(j.Peers) + 1
					if credit := budget.CreditOf(j).Alarmed; float64(credit) > bound {
						t.Errorf("%d peers, %d liars, %d pieces with a hash and %d without: a credit of %d, and a bound of %.1f", peers, j.Liars, summed, bare, credit, bound)
					}
				}
			}
		}
	}
}
