package plan

import (
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/place"
)

func TestRegionalCopiesArePriced(t *testing.T) {
	t.Parallel()
	planFor := func(regional bool, d job.Declaration) *Plan {
		q := Question{Files: []dataset.File{{Size: 1e9}}, Peers: 36, ChunkSize: 10_000, LinkRate: 1e7, Prices: Tariffs["chunks"], Declaration: d, RegionalCopy: regional}
		for n := range q.Peers {
			q.Places = append(q.Places, place.Place{Region: []string{"large", "large", "large", "small"}[n%4]})
		}
		p, err := Make(q)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	crashes := job.Declaration{Beta: 0.3, Risk: 1e-9}
	one, two := planFor(false, crashes), planFor(true, crashes)
	shared, regional := one.Chosen().Quiet, two.Chosen().Quiet
	if *one.Regional != regional || *two.Shared != shared || !strings.Contains(one.String(), "With --regional-copy") || !strings.Contains(two.String(), "Without --regional-copy") {
		t.Errorf("each plan should price the other:\n%v\n%v", one, two)
	}
	if regional.Fleet != 2*shared.Fleet || regional.Bill.BetweenRegions != 0 || shared.Bill.BetweenRegions == 0 || regional.Peer < one.Chunks/9 {
		t.Errorf("one copy costs %+v, and one for each region %+v", shared, regional)
	}
	if more := two.Chosen().Ceiling.Peer - one.Chosen().Ceiling.Peer; float64(more) < 1.25*3*one.Share-1 {
		t.Errorf("the ceiling rises by %d chunks, which is less than the small region's credit does", more)
	}
	if p := planFor(true, job.Declaration{Byzantine: true, Beta: 0.3, Liars: 0.3, Risk: 1e-9}); p.Shared != nil || p.Chosen().Quiet.Bill.BetweenRegions == 0 {
		t.Errorf("the flag does nothing under the quorum rule, but the plan is\n%v", p)
	}
}
