package leave

// AwaitsRefuser reports whether a partner would be waited for once it had refused for goneAfter.
func (l *Leaver) AwaitsRefuser(peer int, finishedOnce bool) bool {
	p := l.byPeer[peer]
	if p.reach, p.down = refusing, goneAfter; finishedOnce {
		p.proof = witnessed
	}
	return l.awaitsPartner(p)
}

// AwaitsAfterOneRefusal is like that for the first partner of a node with no roster.
func (l *Leaver) AwaitsAfterOneRefusal() bool {
	l.seated.fail(l.seated.partners[0], true)
	return len(l.seated.awaited()) > 0
}

// MissedOnceDown returns whom the other partners would be asked to stay for, if one that has finished had just gone down.
func (l *Leaver) MissedOnceDown(peer int) (named []int) {
	return l.missedWhen(peer, refusing)
}

// MissedWhileCalling is the same for a partner that this peer has only just begun to call.
func (l *Leaver) MissedWhileCalling(peer int) (named []int) { return l.missedWhen(peer, untried) }

func (l *Leaver) missedWhen(peer int, r reach) (named []int) {
	for _, p := range l.partners {
		p.reach = connected
	}
	down := l.byPeer[peer]
	down.reach, down.proof = r, witnessed
	for _, p := range l.partners {
		if p != down {
			named = append(named, l.missedFor(p)...)
		}
	}
	return named
}
