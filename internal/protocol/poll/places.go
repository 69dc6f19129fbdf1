package poll

// A host keeps a few places for followers, apart from the members' own. A follower gives way to a newcomer after a period.
// Liars can replace their visits before then, so where followers may lie a newcomer has two more ways in: by lot, and in place of an idle guest.

import (
	"slices"
	"time"

	"mete/internal/protocol/step"
)

const followerPlaces = 16

// A draw gives a place to one of the followers that find none within a period. All have the same chance, whenever they call.
// The one that leads has the place meanwhile. So lots cut short few visits, however many followers call.
type draw struct {
	began          time.Duration
	entries        int
	leader, winner step.LinkID // winner is the last draw's, and has yet to have its period
}

// seatFollower reports whether this host has a place for one more follower, and dismisses another if that should give way.
func (p *Poller) seatFollower(link step.LinkID) bool {
	var seated []*guest
	for _, g := range p.guests {
		if g.peer == step.Follower {
			seated = append(seated, g)
		}
	}
	if len(seated) < followerPlaces {
		return true
	}
	slices.SortStableFunc(seated, func(a, b *guest) int { return int(a.came - b.came) })
	loser := seated[0]
	if p.now-loser.came < period {
		loser = p.displacedBy(link, seated)
	}
	if loser != nil {
		p.dismiss(loser)
	}
	return loser != nil
}

// displacedBy returns which of some guests, oldest first, gives way to a newcomer before its time, or nil.
func (p *Poller) displacedBy(link step.LinkID, seated []*guest) *guest {
	if !p.state.Job.Declaration.Byzantine {
		return nil
	}
	d := &p.draw
	if p.now-d.began >= period {
		*d = draw{began: p.now, winner: d.leader}
	}
	leader := slices.IndexFunc(seated, func(g *guest) bool { return g.link == d.leader })
	others := slices.DeleteFunc(slices.Clone(seated), func(g *guest) bool { return g.link == d.leader || g.link == d.winner })
	if d.entries++; p.rand.IntN(d.entries) == 0 {
		if d.leader = link; leader >= 0 {
			return seated[leader]
		}
		return others[len(others)-1] // the latest has least to lose
	}
	if idle := slices.DeleteFunc(others, func(g *guest) bool { return g.busyUntil > 0 }); len(idle) > 0 {
		return idle[p.rand.IntN(len(idle))]
	}
	return nil
}
