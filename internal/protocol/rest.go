package protocol

// Resting reports whether the peer has finished and has nobody to talk to, so that ticks may be seconds apart until its next other event.
func (p *Peer) Resting() bool {
	fast, ok := p.fast.(*fastPath)
	return ok && p.state.Finished() && (fast.idle() || fast.swarm.Resting())
}
