package explore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mete/internal/job"
	. "mete/internal/protocol/coretest"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A visitor is the subject of step 4: a stalled peer, its poller included, and the network around it.
// Each honest host has read the pieces on which it stands ahead of the visitor, and does nothing more
// until the visitor holds every piece. Then the hosts catch up, as they would by visits of their own, and can confirm its reads.
type visitor struct {
	*peer
	hosts   []*Peer // by member; nil for a liar
	later   []*Peer // the same hosts, once they have caught up
	lines   []line  // by member
	periods int     // that have passed
}

// A line is the network between the visitor and one member.
type line struct {
	dialing, up bool
	request     wire.Message // that a liar has yet to answer
	replies     []step.Effect
}

func (v *visitor) key() key { return keyOf(v.Core, &v.Machine, &v.lines, &v.periods) }

func (n *night) hostsOf(self int, caughtUp bool) []*Peer {
	hosts := make([]*Peer, n.peers)
	for member := range hosts {
		if member == self || n.liars() > 0 && slices.Contains(n.faultySet, member) {
			continue
		}
		host := n.NewPeer(member).Start()
		for i, readers := range n.orders {
			if c := n.Copy(i, True); caughtUp || slices.Index(readers, member) < slices.Index(readers, self) {
				host.Do(func() { host.State.Read(step.PieceRead{Piece: i, Root: c.Root(), Data: c.Data()}) })
			}
		}
		hosts[member] = host
	}
	return hosts
}

// dispatch puts on the network what the visitor has asked of it. A host never changes, so it may as well answer at once.
func (v *visitor) dispatch() bool {
	for _, effect := range v.Drain() {
		switch e := effect.(type) {
		case step.Visit:
			if v.lines[e.Peer].up { // a dial that it has given up on may still be under way
				v.blame("it visits peer %d twice at once", e.Peer)
			}
			v.lines[e.Peer].dialing = true
		case step.Hangup:
			v.lines[e.Link-1] = line{}
		case step.Send:
			if l, host := &v.lines[e.Link-1], v.hosts[e.Link-1]; host == nil {
				l.request = e.Message
			} else {
				host.Step(step.LinkUp{Link: e.Link, Peer: v.State.Self, Visit: true})
				host.Drain()
				host.Receive(v.Peer, e)
				l.replies = append(l.replies, host.Drain()...)
			}
		}
	}
	return true
}

func (v *visitor) connect(member int) bool {
	if !v.lines[member].dialing {
		return false
	}
	v.lines[member] = line{up: true}
	v.Step(step.LinkUp{Link: step.LinkID(member + 1), Peer: member, Dialed: true, Visit: true})
	return v.dispatch()
}

// cut fails a dial, or breaks a link.
func (v *visitor) cut(member int) bool {
	l := v.lines[member]
	switch v.lines[member] = (line{}); {
	case l.dialing:
		v.Step(step.DialFailed{Peer: member, Visit: true})
	case l.up:
		v.Step(step.LinkDown{Link: step.LinkID(member + 1)})
	default:
		return false
	}
	return v.dispatch()
}

func (v *visitor) deliver(member int) bool {
	l := &v.lines[member]
	if len(l.replies) == 0 {
		return false
	}
	reply := l.replies[0]
	if _, hangup := reply.(step.Hangup); hangup {
		v.blame("honest peer %d hangs up on it", member)
	}
	l.replies = l.replies[1:]
	v.Receive(v.hosts[member], reply)
	return v.dispatch()
}

// lie has a liar vouch for forgeries of all that it is asked about, and serve them.
func (v *visitor) lie(member int) bool {
	var reply wire.Message
	switch m := v.lines[member].request.(type) {
	case *wire.Poll:
		a := &wire.Answer{Misfits: []int{0}}
		for i := range v.Disk {
			if m.Missing.Has(i) || m.Unsure.Has(i) {
				a.Holdings = append(a.Holdings, wire.Holding{Piece: i, Root: v.Root(i, Forged), Sure: true})
			}
		}
		reply, v.lines[member].request = a, nil
	case *wire.Want:
		c := v.Copy(m.Pieces[0], Forged)
		reply, v.lines[member].request = &wire.Piece{Index: c.Piece(), Check: wire.CheckOf(c.Root()), Data: c.Data()}, nil
		if len(m.Pieces) > 1 {
			v.lines[member].request = &wire.Want{Pieces: m.Pieces[1:]}
		}
	default:
		return false
	}
	v.Step(step.Receive(v.Job, step.LinkID(member+1), reply))
	return v.dispatch()
}

func (v *visitor) wait() bool {
	v.periods++
	v.Tick(10 * time.Second)
	return v.dispatch()
}

// finishes lets the night go on fairly, with the faulty gone.
func (v *visitor) finishes() bool {
	for range 30 {
		for busy := true; busy; {
			busy = v.finish(0) && v.dispatch()
			for member := range v.lines {
				busy = slices.Contains(v.night.faultySet, member) && v.cut(member) || v.connect(member) || v.deliver(member) || busy
			}
		}
		if v.State.Complete() {
			return true
		} else if v.State.LacksOnlyVotes() {
			v.hosts = v.later
		}
		v.wait()
	}
	return false
}

// searchVisits gives a peer the events of its visits in every order, over so many periods. It returns the number of states.
func (n *night) searchVisits(t *testing.T, self, periods int) int {
	hosts, later := n.hostsOf(self, false), n.hostsOf(self, true)
	s := search[*visitor]{t: t, name: fmt.Sprintf("peer %d, where %v are faulty and the orders are %v", self, n.faultySet, n.orders)}
	s.start = func() *visitor {
		v := &visitor{peer: n.newPeer(self), hosts: hosts, later: later, lines: make([]line, n.peers)}
		v.wait()
		return v
	}
	add := func(name string, do func(*visitor) bool) { s.moves = append(s.moves, move[*visitor]{name, do}) }
	add("a period passes", func(v *visitor) bool { return v.periods < periods && v.wait() })
	for at := range 2*len(n.orders) + 1 {
		add(fmt.Sprintf("task %d is answered", at), func(v *visitor) bool { return v.finish(at) && v.dispatch() })
	}
	for member := range n.peers {
		add(fmt.Sprintf("peer %d is reached", member), func(v *visitor) bool { return v.connect(member) })
		add(fmt.Sprintf("peer %d is cut off", member), func(v *visitor) bool { return v.cut(member) })
		add(fmt.Sprintf("peer %d is heard", member), func(v *visitor) bool { return v.deliver(member) || v.lie(member) })
	}
	s.run()
	for _, at := range s.paths {
		if v := s.replay(at); !v.finishes() || v.broken() != "" {
			t.Fatalf("it does not finish, though all goes well after this (%s): %s", v.broken(), s.tell(at))
		}
	}
	return len(s.paths)
}

func TestVisitsInEveryOrder(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		fleet
		periods int // the first has passed at the start, and reading begins with the third
	}{
		{fleet{job.Crash, 3, 1, 2, with(slow), 1}, 3},
		{fleet{job.Crash, 4, 1, 1, nil, 1}, 3},
		{fleet{job.Seal, 3, 1, 2, nil, 1}, 3},
		{fleet{job.Seal, 4, 1, 1, nil, 1}, 2},
		{fleet{job.Seal, 4, 1, 1, nil, 0}, 3},
		{fleet{job.Quorum, 3, 1, 2, nil, 1}, 3},
		{fleet{job.Quorum, 4, 1, 1, nil, 1}, 2},
		{fleet{job.Quorum, 4, 1, 1, nil, 0}, 3},
		{fleet{job.Checksum, 3, 1, 1, nil, 1}, 4},
		{fleet{job.Checksum, 4, 1, 1, nil, 1}, 2},
	} {
		t.Run(fmt.Sprintf("%v,%d-periods", c.fleet, c.periods), func(t *testing.T) {
			c.each(t, func(n *night) (states int) {
				for _, self := range n.honest {
					states += n.searchVisits(t, self, c.periods)
				}
				return states
			})
		})
	}
}
