package protocol

import "mete/internal/job"

// hasCompany reports whether enough nodes have shown up in this job for it to finish. A node with no place on a roster
// cannot count them, and goes by having any neighbour.
func (f *fastPath) hasCompany() bool {
	j := f.view.Job
	if j.Rule == job.Direct || j.Seats && j.Peers-j.Faulty == 1 {
		return true
	} else if f.view.Follows() {
		return f.swarm.Links() > 0
	}
	heard := 0
	for peer := range j.Peers {
		if peer == f.view.Self || f.swarm.Heard(peer) {
			heard++
		}
	}
	return heard >= j.Peers-j.Faulty
}
