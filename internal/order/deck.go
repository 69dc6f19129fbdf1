package order

import (
	"fmt"
	"math/rand/v2"

	"mete/internal/dataset"
)

// With fewer, two pieces of a stripe measurably favour some distances.
const shuffles = 3

// A deck makes many unrelated permutations of the fleet from a few stored
// ones, as a dealer might: it cuts, shuffles in a fixed way, cuts again, and so
// on. Only the cuts differ from draw to draw.
type deck [shuffles][]uint16

// A draw names one permutation by its cuts. The last cut alone makes each
// piece's peer exactly uniform; the rest keep pieces from sharing successors.
type draw [shuffles + 1]uint16

func newDeck(seed dataset.Hash, size int) (d deck) {
	for i := range d {
		d[i] = permutation[uint16](stream(seed, fmt.Append(nil, "deck ", i)), size)
	}
	return d
}

func newDraw(keys *rand.ChaCha8, size int) (cuts draw) {
	for i := range cuts {
		cuts[i] = uint16(below(keys, size))
	}
	return cuts
}

// deal returns the peer to which a draw gives the piece at a place.
func (d *deck) deal(cuts *draw, place uint32) uint32 {
	size := uint32(len(d[0]))
	for i := range d {
		place = uint32(d[i][wrap(place+uint32(cuts[i]), size)])
	}
	return wrap(place+uint32(cuts[shuffles]), size)
}

// wrap is x mod n for x < 2n, without a division or a branch to mispredict.
func wrap(x, n uint32) uint32 {
	x -= n
	return x + n&uint32(int32(x)>>31)
}
