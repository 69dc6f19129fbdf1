package plan

import (
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/budget"
)

func TestTheCeilingIsTheBudgetsAndNoNightPassesIt(t *testing.T) {
	for _, peers := range []int{1, 3, 20, 200, 800} {
		for _, beta := range []float64{0, 0.1, 0.375} {
			q := Question{Files: []dataset.File{{Size: 1 << 30}}, Peers: peers, ChunkSize: 4096, LinkRate: 1,
				Declaration: job.Declaration{Beta: beta, Risk: 1e-9}}
			p, err := Make(q)
			if err != nil {
				t.Fatal(err)
			}
			for _, f := range p.Rules {
				j, _ := q.job(f.Rule)
				trailer := f.Ceiling.Peer - budget.Ceiling(j) // which is read before the job begins
				if trailer < 0 || trailer > 0 && f.Rule != job.Seal || trailer > 4 || max(f.Quiet.Peer, f.Bad.Peer) > f.Ceiling.Peer {
					t.Errorf("%d peers, beta %v: %+v, where the budget's ceiling is %d", peers, beta, f, budget.Ceiling(j))
				}
			}
		}
	}
}
