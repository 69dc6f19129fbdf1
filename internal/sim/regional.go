package sim

import "slices"

// buysCopy reports whether a node is given --regional-copy.
func (p *process) buysCopy() bool {
	return slices.Contains(p.w.cfg.RegionalCopies, p.host.place.Region)
}

// regionalCredit is how many chunks that adds to a member's credit and ceiling.
func (p *process) regionalCredit() float64 {
	j, local := p.w.Job, 0
	if !p.buysCopy() || !j.KeepsReaders() {
		return 0
	}
	for _, m := range p.w.members {
		if m.Region == p.host.place.Region {
			local++
		}
	}
	return creditShares * j.Share() * float64(j.Peers-local) / float64(max(local, 1))
}
