package wire

import "mete/internal/place"

// Limits on a Peers message.
const (
	MaxNodes   = 16
	MaxAddress = 261 // bytes: the longest DNS name, a colon and a port
	MaxPlace   = 255 // bytes in the name of a region, a zone or a rack
)

// A Node says where to call a follower, and where it stands. Both are only somebody's word.
type Node struct {
	Address string // HOST:PORT
	Place   place.Place
}

// Peers follows Hello in each direction on a link that has a follower at either end. The caller
// introduces itself. The callee answers with others to call, even if it has no room for the link.
type Peers struct {
	// From is the sender. An Address with no host stands for the one that the link comes from.
	// A member leaves it empty, since the roster has both.
	From  Node
	Nodes []Node
	// Brief says that the sender closes the link after this exchange. The caller only wants addresses, or the callee is full.
	Brief bool
	// Hungry says that the caller needs the link more than most: it is starved, trails its neighbours, or has come from another zone.
	Hungry bool
	// Exports says that the caller holds a seat, and has chosen the callee to import its pieces.
	Exports bool
	// Where there is no roster, Joins says that the caller has the callee in --join, and Seats is from the sender's table.
	Joins bool
	Seats SeatSample
}

func (m *Peers) code(c *coder) {
	m.From.code(c)
	length(c, &m.Nodes, MaxNodes)
	for i := range m.Nodes {
		m.Nodes[i].code(c)
	}
	c.flag(&m.Brief)
	c.flag(&m.Hungry)
	c.flag(&m.Exports)
	c.flag(&m.Joins)
	number(c, &m.Seats, maxCount)
}

func (n *Node) code(c *coder) {
	c.text(&n.Address, MaxAddress)
	c.text(&n.Place.Region, MaxPlace)
	c.text(&n.Place.Zone, MaxPlace)
	c.text(&n.Place.Rack, MaxPlace)
}
