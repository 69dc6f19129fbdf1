package protocol

// regionalReaders returns the members that are to read a copy for this node's region, or nil if the region takes part of it from others.
func (cfg Config) regionalReaders() (members []int) {
	if !cfg.RegionalCopy || !cfg.Job.KeepsReaders() || cfg.Job.Seats {
		return nil
	}
	region := cfg.Node.Place.Region
	if cfg.Self >= 0 && cfg.Self < len(cfg.Members) {
		region = cfg.Members[cfg.Self].Region
	}
	for peer, m := range cfg.Members {
		if m.Region == region {
			members = append(members, peer)
		}
	}
	if len(members) == cfg.Job.Peers {
		return nil
	}
	return members
}
