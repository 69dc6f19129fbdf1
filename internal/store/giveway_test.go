package store

import (
	"bytes"
	"testing"

	"mete/internal/disk"
)

func TestSlotsGiveWayOnlyWhereNobodyUsesThem(t *testing.T) {
	const size = 1 << 20
	c := newSlots(size, 1000)
	defer c.close()
	var taken []*slot
	for piece := range c.count {
		s := c.take(disk.DirectBlock, true)
		c.keep(s, pieceVersion{piece: piece}, append(s.blocks[:0], bytes.Repeat([]byte{byte(piece + 1)}, size)...))
		taken = append(taken, s)
	}
	const inUse = 20
	for piece, s := range taken {
		if piece != inUse {
			c.release(s)
		}
	}
	c.mu.Lock()
	c.giveWay(func() bool { return true })
	c.mu.Unlock()
	for piece, buf := 0, make([]byte, size); piece < c.count; piece++ {
		if held := c.copyOut(pieceVersion{piece: piece}, 0, buf); held != (piece <= inUse) || held && bytes.Count(buf, []byte{byte(piece + 1)}) != size {
			t.Errorf("piece %d is held: %v, and ends in %d", piece, held, buf[size-1])
		}
	}
	c.release(taken[inUse])
}
