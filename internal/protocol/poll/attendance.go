package poll

// Attended reports whether the last circle of visits reached the k-f members that a fleet needs.
func (p *Poller) Attended() bool { return p.reached > 0 && !p.deserted() }
