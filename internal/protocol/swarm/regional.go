package swarm

import "mete/internal/place"

// shuns reports whether to ask nothing of a link, as it leaves a region that reads its own copy from the vault.
func (s *Swarm) shuns(l *link) bool { return s.regional && l.distance == place.OtherRegion }

// reviewRegional turns to the other regions for good, once this one has long failed to supply itself.
func (s *Swarm) reviewRegional() { s.regional = s.regional && s.starved < 2*s.patience }
