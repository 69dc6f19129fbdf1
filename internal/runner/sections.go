package runner

import (
	"mete/internal/node"
	"mete/internal/sections"
)

// PlaceOf says where a node stands among those that pass each other the sections of a seal. It fails as the node's job will.
func PlaceOf(peer node.Config) (sections.Place, error) {
	id, err := peer.Identity()
	return sections.Place{Roster: peer.Roster, Identity: id, Network: peer.Network, Region: peer.Place.Region, Advertise: peer.Advertise}, err
}
