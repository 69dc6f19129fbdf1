package order

import "math"

// A draw names one permutation of a stripe.
type draw struct {
	key  uint64 // scrambles the places, so that pieces don't share successors
	turn uint32 // then rotates them; being uniform, it makes every deal uniform
}

// A deck permutes 0..size-1 without a table, by a Feistel network on a grid
// just large enough to hold them. A grid, unlike a power of two, leaves so few
// cells over that a second pass is rare.
type deck struct{ size, rows, columns uint32 }

func newDeck(size int) deck {
	columns := uint32(math.Ceil(math.Sqrt(float64(size))))
	return deck{size: uint32(size), rows: (uint32(size) + columns - 1) / columns, columns: columns}
}

// deal returns the peer to which a draw gives the piece at a place.
func (d deck) deal(by draw, place uint32) uint32 {
	row, column := place/d.columns, place%d.columns
	for {
		row = wrap(row+scramble(by.key, 0, column, d.rows), d.rows)
		column = wrap(column+scramble(by.key, 1, row, d.columns), d.columns)
		row = wrap(row+scramble(by.key, 2, column, d.rows), d.rows)
		column = wrap(column+scramble(by.key, 3, row, d.columns), d.columns)
		if cell := row*d.columns + column; cell < d.size {
			return wrap(cell+by.turn, d.size)
		}
	}
}

// scramble is the round function: a keyed hash of x into [0, n).
func scramble(key, round uint64, x, n uint32) uint32 {
	h := (key + round<<16 + uint64(x)) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return uint32(h >> 32 * uint64(n) >> 32)
}

// wrap is x mod n for x < 2n, without a division or a branch to mispredict.
func wrap(x, n uint32) uint32 {
	x -= n
	return x + n&uint32(int32(x)>>31)
}
