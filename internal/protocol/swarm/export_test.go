package swarm

// Call dials a peer outside the rings.
func (s *Swarm) Call(peer int) { s.call(peer) }

// Keeps tends the links as if the only ring led to these importers, and reports whether the link to peer is left.
func (s *Swarm) Keeps(peer int, importers ...int) bool {
	s.pruneLinks(s.tendRing(ring{peers: importers, exports: true}, nil))
	return s.contacts[peer].out != nil
}

// KeepsOnNearRing is Keeps for a ring of near members.
func (s *Swarm) KeepsOnNearRing(peer int, members ...int) bool {
	s.pruneLinks(s.tendRing(ring{peers: members}, nil))
	return s.contacts[peer].out != nil
}
