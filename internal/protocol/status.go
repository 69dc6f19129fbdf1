package protocol

import "mete/internal/job"

// Status is a snapshot for people.
type Status struct {
	HeldBytes int64
	ReadBytes int64 // of whole pieces from the vault, in this run
	// Only the node can tell what was found on this machine, and what peers' pieces took on the wire.
	ReusedBytes, MovedBytes int64

	Reads     int64 // chunks asked of the vault
	Credit    int64 // what Reads may reach on advice alone
	Links     int
	Depth     int // readers wanted for each piece under the checksum rule
	Suspects  []int
	Convicted []int
	Complete  bool
	Deserted  bool // it is stalled, and its last circle of visits reached too few members to finish
	Company   bool // enough nodes have shown up in this job for it to finish
	Needed    bool // some member among its neighbours still wants pieces
	Departed  int  // nodes of this job that were running, and whose ports have refused since
	Waiting   string
	Failed    string // why the job cannot succeed; the node fills it in
	Vault     string // why its reads fail, while none succeeds; likewise
}

// Status describes the peer as of the last Step.
func (p *Peer) Status() Status {
	j := p.state.Job
	s := Status{HeldBytes: p.state.Progress().HeldBytes, Reads: p.budget.Spent(), Credit: p.budget.Credit(), Links: len(p.links),
		Depth: 1, Complete: p.state.Complete(), Waiting: p.poller.Waiting()}
	s.ReadBytes, s.Departed = p.state.Progress().FromVault, len(p.departures.gone)
	s.Deserted = s.Waiting != "" && p.poller.Deserted()
	s.Needed = !p.fast.Unneeded()
	if j.Rule == job.Direct {
		s.Credit = j.Layout.Chunks()
	}
	for peer := range j.Peers {
		if p.state.ProvenLiar(peer) {
			s.Convicted = append(s.Convicted, peer)
		}
	}
	p.fast.Describe(&s)
	s.Depth = max(s.Depth, p.budget.Level())
	return s
}
