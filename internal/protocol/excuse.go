package protocol

import "mete/internal/protocol/leave"

// These carry a member's waits over to the job of a new roster. A node that has no roster has none to carry.

// Unfinished returns the partners that are not known to have finished.
func (p *Peer) Unfinished() []int {
	if l, ok := p.leaver.(*leave.Leaver); ok {
		return l.Unfinished()
	}
	return nil
}

// Excuse names the members that may have finished under an earlier roster, and left.
func (p *Peer) Excuse(members []int) {
	if l, ok := p.leaver.(*leave.Leaver); ok {
		l.Excuse(members)
	}
}
