package leave

import "mete/internal/wire"

// A member that goes down while it waits for a straggler has not left, and may come back with an empty disk. Only the
// straggler can tell. It could itself fail or be convicted meanwhile, so it has a few other partners stay as long as it does.

// missedFor returns the members that this peer asks a partner to stay for. For each it asks as many as may lie, and at least one.
// The partner may leave on the message that carries this list. So a member whose first call has no outcome yet counts as
// missed, and is not counted on to stay. Only a partner that cannot reach that member either acts on the request.
func (l *Leaver) missedFor(p *partner) (members []int) {
	if !l.waits() || l.rerun { // partners may have left on an earlier run's word
		return nil
	}
	for _, missed := range l.partners {
		if !l.ring.arePartners(l.State.Self, missed.peer) || missed.reach == connected || missed.told || !l.finishedOnce(missed) || !l.ring.arePartners(missed.peer, p.peer) || !l.awaitsPartner(missed) {
			continue
		}
		if l.isCalling(missed) { // only this peer's call has broken, and it will hear the news on its own
			continue
		} else if missed.excused && missed.progress == unheard { // it may have excused this peer likewise, and left
			continue
		}
		c, ahead, down := l.circleOf(missed), 0, 1
		for _, other := range l.partners {
			switch {
			case !l.ring.arePartners(missed.peer, other.peer):
			case other.reach > connected && !other.told:
				down++
			case other.peer < p.peer && (other.reach == connected || other.told):
				ahead++
			}
		}
		if ahead < max(c.liars, 1) && !c.most(down) && len(members) < wire.MaxFarewells {
			members = append(members, missed.peer)
		}
	}
	return members
}

// stayFor has this peer treat some partners as if they had yet to hear it finish.
func (l *Leaver) stayFor(members []int) {
	for _, member := range members {
		if p := l.byPeer[member]; p != nil && p.reach > connected && l.waits() {
			p.releases, p.told, p.lastCall = false, false, false
		}
	}
}
