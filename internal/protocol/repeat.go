package protocol

import "time"

// Repeat pays for asking the vault again for some chunks whose request has waited far longer than usual.
// It reports false if the wait holds nobody up yet, or if the budget forbids a repeat.
func (p *Peer) Repeat(chunks int64, waited time.Duration) bool {
	f, ok := p.fast.(*fastPath)
	return ok && f.swarm.WorthPayingTwice(waited) && p.budget.Repeat(chunks)
}
