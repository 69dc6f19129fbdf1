package state

import (
	"fmt"
	"io"
	"time"

	"mete/internal/disk"
)

// This file lets a log be read past a bad block.

// A forgiving log reads a block that keeps failing as zeros, which no frame survives.
type forgiving struct {
	io.ReaderAt
	mayGiveUp func() bool
	skipped   error // why, if it has
}

func (f *forgiving) ReadAt(buf []byte, offset int64) (n int, err error) {
	const tries = 3
	for range tries {
		if n, err = f.ReaderAt.ReadAt(buf, offset); !disk.Damaged(err) {
			return n, err
		}
		buf = buf[:min(len(buf), int(disk.Block-offset%disk.Block))]
	}
	if f.skipped = err; !f.mayGiveUp() { // each further block may take long to fail
		return 0, fmt.Errorf("%w; if the next run can't read that either, it fetches again what was on record there", err)
	}
	clear(buf)
	return len(buf), nil
}

// unreadableSuffix names a file of one byte, whose time says when part of a log first could not be read.
const unreadableSuffix = ".unreadable"

var processBegan = time.Now()

// mayGiveUp follows a failed read of a log. An outage and a bad block give the same error. So a block is given
// up only if an earlier run, or an agent's earlier attempt, could not read the log either, and the disk reads the mark of that.
func mayGiveUp(fsys disk.FS, name string) bool {
	mark := name + unreadableSuffix
	info, marked, _ := disk.Stat(fsys, mark)
	if since := time.Unix(0, info.Modified); !marked {
		_ = disk.WriteFile(fsys, mark, []byte{0}) // or else the next run does
	} else if since.Before(processBegan) || time.Since(since).Abs() > time.Minute {
		n, _ := fsys.ReadStored(mark, disk.StoredBuffer(0)[:disk.Block], 0)
		return n > 0
	}
	return false
}

// unmark follows a reading of a log that has met no bad block.
func unmark(fsys disk.FS, name string) {
	if _, marked, _ := disk.Stat(fsys, name+unreadableSuffix); marked {
		_ = fsys.Remove(name + unreadableSuffix)
	}
}
