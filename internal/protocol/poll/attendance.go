package poll

// Attended reports whether the last circle of visits reached the k-f members that a fleet needs.
func (p *Poller) Attended() bool { return p.reached > 0 && !p.deserted() }

// Deserted reports whether a circle has ended, and the last one did not.
func (p *Poller) Deserted() bool { return p.deserted() }
