package swarm

import (
	"slices"
	"time"

	"mete/internal/protocol/flow"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A node's speed sets its deadline: the faster its downlink, the sooner it could be done, and the more a second of
// delay costs it. Each heartbeat says what its sender's links carry, and three rules follow from that:
//
//   - a node keeps links to others that can fill its downlink (peers.go);
//   - it serves faster neighbours before slower ones, until all are equally late (serve.go);
//   - it gets its reads out before the fastest node needs them (relay.go), or has others read them (delegate.go).
//
// Where all speeds are alike, none of the three does anything.

const (
	// briskBeat is the time between heartbeats while speeds differ. The limits on the links are steered by their delays.
	briskBeat = 200 * time.Millisecond
	// briskRate is the traffic, in bytes a second, beside which so many heartbeats cost little.
	briskRate = 100e3
	// spreadPart is the part of the fastest node's job that is left for the last reads to spread.
	spreadPart = 0.3
)

// speeds is what a node's neighbours have said of their links, summed up at each tick.
type speeds struct {
	top      float64     // the fastest downlink among this node and the neighbours that still fetch
	asking   float64     // the fastest among the neighbours that are asking for pieces
	latest   float64     // and the greatest lateness among them
	lonely   bool        // it is among the fastest, and its small site has few equals; see roams
	uneven   bool        // some neighbour that still fetches is faster or slower, or this node's uplink is narrow
	feeding  bool        // it is a member at work, and followers are asking it for pieces
	noted    step.Speeds // for the next job
	notedAt  time.Duration
	arrivals int64 // chunks from the vault, as of the last tick
}

// A speedEnd is what one neighbour has said; see wire.Heartbeat. Rates are in bytes a second, and 0 if unknown.
type speedEnd struct {
	down, up   float64
	late       float64 // see lateness
	queue      time.Duration
	due        time.Duration
	full       bool
	sent, came int64 // bytes of pieces, each way
	got        int64 // those of sent that it has said it has, at gotAt by its own clock
	gotAt      time.Duration
	takes      float64       // bytes a second since the time before
	beatAt     time.Duration // when its last heartbeat came
	told       float64       // this node's downlink, as that neighbour last heard it
}

// slower reports whether both rates are known, and the first is clearly the lower.
func slower(a, b float64) bool { return a > 0 && a*flow.Gap < b }

// Arrived takes the count of chunks that the vault has sent. Whole pieces come too seldom to measure a link by.
func (s *Swarm) Arrived(chunks int64) {
	bytes := int(max(chunks-s.speeds.arrivals, 0)) * s.job.ChunkSize
	s.speeds.arrivals = chunks
	s.flow.Down.Passed(bytes)
	s.reading.arrived += bytes
}

// measureSpeeds is called at each tick.
func (s *Swarm) measureSpeeds(elapsed time.Duration) {
	v, own := &s.speeds, s.flow.Down.Best
	v.top, v.asking, v.latest, v.uneven = 0, 0, 0, s.flow.Narrow() && !s.view.Complete()
	if !s.view.Complete() {
		v.top = own
	}
	for _, l := range s.links {
		if !l.finished {
			v.top, v.uneven = max(v.top, l.down), v.uneven || s.weak(l) && !s.view.Complete() || s.flow.Full() && slower(own, l.down)
		}
		if s.now-l.beatAt < 5*beatEvery/2 {
			s.flow.Up.Passed(int(l.takes * elapsed.Seconds()))
		}
		if s.asks(l) {
			v.asking, v.latest = max(v.asking, l.down), max(v.latest, l.late)
		}
	}
	ranked := slices.ContainsFunc(s.links, func(l *link) bool { return s.asks(l) && s.outranked(l) })
	v.uneven = v.uneven || ranked
	v.feeding = slices.ContainsFunc(s.links, func(l *link) bool { return l.dependent && s.asks(l) }) && !s.view.Complete()
	slow, behind := s.flow.Full() && slower(own, v.top), s.flow.Full() && s.reading.wantsRoom(own)
	// An equal that has room on its downlink, and yet falls behind, may be held back by this node's queue.
	slow = slow || v.uneven && s.flow.Full() && slices.ContainsFunc(s.links, func(l *link) bool {
		return !l.remote() && !l.full && s.asks(l) && 2*l.down > own && -l.stream.lead > s.view.Pieces()/32
	})
	s.flow.Steer(elapsed, s.paths(), flow.Need{Leisure: s.leisure(), Top: v.top, Uneven: v.uneven, Fetching: !s.view.Complete(), Ranked: ranked || v.feeding, Awaited: slow || behind, Reading: behind})
	if pace := s.flow.Pace(); pace != s.uplink.pace {
		s.uplink.pace = pace
		s.out.Emit(pace)
	}
	s.noteSpeeds()
}

// noteSpeeds leaves the limits of this node's links for the next job, if they are news. It does so only in the middle of a job,
// when they are best known, and when writing them down holds up nothing.
func (s *Swarm) noteSpeeds() {
	const every, leastBytes = 2 * time.Second, 4 << 20
	v, p, found := &s.speeds, s.view.Progress(), s.flow.Limits()
	differs := func(a, b float64) bool { return a > 1.2*b || b > 1.2*a }
	due := s.now > max(2*v.notedAt, every) && p.FromPeers > leastBytes && 4*p.Held < 3*s.view.Pieces()
	if due && found.Down > 0 && (differs(found.Down, v.noted.Down) || differs(found.Up, v.noted.Up)) {
		v.noted, v.notedAt = found, s.now
		s.out.Emit(found)
	}
}

// asks reports whether a neighbour has lately wanted pieces of this node.
func (s *Swarm) asks(l *link) bool {
	return !l.finished && l.stream.served > 0 && (s.now-l.stream.served < settleIn || l.takes > 0)
}

// lateness is the part of this node's floor for which its downlink has stood idle. No later speed can make that up.
func (s *Swarm) lateness() float64 {
	p := s.view.Progress()
	came := float64(p.FromPeers + p.FromVault)
	return min(max(s.now.Seconds()*s.flow.Down.Best-came, 0)/max(came+float64(s.job.Layout.Bytes()-p.HeldBytes), 1), 10)
}

// outranked reports whether a neighbour is to wait for faster ones. It waits only until it is about as late as the latest.
func (s *Swarm) outranked(l *link) bool {
	const margin = 0.02
	return l.full && slower(l.down, s.speeds.asking) && l.late+margin < s.speeds.latest
}

// weak reports whether a neighbour can give this node only a small part of what it could take.
func (s *Swarm) weak(l *link) bool { return l.limited() && slower(l.up, s.flow.Down.Best) }

// limited reports whether a neighbour has found the limit of its links. If not, it may be faster than it says.
func (l *link) limited() bool { return l.full || l.up < l.down }

// horizon is the time within which every piece should have left its reader, if the fastest node is not to wait.
func (s *Swarm) horizon() time.Duration {
	const least = 250 * time.Millisecond
	left := 1 - float64(s.Furthest())/float64(s.view.Pieces())
	return max(seconds(max(left-spreadPart, left/2)*float64(s.job.Layout.Bytes()), s.speeds.top), least)
}

// leisure is how long to watch a sign of slowness before acting on it. The further off the deadline is, the less that wait costs.
func (s *Swarm) leisure() time.Duration { return s.horizon() / 16 }

// seconds is how long some bytes take at some rate, up to an hour.
func seconds(bytes, rate float64) time.Duration {
	return time.Duration(min(bytes/max(rate, 1), time.Hour.Seconds()) * float64(time.Second))
}

// tellSpeeds fills in a heartbeat.
func (s *Swarm) tellSpeeds(l *link, m *wire.Speeds) {
	if s.view.Complete() && !s.flow.Narrow() { // it has no deadline left, and reads for nobody
		return
	}
	l.told = s.flow.Down.Best
	m.Down, m.Up, m.Queue = int64(s.flow.Down.Best), int64(s.flow.Uplink()), int(min(s.flow.QueueIn(), time.Second).Microseconds())
	m.Got, m.Full, m.Due = l.came, s.flow.Full(), int(s.price().Milliseconds())
	if m.Late = int(1000 * s.lateness()); !l.open {
		m.Faster = s.introductions(l)
	}
}

// hearSpeeds reports false if no honest peer would have sent the heartbeat.
func (s *Swarm) hearSpeeds(l *link, m *wire.Speeds, clock time.Duration) bool {
	if got := min(max(m.Got, l.got), l.sent); clock-l.gotAt >= 3*briskBeat/4 {
		l.takes, l.got, l.gotAt = float64(got-l.got)/max(clock-l.gotAt, (s.now-l.beatAt)/2).Seconds(), got, clock
	}
	if l.beatAt = s.now; !s.heeds(l) {
		return true
	}
	l.down, l.up, l.late, l.full = float64(m.Down), float64(m.Up), float64(m.Late)/1000, m.Full
	l.queue, l.due = time.Duration(m.Queue)*time.Microsecond, time.Duration(m.Due)*time.Millisecond
	if c := &s.contacts[l.peer]; s.job.Declaration.Byzantine && (c.given == 0 || c.owed > 0 || s.muted(l)) {
		// A liar can claim any speed, so only a neighbour that has delivered, and kept its offers, is taken to be faster than this node.
		l.down, l.up = min(l.down, s.flow.Down.Best), min(l.up, s.flow.Down.Best)
	}
	return s.hearIntroductions(l, m.Faster)
}

// speedChanged reports whether a neighbour's idea of this node's speed is out of date.
func (s *Swarm) speedChanged(l *link) bool {
	own := s.flow.Down.Best
	return !s.view.Complete() && (own > 1.2*l.told || 1.2*own < l.told)
}
