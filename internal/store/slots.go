package store

import (
	"sync"

	"mete/internal/disk"
)

const (
	slotBytes          = 48 << 20 // for all slots together
	minSlots, maxSlots = 2, 192
	fewSlots           = 12
	// idleSyncs is how many syncs in a row must find the slots unused before their memory is given back.
	idleSyncs = 20
)

// slots is the memory through which direct I/O passes. A piece that has been written or served stays
// in its slot until that is needed again, since neighbours mostly ask for the pieces that came last.
//
// Up to half of the slots are lent to pieces that are still arriving. Any other is held only for
// one read, write or copy, never while waiting for a peer or for another slot.
type slots struct {
	size, count int

	mu      sync.Mutex
	freed   sync.Cond
	memory  disk.Buffer
	all     []slot // nil while there is no memory
	block   int    // that they were made for
	lent    int
	clock   int64 // counts the pieces kept
	unused  int   // syncs since the last use
	retired bool
}

type slot struct {
	blocks []byte
	// The rest is guarded by slots.mu.
	users int
	used  int64
	holds pieceVersion
	data  []byte // that piece, within blocks; nil if the slot holds none
	loan  []byte // what Lend gave out, until that is written or given back
}

// A pieceVersion names some bytes of a piece. A piece that is written, dropped or lost gets a new version, so no slot is ever stale.
type pieceVersion struct {
	piece   int
	version uint32
}

func newSlots(pieceSize, pieces int) *slots {
	c := &slots{size: pieceSize, count: min(max(slotBytes/(pieceSize+3*disk.DirectBlock), minSlots), maxSlots, pieces/4+1)}
	if c.count < fewSlots { // they would seldom still hold a piece when it is asked for, and every other buffer is large too
		c.count = min(c.count, max(c.count*2/3, minSlots))
	}
	c.freed.L = &c.mu
	return c
}

// take returns an empty slot, which can hold any piece together with the rest of its first and last blocks.
func (c *slots) take(block int) *slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		c.allocate(block)
		if s := c.takeOldest(); s != nil {
			return s
		}
		c.freed.Wait()
	}
}

// takeOldest returns nil if all are in use. The caller holds mu.
func (c *slots) takeOldest() (oldest *slot) {
	for i := range c.all {
		if s := &c.all[i]; s.users == 0 && (oldest == nil || s.used < oldest.used) {
			oldest = s
		}
	}
	if oldest != nil {
		oldest.users, oldest.used, oldest.data, c.unused = 1, 0, nil, 0
	}
	return oldest
}

// Lend returns memory for a piece that is about to arrive, from which WritePiece need not copy it. It never waits, and returns
// nil if there is none to spare. Once the piece has been written, the caller must not change it. giveBack ends the loan.
func (s *Store) Lend(piece, size int) (buf []byte, giveBack func()) {
	if piece >= s.layout.Pieces() || s.layout.Piece(piece).Size != size {
		return nil, nil
	}
	return s.slots.lend(s.layout.Piece(piece).Offset, size)
}

func (c *slots) lend(offset int64, size int) (buf []byte, giveBack func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.count < fewSlots || c.lent >= c.count/2 {
		return nil, nil
	}
	s := c.takeOldest() // there is none before the first direct I/O
	if s == nil {
		return nil, nil
	}
	c.lent++
	s.loan = s.blocks[offset%int64(c.block):][:size:size]
	return s.loan, func() {
		c.mu.Lock()
		s.loan, c.lent = nil, c.lent-1
		c.mu.Unlock()
		c.release(s)
	}
}

// takeWith is take, for data that is to be written at an offset in its file. It also returns the data as it lies in the slot.
func (c *slots) takeWith(block int, offset int64, data []byte) placed {
	lead := offset % int64(block)
	c.mu.Lock()
	for i := range c.all {
		if s := &c.all[i]; s.loan != nil && len(s.loan) == len(data) && &s.blocks[lead] == &data[0] {
			s.loan, s.users = nil, s.users+1
			c.mu.Unlock()
			return placed{s, data}
		}
	}
	c.mu.Unlock()
	s := c.take(block)
	return placed{s, append(s.blocks[lead:lead], data...)}
}

func (c *slots) allocate(block int) {
	if c.all != nil {
		return
	}
	size := (c.size/block + 2) * block
	c.memory, c.all, c.block = disk.NewBuffer(c.count*size), make([]slot, c.count), block
	for i := range c.all {
		c.all[i].blocks = c.memory.Bytes[i*size:][:size:size]
	}
}

// keep notes that a slot, which the caller has taken and filled, holds a piece.
func (c *slots) keep(s *slot, holds pieceVersion, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock++
	s.holds, s.data, s.used = holds, data, c.clock
}

// Favour keeps a piece that has just been written in memory for longer than others. It is for the pieces that this peer reads
// itself, which are one in so many, and which every neighbour wants. They get most of the slots if only they are served.
func (s *Store) Favour(piece, oneIn int, onlyServed bool) {
	longer := s.slots.count
	if onlyServed {
		longer = longer * oneIn * 5 / 6
	}
	s.slots.prolong(piece, longer)
}

// prolong has a piece outlast so many more of those that are kept after it.
func (c *slots) prolong(piece, longer int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.all {
		if s := &c.all[i]; s.data != nil && s.holds.piece == piece {
			s.used = c.clock + int64(longer)
		}
	}
}

// copyOut fills buf from an offset in a piece, if some slot holds that.
func (c *slots) copyOut(want pieceVersion, offset int, buf []byte) bool {
	c.mu.Lock()
	for i := range c.all {
		if s := &c.all[i]; s.data != nil && s.holds == want {
			s.users, s.used, c.unused = s.users+1, max(s.used, c.clock), 0
			data := s.data
			c.mu.Unlock()
			copy(buf, data[offset:])
			c.release(s)
			return true
		}
	}
	c.mu.Unlock()
	return false
}

// forget empties the slots that hold a piece.
func (c *slots) forget(piece int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.all {
		if s := &c.all[i]; s.holds.piece == piece {
			s.data, s.used = nil, 0
		}
	}
}

func (c *slots) release(s *slot) {
	if s == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.users--; s.users == 0 {
		c.freed.Signal()
	}
	if c.retired {
		c.freeIfUnused()
	}
}

// age is called by each sync. A peer that has finished, and that nobody asks for pieces, keeps no slots.
func (c *slots) age() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.unused++; c.unused >= idleSyncs {
		c.freeIfUnused()
	}
}

// close frees the memory, now or when its last user is through.
func (c *slots) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	c.freeIfUnused()
}

func (c *slots) freeIfUnused() {
	for i := range c.all {
		if c.all[i].users > 0 {
			return
		}
	}
	c.memory.Free()
	c.memory, c.all = disk.Buffer{}, nil
}
