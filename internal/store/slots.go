package store

import (
	"sync"

	"mete/internal/background"
	"mete/internal/disk"
)

const (
	slotBytes          = 48 << 20 // for all slots together, if they are too few to be a cache
	slotCacheBytes     = 80 << 20 // and otherwise; see journal/serving-from-memory.md
	minSlots, maxSlots = 2, 192
	fewSlots           = 12
	// idleSyncs is how many syncs in a row must find the slots unused before their memory is given back.
	idleSyncs = 20
	// staleAfter is how many pieces may be kept for each slot, before one that a neighbour has yet to ask for is given up.
	staleAfter = 32
)

// slots is the memory through which direct I/O passes. A piece that has been written or served stays
// in its slot until that is needed again, since neighbours mostly ask for the pieces that came last.
//
// Up to half of the slots are lent to pieces that are still arriving. Any other is held only for
// one read, write, copy or encryption, never while waiting for a peer or for another slot.
type slots struct {
	size, count int

	mu      sync.Mutex
	freed   sync.Cond
	memory  disk.Buffer
	all     []slot // nil while there is no memory
	block   int    // that they were made for
	lent    int
	touched int            // the first so many have been used; the others take no memory
	favours map[int]favour // by piece, until that is kept
	clock   int64          // counts the pieces kept
	unused  int            // syncs since the last use
	retired bool
}

type slot struct {
	blocks []byte
	// The rest is guarded by slots.mu.
	users int
	used  int64
	holds pieceVersion
	// So many neighbours are sure to ask for the piece, and so many have had a part of it. Neither counts once it is stale.
	awaited, begun int
	data           []byte // that piece, within blocks; nil if the slot holds none
	loan           []byte // what Lend gave out, until that is written or given back
}

// A pieceVersion names some bytes of a piece. A piece that is written, dropped or lost gets a new version, so no slot is ever stale.
type pieceVersion struct {
	piece   int
	version uint32
}

func newSlots(pieceSize, pieces int) *slots {
	fitting := func(bytes int) int {
		return min(max(bytes/(pieceSize+3*disk.DirectBlock), minSlots), maxSlots, pieces/4+1)
	}
	c := &slots{size: pieceSize, count: fitting(slotCacheBytes)}
	if few := fitting(slotBytes); few < fewSlots { // they would seldom still hold a piece when it is asked for, and every other buffer is large too
		c.count = min(few, max(few*2/3, minSlots))
	}
	c.freed.L = &c.mu
	return c
}

// take returns an empty slot, which can hold any piece together with the rest of its first and last blocks.
func (c *slots) take(block int, grow bool) *slot {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		c.allocate(block)
		c.giveWay(background.Overdrawn)
		if s := c.takeIdle(grow); s != nil {
			return s
		}
		c.freed.Wait()
	}
}

// giveWay gives up idle slots from the end, for as long as the process is short of memory. Slots that are too few to be a cache stay. The caller holds mu.
func (c *slots) giveWay(overdrawn func() bool) {
	for n := len(c.all) - 1; c.count >= fewSlots && n >= max(2*minSlots, 2*c.lent) && c.all[n].users == 0 && overdrawn(); n-- {
		c.memory.Shrink(n * len(c.all[n].blocks))
		c.all, c.touched = c.all[:n], min(c.touched, n)
	}
}

// takeIdle returns the slot whose piece will be missed least, or nil if all are in use. The caller holds mu.
// It prefers a used slot to a new one, unless somebody waits for its piece, or grow says that pieces are being missed.
func (c *slots) takeIdle(grow bool) (s *slot) {
	for i := range c.all[:c.touched] {
		if other := &c.all[i]; other.users == 0 && (s == nil || c.worth(other) < c.worth(s)) {
			s = other
		}
	}
	if c.touched < len(c.all) && (s == nil || grow || c.worth(s) > c.clock) {
		s, c.touched = &c.all[c.touched], c.touched+1
	}
	if s != nil {
		*s, c.unused = slot{blocks: s.blocks, users: 1}, 0
	}
	return s
}

// worth ranks the slots by when they were last used, but those that neighbours wait for come above all others. Of
// those the newest is worth least. If the oldest went, a neighbour that trails by more than the slots hold would find none.
func (c *slots) worth(s *slot) int64 {
	if s.awaited+s.begun == 0 || c.clock-s.used > staleAfter*int64(c.count) {
		return s.used
	}
	return int64(s.awaited+4*s.begun)<<48 - s.used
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
	if c.giveWay(background.Overdrawn); c.count < fewSlots || c.lent >= len(c.all)/2 { // there are none before the first direct I/O
		return nil, nil
	}
	s := c.takeIdle(false)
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
	s := c.take(block, false)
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
	f := c.favours[holds.piece]
	delete(c.favours, holds.piece)
	s.holds, s.data, s.used, s.awaited = holds, data, c.clock+f.longer, f.awaited
}

// A favour keeps a piece until so many neighbours have had it, or has it outlast so many of those that are kept after it.
type favour struct {
	awaited int
	longer  int64
}

// Favour comes before WritePiece, for a piece that this peer has read itself. All neighbours want such a piece, so it
// stays in memory for longer than others. asks is how many are sure to ask this peer for it, or 0 if that is not known.
func (s *Store) Favour(piece, asks int) {
	c := s.slots
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.favours == nil || len(c.favours) > maxSlots { // pieces that go through the page cache leave theirs behind
		c.favours = map[int]favour{}
	}
	if c.favours[piece] = (favour{awaited: asks}); asks == 0 {
		c.favours[piece] = favour{longer: int64(c.count)}
	}
}

// View calls use with a slice of a piece, if that is in memory, and reports whether it did. use must neither change the slice nor wait.
func (s *Store) View(piece, offset, size int, use func([]byte)) bool {
	s.mu.Lock()
	version := pieceVersion{piece, s.pieces[piece].version}
	s.mu.Unlock()
	return s.slots.view(version, offset, size, use)
}

// copyOut fills buf from an offset in a piece, if some slot holds that.
func (c *slots) copyOut(want pieceVersion, offset int, buf []byte) bool {
	return c.view(want, offset, len(buf), func(data []byte) { copy(buf, data) })
}

func (c *slots) view(want pieceVersion, offset, size int, use func([]byte)) bool {
	c.mu.Lock()
	for i := range c.all {
		if s := &c.all[i]; s.data != nil && s.holds == want {
			s.users, s.used, c.unused = s.users+1, max(s.used, c.clock), 0
			data := s.data
			s.count(offset, size)
			c.mu.Unlock()
			use(data[offset:][:size])
			c.release(s)
			return true
		}
	}
	c.mu.Unlock()
	return false
}

// count notes that a slice of the piece is being served.
func (s *slot) count(offset, size int) {
	if offset == 0 {
		s.awaited, s.begun = max(s.awaited-1, 0), s.begun+1
	}
	if offset+size == len(s.data) {
		s.begun = max(s.begun-1, 0)
	}
}

// forget empties the slots that hold a piece.
func (c *slots) forget(piece int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.all {
		if s := &c.all[i]; s.holds.piece == piece {
			s.data, s.used, s.awaited, s.begun = nil, 0, 0, 0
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
	c.memory, c.all, c.touched = disk.Buffer{}, nil, 0
}
