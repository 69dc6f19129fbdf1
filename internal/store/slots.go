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
// A slot is held only for one read, write or copy, never while waiting for a peer or for another slot.
type slots struct {
	size, count int

	mu      sync.Mutex
	freed   sync.Cond
	memory  disk.Buffer
	all     []slot // nil while there is no memory
	clock   int64  // counts the pieces kept
	unused  int    // syncs since the last use
	retired bool
}

type slot struct {
	blocks []byte
	// The rest is guarded by slots.mu.
	users int
	used  int64
	holds pieceVersion
	data  []byte // that piece, within blocks; nil if the slot holds none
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
		var oldest *slot
		for i := range c.all {
			if s := &c.all[i]; s.users == 0 && (oldest == nil || s.used < oldest.used) {
				oldest = s
			}
		}
		if oldest != nil {
			oldest.users, oldest.used, oldest.data, c.unused = 1, 0, nil, 0
			return oldest
		}
		c.freed.Wait()
	}
}

func (c *slots) allocate(block int) {
	if c.all != nil {
		return
	}
	size := (c.size/block + 2) * block
	c.memory, c.all = disk.NewBuffer(c.count*size), make([]slot, c.count)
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
