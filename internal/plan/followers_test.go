package plan

import (
	"fmt"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/place"
)

func TestFollowersArePriced(t *testing.T) {
	t.Parallel()
	planFor := func(followers int, change func(*Question)) *Plan {
		q := Question{Files: []dataset.File{{Size: 1e9}}, Heads: 1, Peers: 72, Followers: followers, ChunkSize: 10_000, LinkRate: 1e7, Prices: Prices{Chunks: 0.4},
			Declaration: job.Declaration{Beta: 0.3, Risk: 1e-9}}
		for n := range q.Peers {
			q.Places = append(q.Places, place.Parse(fmt.Sprintf("%d/%d", n%3, n/3%3)))
		}
		change(&q)
		p, err := Make(q)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	alone, p := planFor(0, func(*Question) {}), planFor(728, func(*Question) {})
	quiet := p.Chosen().Quiet
	if was := alone.Chosen().Quiet; quiet.Fleet != was.Fleet || quiet.Peer != was.Peer || quiet.Bill.Asks*72 != was.Bill.Asks*800 {
		t.Errorf("followers should list the vault and read nothing, but the night goes from %+v to %+v", was, quiet)
	}
	if shares := float64(quiet.Peer) / p.FleetShare; shares < 0.7*800/72 || shares > 0.8*800/72 {
		t.Errorf("a member reads %.1f shares of the whole fleet", shares)
	}
	if copies := float64(quiet.Bill.BetweenZones+quiet.Bill.BetweenRegions) / 1e9; copies < 8 || copies > 9 {
		t.Errorf("%.1f copies cross between nine zones", copies)
	}
	if p.Download.Chunks != 800*p.Chunks || !strings.Contains(p.String(), "far outnumber") || strings.Contains(alone.String(), "follow") {
		t.Errorf("a direct download reads %d chunks, and the plans are\n%v\n%v", p.Download.Chunks, p, alone)
	}
	if direct := planFor(728, func(q *Question) { q.Rule = job.Direct }); direct.Chosen().Quiet.Fleet != 800*p.Chunks {
		t.Errorf("under the direct rule the fleet reads %d chunks", direct.Chosen().Quiet.Fleet)
	}
	liars := func(q *Question) { q.Declaration.Byzantine, q.Declaration.Liars = true, 0.3 }
	offered := planFor(728, liars)
	taken := planFor(791, func(q *Question) { liars(q); q.Peers, q.Places, q.Declaration.Liars = 9, q.Places[:9], 0 })
	if offered.Trusting == nil || offered.Trusting.Cost != taken.Chosen().Quiet.Bill.Cost.Total || !strings.Contains(offered.String(), "only 9 trusted machines") {
		t.Errorf("trusted members are not offered at their price of %v:\n%v", taken.Chosen().Quiet.Bill.Cost.Total, offered)
	}
	if taken.Trusting != nil || p.Trusting != nil || strings.Contains(taken.String(), "far outnumber") || taken.Chosen().Quiet.Fleet != p.Chunks {
		t.Errorf("a fleet with trusted members is advised to change, or reads more than one copy:\n%v", taken)
	}
	if slow := planFor(100, func(q *Question) { q.VaultRate = 5 }); len(slow.Warnings) != 1 || !strings.Contains(slow.String(), "too few to fill a link; that takes about 2") {
		t.Errorf("where 200 readers would fill a link, the plan is\n%v", slow)
	}
}
