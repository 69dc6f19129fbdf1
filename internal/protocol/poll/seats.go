package poll

import (
	"fmt"

	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// With no roster, a circle goes round the holders of the seats, at a follower's pace. A node that has a seat
// also reads, what the halving rule picks for it.

// See takes the holders of the seats. self is this process's ID among them.
func (p *Poller) See(holders []wire.Holder, self int64) {
	p.holders, p.ownSeat = make([]string, p.state.Job.Peers), -1
	for _, h := range holders {
		if h.ID != self {
			p.holders[h.Seat] = h.Node.Address
		} else {
			p.ownSeat = h.Seat
			p.absent.Remove(h.Seat)
		}
	}
}

// visitMember begins a visit to a member of the roster, or to whoever holds that seat.
func (p *Poller) visitMember(peer int) {
	var v *visit
	switch {
	case !p.state.Job.Seats:
		v = p.begin(peer, "")
	case p.holders != nil && p.holders[peer] != "":
		v = p.begin(step.Follower, p.holders[peer])
	default:
		p.noteSeat(peer, gone)
		p.absent.Put(peer, peer != p.ownSeat)
		return
	}
	v.member, v.seat = true, peer
}

func (p *Poller) seatReason() string {
	j, members := p.state.Job, p.reached
	if !p.deserted() || p.budget.HasOverdraft() {
		return "its neighbours bring nothing, so this node asks each member in turn, and the members read what nobody has"
	}
	return fmt.Sprintf("--members %d needs %d nodes, and this one can reach only %d, itself included. The others have yet to start, seem to be gone, "+
		"or cannot be found through --join. To go on without them, restart it with --overdraft %d, which lets it read the rest itself",
		j.Peers, j.Peers-j.Faulty, members, p.budget.Everything())
}
