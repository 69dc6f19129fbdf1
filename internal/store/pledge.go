package store

import (
	"math/rand/v2"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/disk"
)

// Two processes that each took half of a disk with room for one copy would both fail for good. So on a tight disk a job
// takes the room for all the files that it has yet to begin, in one call, or else none of it. That pledge is part of the held room (see room.go),
// and each file takes its share as it is begun. The disk itself is then the account, for any users and containers.
// Inodes cannot be held, so a job enters those in the disk's account; see account.go.
// A job that gets no pledge goes on without, since it may need less than it thinks, but it keeps clear of what another has been pledged.

// tightBelow is how many times its need a disk must have free for a job to go without a pledge.
const tightBelow = 4

// inodeBytes allows for a disk that makes its inodes out of free blocks, as XFS does.
const inodeBytes = 1 << 10

const pledgeTries, pledgePause = 4, 20 * time.Millisecond

// Pledge holds the room for the rest of the job, if the disk is tight and has that much. Only the first call counts.
// It is for a job that has taken all that it can from older copies.
func (s *Store) Pledge() {
	s.room.pledging.Do(func() {
		free, files := disk.FreeSpaceIn(s.fs, s.dir), int64(s.layout.Files.Len())
		ample := disk.Space{Bytes: free.Bytes / tightBelow, Inodes: free.Inodes / tightBelow}
		if s.Borrows() || (disk.Space{Bytes: s.layout.Bytes() + files*disk.Block, Inodes: 2 * files}).Fits(ample) {
			return
		}
		unbegun := bitset.New(s.layout.Files.Len())
		need := RoomFor(s.layout.Files, s.policy.Holes, func(file int) bool {
			_, _, placed := s.files.place(file)
			unbegun.Put(file, !placed)
			return !placed
		})
		if need.Fits(ample) {
			return
		}
		b := s.openBooking(need, unbegun)
		defer s.room.booking.Store(b)
		defer b.account.TakeTurn()()
		if free = disk.FreeSpaceIn(s.fs, s.dir); b.fitsInodes(free) && (need.Bytes <= ample.Bytes || s.holdPledge(need, unbegun)) {
			b.enter()
		} else if need.Bytes > ample.Bytes {
			b.floor = free.Bytes / 2
		}
	})
}

// holdPledge reports whether it has got so many bytes.
func (s *Store) holdPledge(space disk.Space, unbegun bitset.Set) bool {
	r, need, free := &s.room, space.Bytes, disk.FreeSpaceIn(s.fs, s.dir).Bytes
	r.mu.Lock()
	defer r.mu.Unlock()
	for try := 0; try < pledgeTries && need+logRoom <= free; try++ {
		bytes := min(need+need/16+space.Inodes*inodeBytes, free-logRoom) // the records and folders take room too
		if r.hold(r.claimed+logRoom+bytes) == nil {
			r.unbegun = unbegun
			r.pledged.Store(bytes)
			return true
		}
		time.Sleep(rand.N(pledgePause << try)) // two jobs that see different mount points may each get a part, and fail
		free = disk.FreeSpaceIn(s.fs, s.dir).Bytes
	}
	r.shortfall = need - free
	return false
}

// MakeRoom makes sure of the space for a piece, so that a full disk is found before the vault is paid for it.
// Once the disk has refused a job that got no pledge, that job takes no more until the disk has what it lacked.
// Otherwise it would take the shares of another job's pledge, which are free for a moment before they are written.
func (s *Store) MakeRoom(piece int) error {
	if s.isHeld(piece) || s.Borrows() {
		return nil
	}
	s.Pledge()
	r := &s.room
	if b := r.booking.Load(); b != nil && b.floor > 0 { // or else many pieces could pass the floor on one look
		b.claiming.Lock()
		defer b.claiming.Unlock()
	}
	if refusal := r.refusal.Load(); refusal != nil && disk.FreeSpaceIn(s.fs, s.dir).Bytes < r.shortfall {
		return *refusal
	} else if err := r.booking.Load().keepClear(); err != nil {
		return disk.Explain(err)
	}
	err := s.claimRoom(piece)
	if disk.Full(err) {
		r.refusal.Store(&err)
	}
	return err
}

// redeem gives the files of a piece their share of the pledge, just before they are begun.
func (s *Store) redeem(piece int) {
	if r := &s.room; s.takeShare(piece) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.shrink()
	}
}

// takeShare takes a piece's share out of the pledge, and reports whether there was any. Its blocks are still held.
func (s *Store) takeShare(piece int) bool {
	r := &s.room
	if r.pledged.Load() == 0 {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var share int64
	for e := range s.layout.Extents(piece) {
		if r.unbegun.Has(e.File) {
			r.unbegun.Put(e.File, false)
			share += RoomFor(dataset.ListOf([]dataset.File{s.layout.Files.At(e.File)}), s.policy.Holes, func(int) bool { return true }).Bytes
		}
	}
	r.pledged.Add(-min(share, r.pledged.Load()))
	return share > 0
}

// draw gives back some of the pledge. The caller holds mu.
func (r *room) draw(bytes int64) {
	if bytes = min(bytes, r.pledged.Load()); bytes > 0 {
		r.pledged.Add(-bytes)
		r.shrink()
	}
}

// shrink gives back what is neither pledged nor claimed. The caller holds mu.
func (r *room) shrink() {
	if keep := r.pledged.Load() + r.claimed + logRoom; keep < r.held {
		_ = r.hold(keep) // or else the next release does
	}
}

// PledgedRoom is the room that the job holds for the files that it has yet to begin. There is none on a disk that reserves no blocks.
func (s *Store) PledgedRoom() int64 {
	r := &s.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil || disk.Unreserved(r.file) {
		return 0
	}
	return r.pledged.Load()
}
