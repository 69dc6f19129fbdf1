package disk

import (
	"io/fs"
	"math"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Space is an amount of a disk's room. A disk is full when it runs out of either part.
type Space struct{ Bytes, Inodes int64 }

// Plus adds two amounts.
func (s Space) Plus(other Space) Space { return Space{s.Bytes + other.Bytes, s.Inodes + other.Inodes} }

// Less takes one amount from another. No part goes below zero.
func (s Space) Less(other Space) Space {
	return Space{max(s.Bytes-other.Bytes, 0), max(s.Inodes-other.Inodes, 0)}
}

// Fits reports whether neither part is more than the room has.
func (s Space) Fits(room Space) bool { return s.Bytes <= room.Bytes && s.Inodes <= room.Inodes }

// unlimited is more than any disk has, and can still be added to.
const unlimited = math.MaxInt64 / 4

// LargestSize bounds the size that FreeSpace gives for a disk. Only tests change it, so that a large disk that is nearly full looks roomy.
var LargestSize = Space{unlimited, unlimited}

// FreeSpace returns the free room and the size of the disk that a path is on. A part that the disk does not count is
// unlimited, as are the inodes of a disk that makes them on demand. A quota does not show here.
func FreeSpace(path string) (free, size Space) {
	free, size = Space{unlimited, unlimited}, Space{unlimited, unlimited}
	var volume unix.Statfs_t
	if unix.Statfs(path, &volume) != nil {
		return free, size
	}
	if block := uint64(volume.Bsize); volume.Blocks > 0 && block > 0 && volume.Blocks < unlimited/block {
		free.Bytes, size.Bytes = int64(volume.Bavail*block), min(int64(volume.Blocks*block), LargestSize.Bytes)
	}
	if volume.Files > 0 && volume.Files < unlimited {
		free.Inodes, size.Inodes = int64(volume.Ffree), min(int64(volume.Files), LargestSize.Inodes)
	}
	return free, size
}

// FreeSpaceIn is the free room on any FS. One that is not the real disk has no limit, unless it has a method FreeBytes.
func FreeSpaceIn(fsys FS, path string) Space {
	free := Space{unlimited, unlimited}
	switch fsys := fsys.(type) {
	case osFS:
		free, _ = FreeSpace(path)
	case interface{ FreeBytes() (int64, bool) }:
		if bytes, limited := fsys.FreeBytes(); limited {
			free.Bytes = bytes
		}
	}
	return free
}

// Allocated is the room of an entry's blocks.
func Allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }

// Measure adds up the entries of a tree, each with the bytes that size gives it. It passes over what it cannot see.
func Measure(root string, size func(fs.FileInfo) int64) (all Space) {
	_ = filepath.WalkDir(root, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				all = all.Plus(Space{size(info), 1})
			}
		}
		return nil
	})
	return all
}
