package swarm

import (
	"cmp"
	"slices"
	"time"

	"mete/internal/place"
	"mete/internal/protocol/flow"
	"mete/internal/wire"
)

// The rings give every member the same number of neighbours, whatever their links carry. A fast member among slow ones
// could not fill its downlink from those, and a slow one needs a fast neighbour to take its reads further. So members
// introduce their fastest neighbours to each other, and each adds a few links to the best that it hears of.

const (
	// wantedSupply is how many times over the near neighbours' uplinks should cover a member's downlink. The rings give about eight,
	// which is what a member asks for once it trails its equals.
	wantedSupply = 5.0
	// wantedEquals is how many of them should be no slower than it. Slower ones soon have nothing that it lacks.
	wantedEquals = 4
	maxExtra     = 12
	// farCost is how many times faster a far carrier must be than a near one, since its pieces may have to cross back.
	farCost = 1.5
	// hearsayLasts is how long a speed that was heard of stands.
	hearsayLasts = 2 * time.Second
)

// introductions names a few of the fastest members to a neighbour, and one that is lame, unless all speeds here are alike.
func (s *Swarm) introductions(to *link) (named []wire.Speed) {
	if !s.speeds.uneven {
		return nil
	}
	nameable := func(l *link) bool { return !l.open && (!l.remote() || s.looksAbroad()) && l.peer != to.peer }
	best, least := 0.0, s.flow.Uplink()
	for _, l := range s.links {
		if nameable(l) && l.up > 0 {
			best, least = max(best, min(l.up, l.down)), min(least, l.up)
		}
	}
	for n := range s.links {
		l := s.links[(n+s.ticks)%len(s.links)]
		speed := min(l.up, l.down)
		if nameable(l) && slower(least, speed) && !slower(speed, best) && len(named) < wire.MaxFaster {
			named = append(named, wire.Speed{Peer: l.peer, Rate: int64(speed)})
		}
	}
	for n := range s.links {
		if l := s.links[(n+s.ticks)%len(s.links)]; !l.open && l.peer != to.peer && s.lame(l.peer) {
			return append(named[:min(len(named), wire.MaxFaster-1)], wire.Speed{Peer: l.peer, Rate: int64(s.contacts[l.peer].speed), Limited: true})
		}
	}
	return named
}

func (s *Swarm) hearIntroductions(from *link, named []wire.Speed) bool {
	if from.open {
		return true
	}
	s.hearOf(from.peer, min(from.up, from.down), from.limited())
	for _, n := range named {
		if !s.isMember(n.Peer) {
			return false
		} else if c := &s.contacts[n.Peer]; c.in == nil && c.out == nil && n.Peer != s.self {
			s.hearOf(n.Peer, float64(n.Rate), n.Limited)
		}
	}
	return true
}

// hearOf notes a member's speed. Only the last few that were heard of are candidates for a link.
func (s *Swarm) hearOf(peer int, speed float64, limited bool) {
	const most = 64
	c := &s.contacts[peer]
	if c.speed, c.limited, c.speedAt = speed, limited, s.now; c.in == nil && c.out == nil && !slices.Contains(s.heardOf, peer) {
		s.heardOf = append(s.heardOf[max(len(s.heardOf)-most+1, 0):], peer)
	}
}

// lame reports whether a member, which may be this one, is so much slower than the fastest that no zone should depend on it.
func (s *Swarm) lame(peer int) bool {
	const times = 3
	if peer == s.self {
		return (s.flow.Full() || s.flow.Narrow()) && times*s.flow.Uplink() < s.speeds.top
	}
	c := &s.contacts[peer]
	return c.limited && s.now-c.speedAt < 2*hearsayLasts && times*c.speed < s.speeds.top
}

// A circle sums up the neighbours that are near, or those that are far.
type circle struct {
	supply  float64 // how many times over their uplinks cover this member's downlink
	fastest float64
	equals  int // that are no slower than this member
}

func (c *circle) add(own, up, down float64) {
	if c.supply, c.fastest = c.supply+min(up/own, 1), max(c.fastest, min(up, down)); !slower(up, own) {
		c.equals++
	}
}

// circles takes a near neighbour that has not found its limit to be as fast as this member.
func (s *Swarm) circles(own float64) (near, far circle) {
	near.fastest = own
	for _, l := range s.links {
		up := cmp.Or(l.up, s.contacts[l.peer].speed, own)
		switch {
		case l.remote() && l.up > 0:
			far.add(own, l.up, l.down)
		case l.remote() || !l.dialed && s.contacts[l.peer].out != nil:
		case l.briefed && !l.limited():
			near.add(own, max(up, own), cmp.Or(l.down, max(up, own)))
		default:
			near.add(own, up, cmp.Or(l.down, up))
		}
	}
	return near, far
}

// tendExtras keeps the links that were made for speed for as long as they serve that end, and makes more if there is need.
func (s *Swarm) tendExtras() {
	own, extras := s.flow.Down.Best, 0
	if s.view.Complete() || own == 0 {
		return
	}
	// More links help a member that trails only if neither its downlink nor its processor is to blame.
	trails := s.trailsBy() > max(farBehind, s.leisure()).Seconds() && !s.flow.Full() && s.flow.QueueIn() < flow.Bloated/4 && !s.flow.Busy()
	for _, l := range s.links {
		if c := &s.contacts[l.peer]; l.dialed && s.now < c.extra {
			extras++
			if (s.speeds.uneven || trails) && !l.finished && !s.muted(l) || l.stream.Rate*usualLinks > own {
				c.extra = max(c.extra, s.now+lease/2)
			}
		}
	}
	near, far := s.circles(own)
	s.speeds.lonely = s.speeds.uneven && near.equals < wantedEquals && !slower(own, s.speeds.top) && s.looksAbroad()
	wanted, ending := 0.0, s.Furthest()*8 > s.view.Pieces()*7
	if trails {
		wanted = usualLinks
	} else if ending && s.advice.Unread()+s.backlog() == 0 || len(s.heardOf) == 0 && !s.speeds.uneven {
		return
	} else if !ending && slices.ContainsFunc(s.links, s.weak) {
		wanted = wantedSupply
	}
	s.heardOf = slices.DeleteFunc(s.heardOf, func(peer int) bool { return s.now-s.contacts[peer].speedAt > hearsayLasts })
	add := func(peer int, needed bool) bool {
		if needed = needed && peer >= 0 && extras+s.dials < maxExtra && s.dial(peer); needed {
			s.contacts[peer].extra = s.now + lease
		}
		return needed
	}
	if s.looksAbroad() {
		peer, speed := s.bestStranger(true)
		add(peer, s.speeds.lonely && !slower(speed, own) && near.equals+far.equals < wantedEquals || s.flow.Full() && slower(max(farCost*near.fastest, far.fastest), speed))
	}
	for range 2 {
		peer, speed := s.bestStranger(false)
		equal := speed > 0 && !slower(speed, own)
		if !add(peer, near.supply < wanted-0.5 || wanted > 0 && equal && near.equals < wantedEquals || s.flow.Full() && slower(near.fastest, speed)) {
			return
		}
		near.add(own, cmp.Or(speed, own), speed)
	}
}

// looksAbroad reports whether this member's site is so small that it may have too few fast members to supply each other.
func (s *Swarm) looksAbroad() bool { return !s.OneSite() && !s.regional && len(s.site) <= 2*maxInbound }

// roams reports whether a far neighbour is asked for all that no near one offers, and not only for its exports.
// Only the few fastest members of a site do that, so at worst each of them brings in a copy.
func (s *Swarm) roams(l *link) bool { return s.speeds.lonely && l.remote() && !l.open && l.briefed }

// bestStranger returns a member of this site, or of another, with which there is no link, or -1. It is one of the fastest that were heard of, and as near as may be.
func (s *Swarm) bestStranger(far bool) (best int, speed float64) {
	best = -1
	eligible := func(peer int) bool {
		c := &s.contacts[peer]
		return c.in == nil && c.out == nil && !c.dialing && s.now >= c.shunned && s.now >= c.extra &&
			(s.distanceTo(peer) > place.SameSite) == far && !s.unwelcome(peer) && !s.avoids(peer) && !s.advice.Suspect(peer) && s.promising(peer)
	}
	for _, peer := range s.shuffled(s.heardOf) {
		rate := s.contacts[peer].speed
		if eligible(peer) && (best < 0 || slower(speed, rate) || !slower(rate, speed) && s.distanceTo(peer) < s.distanceTo(best)) {
			best, speed = peer, rate
		}
	}
	for tries := 0; !far && best < 0 && tries < 4*maxExtra; tries++ {
		if peer := s.site[s.rand.IntN(len(s.site))]; eligible(peer) && s.distanceTo(peer) == place.SameRack {
			best = peer
		}
	}
	return best, speed
}

// preferFaster moves a member to the front of an export ring, if it was heard to be over twice as fast as the importer.
// Bursts can make an equal look nearly as fast as that.
func (s *Swarm) preferFaster(r ring, l *link) {
	best, speed, equals := -1, min(l.up, l.down), 0
	// The larger the fleet, the less each member imports. A move would then gain nothing, and hundreds could follow one false reading.
	if speed*float64(len(s.site)) >= 20*s.speeds.top {
		return
	}
	for at, peer := range r.peers {
		c := &s.contacts[peer]
		if s.now-c.speedAt > hearsayLasts || c.speed <= 2*min(l.up, l.down) || s.now < c.shunned || s.unwelcome(peer) || s.advice.Suspect(peer) {
			continue
		}
		if slower(speed, c.speed) {
			speed, equals = c.speed, 0
		}
		if !slower(c.speed, speed) {
			if equals++; s.rand.IntN(equals) == 0 {
				best = at
			}
		}
	}
	if best >= 0 {
		peer := r.peers[best]
		copy(r.peers[1:best+1], r.peers[:best])
		r.peers[0] = peer
	}
}

// trailsBy is how many seconds two near neighbours are both ahead. One alone could be a liar, or lucky.
func (s *Swarm) trailsBy() float64 {
	leads := s.leads()
	if len(leads) < 2 {
		return 0
	}
	return max(leads[len(leads)-2], 0)
}

// lags reports whether a member of this site is seconds behind this peer. Its uplink is then likely to be slow too.
func (s *Swarm) lags(l *link) bool {
	return !l.remote() && !l.open && -float64(l.stream.lead)*float64(s.job.Layout.PieceSize()) > farBehind.Seconds()*s.pulls.bestFed
}

// leads returns how many seconds each near neighbour of about this node's speed is ahead, in ascending order.
// Members are ahead of followers by nature, so each goes by its own kind.
func (s *Swarm) leads() (seconds []float64) {
	for _, l := range s.links {
		alike := !s.flow.Full() || !slower(s.flow.Down.Best, l.down)
		if l.briefed && alike && s.isMember(l.peer) != s.view.Follows() && !l.remote() && s.flow.In.Rate > 0 {
			seconds = append(seconds, float64(l.stream.lead)*float64(s.job.Layout.PieceSize())/s.flow.In.Rate)
		}
	}
	slices.Sort(seconds)
	return seconds
}
