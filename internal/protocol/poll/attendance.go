package poll

// Attended reports whether the last circle of visits reached the k-f members that a fleet needs.
func (p *Poller) Attended() bool { return p.reached > 0 && !p.deserted() }

// Deserted reports whether a circle has ended, and the last one did not. A roster's follower is not itself one of those members.
func (p *Poller) Deserted() bool {
	j := p.state.Job
	return p.deserted() || p.state.Follows() && !j.Seats && p.reached == j.Peers-j.Faulty
}

// Split reports whether the last circle found more than f members in this job, and more than f outside it. No job then has enough.
func (p *Poller) Split() bool { return p.split }

func (p *Poller) judgeSplit() {
	inside := p.reached
	if p.state.Follows() {
		inside--
	}
	p.split, p.rebuffs = min(inside, p.rebuffs) > p.state.Job.Faulty, 0
}
