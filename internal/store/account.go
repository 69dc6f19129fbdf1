package store

import (
	"fmt"
	"sync"
	"syscall"

	"mete/internal/bitset"
	"mete/internal/disk"
)

// On a tight disk, a job that gets its pledge says so in the disk's account, with the inodes that it still needs.
// A job that gets none reads the account before each piece, and stops short of what other processes need.

// recordInodes is about how many files a job has beside the dataset's.
const recordInodes = 32

// A booking is a job's part in that. A nil one is that of a job on a disk with ample room.
type booking struct {
	s       *Store
	account *disk.Account
	// floor is the free room that a job with no pledge leaves to those that have one. Their shares are free for a moment before they are
	// written. It is half of what the job found, since its own pieces take their room twice for a while: as a claim, and in their files.
	floor    int64
	claiming sync.Mutex // held from a look at the floor until the claim is made

	mu            sync.Mutex
	entered       bool
	closed        bool
	unmade        bitset.Set // the files that have no inode yet
	left, files   int64      // how many those are, and were at first
	inodesAtFirst int64
}

func (s *Store) openBooking(need disk.Space, unbegun bitset.Set) *booking {
	b := &booking{s: s, account: disk.OpenAccount(s.fs, s.dir), unmade: bitset.New(s.layout.Files.Len()), inodesAtFirst: need.Inodes}
	for file := range s.layout.Files.Len() {
		if unbegun.Has(file) {
			b.unmade.Put(file, true)
			b.files++
		}
	}
	b.left = b.files
	return b
}

// inodes is how many the job still needs. It takes the folders to be spread evenly among the files.
func (b *booking) inodes() int64 { return b.inodesAtFirst * b.left / max(b.files, 1) }

func (b *booking) fitsInodes(free disk.Space) bool {
	return b.inodes()+b.account.Others() <= free.Inodes
}

func (b *booking) enter() {
	b.entered = true
	b.account.Enter(b.inodes() + recordInodes)
}

// written notes that the files of a piece have their inodes.
func (b *booking) written(piece int) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	before := b.left
	for extent := range b.s.layout.Extents(piece) {
		if b.unmade.Has(extent.File) {
			b.unmade.Put(extent.File, false)
			b.left--
		}
	}
	if b.entered && !b.closed && b.left != before {
		b.enter()
	}
}

// keepClear fails as a full disk does if the job could finish only with room that another process has been pledged.
func (b *booking) keepClear() error {
	if b == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.entered || b.closed || b.account.Others() == 0 {
		return nil
	} else if free := disk.FreeSpaceIn(b.s.fs, b.s.dir); free.Bytes >= b.floor && b.fitsInodes(free) {
		return nil
	}
	return fmt.Errorf("another mete process needs the rest of the disk of %s: %w", b.s.dir, syscall.ENOSPC)
}

func (b *booking) close() {
	if b != nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.closed = true
		b.account.Close()
	}
}
