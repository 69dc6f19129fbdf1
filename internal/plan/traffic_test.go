package plan

import (
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/place"
)

func TestCopiesBetweenZonesGrowWithTheFleetOnlyAmongLiars(t *testing.T) {
	for _, c := range []struct {
		peers       int
		liars       float64
		least, most float64 // six would do, for three zones in each of three regions
	}{{216, 0, 6, 7}, {800, 0, 6, 7}, {180, 0, 12, 13}, {800, 0.25, 30, 36}} {
		q := Question{Files: []dataset.File{{Size: 1e9}}, Sealed: true, Peers: c.peers, ChunkSize: 10_000, LinkRate: 1,
			Declaration: job.Declaration{Byzantine: c.liars > 0, Beta: 0.25, Liars: c.liars, Risk: 1e-9}}
		for n := range c.peers {
			q.Places = append(q.Places, place.Parse(fmt.Sprintf("%d/%d/%d", n%3, n/3%3, n/9%2)))
		}
		p, err := Make(q)
		if err != nil {
			t.Fatal(err)
		}
		if copies := float64(p.Chosen().Quiet.Bill.BetweenZones) / 1e9; copies < c.least || copies > c.most {
			t.Errorf("%+v: %.1f copies between zones", c, copies)
		}
	}
}
