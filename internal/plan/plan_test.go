package plan

import (
	"fmt"
	"math"
	"regexp"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/knownbug"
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

func TestANightOfCenturiesTakesNoNegativeTime(t *testing.T) {
	p, err := Make(Question{Files: []dataset.File{{Size: 40e9}}, Peers: 3, ChunkSize: 10_000, LinkRate: 1})
	if err != nil {
		t.Fatal(err)
	}
	if negative := regexp.MustCompile(`-\d+h`).FindString(p.String()); negative != "" {
		t.Errorf("a night takes %s", negative)
	}
}

// The forecast stands in for a night of 800 peers. Package sim plays one of 64.
func TestWithAChecksumANightWithLiarsCostsAFewSharesAndALogarithm(t *testing.T) {
	p, err := Make(Question{Files: []dataset.File{{Size: 40e9}}, Peers: 800, ChunkSize: 10_000, LinkRate: 1,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.375, Liars: 0.375, Risk: 1e-9}})
	if err != nil {
		t.Fatal(err)
	}
	var broken error
	for _, f := range p.Rules {
		if f.Rule == job.Checksum && float64(f.Bad.Peer) > 5*p.Share+4*math.Log2(float64(p.Chunks)) {
			broken = fmt.Errorf("the worst peer reads %.1f shares, where the aim allows about 5", float64(f.Bad.Peer)/p.Share)
		}
	}
	knownbug.Expect(t, "checksum-liars-cost-many-shares", broken)
}
