package poll

// Attended reports whether the last circle of visits reached the k-f members that a fleet needs.
func (p *Poller) Attended() bool { return p.reached > 0 && !p.deserted() }

// Deserted reports whether a circle has ended, and the last one did not. A roster's follower is not itself one of those members.
func (p *Poller) Deserted() bool {
	j := p.state.Job
	return p.deserted() || p.state.Follows() && !j.Seats && p.reached == j.Peers-j.Faulty
}
