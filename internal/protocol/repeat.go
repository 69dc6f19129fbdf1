package protocol

// Repeat pays for asking the vault again for some chunks whose request is far slower than usual. It reports false if the budget forbids that.
func (p *Peer) Repeat(chunks int64) bool { return p.budget.Repeat(chunks) }
