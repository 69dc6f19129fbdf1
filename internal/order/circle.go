package order

// A circle says who checks whose reads once a checksum has failed. The fleet sits in one seeded circle,
// and in pass j each peer reads the pieces whose first reader sits j seats before it. A forgery then lasts
// as long as a run of faulty peers in that one circle, which is far shorter than the longest in all the pieces' orders.
//
// Passes are only advice. No quorum and no gate goes by the circle.
type circle struct {
	peerAt, seatOf []uint16 // nil until they are needed
}

// PassReader returns the peer that reads a piece in some pass. In pass 0 that is its first reader.
func (o *Order) PassReader(piece, pass int) int {
	seat := o.seat(o.First(piece))
	return int(o.peerAt[(seat+pass)%o.peers])
}

// PassOf returns the pass in which a peer reads a piece.
func (o *Order) PassOf(piece, peer int) int {
	return (o.seat(peer) - o.seat(o.First(piece)) + o.peers) % o.peers
}

func (o *Order) seat(peer int) int {
	if o.seatOf == nil {
		o.peerAt, o.seatOf = permutation[uint16](stream(o.seed, []byte("circle")), o.peers), make([]uint16, o.peers)
		for seat, peer := range o.peerAt {
			o.seatOf[peer] = uint16(seat)
		}
	}
	return int(o.seatOf[peer])
}
