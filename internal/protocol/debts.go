package protocol

import "mete/internal/protocol/leave"

// Debts are whom a peer stays for, as handed from one job of a version to the next.
type Debts = leave.Debts

// Debts returns those that the next job must begin with.
func (p *Peer) Debts() Debts {
	if l, ok := p.leaver.(*leave.Leaver); ok {
		return l.Debts()
	}
	return Debts{}
}

// Owe takes over the debts of the last job. It comes before the first Step.
func (p *Peer) Owe(d Debts) {
	if d.Complete {
		p.budget.HadFinished()
	}
	if l, ok := p.leaver.(*leave.Leaver); ok {
		l.Owe(d)
	}
}
