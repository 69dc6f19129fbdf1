package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mete/internal/disk"

	"mete/internal/pipeline"
	"mete/internal/protocol/step"
)

// rotBelowTheCache has the disk itself give a wrong bit at an offset, until so many writes have covered that.
func rotBelowTheCache(offset int64, writes int) fault {
	return func(op string, from, to int64) (int64, error) {
		if op == "write" && from <= offset && offset < to && to-from < 100_000 { // a piece, and no copying of the file
			writes--
		}
		if op == "stored" && writes > 0 {
			return offset, nil
		}
		return noFlip, nil
	}
}

func TestWhatTheDiskStoredWronglyIsNotPublished(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	rot := rotBelowTheCache(77_777, 2)
	l.disk.set(func(op string, from, to int64) (int64, error) {
		if _, err := os.Lstat(l.cfg.Out); op == "write" && err == nil {
			t.Error("the copy was published before it was right")
		}
		return rot(op, from, to)
	})
	l.finishes(int64(len(l.data)) + l.pieceSize())
}

func TestRotInAKeptFileIsRepairedBeforeDone(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	l.finishes(int64(len(l.data)))
	l.finishes(0)
	l.disk.set(rotBelowTheCache(77_777, 1))
	l.finishes(l.pieceSize())
}

// As on btrfs, the block can't be read, nor written in part. It lies across the edge of two pieces.
func TestABlockThatStaysUnreadableIsReplaced(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	const block = 4096
	start := 3 * l.pieceSize() / block * block
	var begun, replaced bool
	l.disk.set(func(op string, from, to int64) (int64, error) {
		begun = begun || op == "stored"
		replaced = replaced || begun && op == "write" && from <= start && start+block <= to
		if begun && !replaced && from < start+block && start < to {
			return noFlip, syscall.EIO
		}
		return noFlip, nil
	})
	l.finishes(int64(len(l.data)) + 2*l.pieceSize())
}

// As on btrfs, the cache holds many blocks as one, and takes no write to a part of them while one can't be read.
func TestRotInALargeFolioFailsNoWrite(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	start, end, cached := 3*l.pieceSize(), 3*l.pieceSize()+64<<10, true
	l.disk.set(func(op string, from, to int64) (int64, error) {
		cached = cached && !(op == "evict" && from <= start && end <= to)
		if op == "write" && cached && from < end && start < to {
			return noFlip, syscall.EIO
		}
		return noFlip, nil
	})
	l.finishes(int64(len(l.data)))
}

func TestAnOutageOfTheDiskDropsNothing(t *testing.T) {
	// failing fails so many reads of these kinds.
	failing := func(reads int, err error, cachedToo bool) fault {
		return func(op string, _, _ int64) (int64, error) {
			if (op == "stored" || op == "read" && cachedToo) && reads > 0 {
				reads--
				return noFlip, err
			}
			return noFlip, nil
		}
	}
	const lasting = 1 << 30
	t.Run("a short one in the last pass", func(t *testing.T) {
		t.Parallel()
		l := newLoner(t)
		l.disk.set(failing(2, syscall.EIO, false))
		l.finishes(int64(len(l.data)))
	})
	t.Run("a long one in the last pass", func(t *testing.T) {
		t.Parallel()
		l := newLoner(t)
		l.disk.set(failing(lasting, syscall.EIO, false))
		if done, err := l.run(0, nil); done || !errors.Is(err, syscall.EIO) {
			t.Errorf("done is %t, and the run ended with: %v", done, err)
		}
		l.disk.set(nil)
		l.finishes(int64(len(l.data)))
	})
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ESTALE} {
		t.Run("at a restart, with "+errno.Error(), func(t *testing.T) {
			t.Parallel()
			l := newLoner(t)
			l.finishes(int64(len(l.data)))
			l.disk.set(failing(lasting, errno, true))
			if done, err := l.run(0, nil); done || !errors.Is(err, errno) {
				t.Errorf("done is %t, and the run ended with: %v", done, err)
			}
			l.disk.set(nil)
			l.finishes(0)
		})
	}
}

func TestADiskThatKeepsLosingAPieceEndsTheRun(t *testing.T) {
	for _, wrongIn := range []string{"read", "read and stored", "stored"} {
		t.Run(wrongIn, func(t *testing.T) {
			t.Parallel()
			l := newLoner(t)
			l.disk.set(func(op string, _, _ int64) (int64, error) {
				if l.served.Load() > 2*int64(len(l.data)) {
					return noFlip, errors.New("the bill has doubled")
				} else if slices.Contains(strings.Fields(wrongIn), op) {
					return 77_777, nil
				}
				return noFlip, nil
			})
			if done, err := l.run(0, nil); done || !errors.Is(err, step.ErrBadDisk) {
				t.Errorf("done is %t, and the run ended with: %v", done, err)
			}
			if again := l.served.Load() - int64(len(l.data)); again > 2*l.pieceSize() {
				t.Errorf("%d bytes were paid for again", again)
			}
			if _, err := os.Lstat(l.cfg.Out); err == nil {
				t.Error("the copy was published")
			}
		})
	}
}

func TestAnErrorAfterDoneDoesNotFailTheRun(t *testing.T) {
	for op, errno := range map[string]error{"open": syscall.EMFILE, "read": syscall.EIO} {
		t.Run(op, func(t *testing.T) {
			t.Parallel()
			l := newLoner(t)
			done, err := l.run(Forever, func(n *Node, stop func()) {
				defer stop()
				l.disk.set(func(asked string, _, _ int64) (int64, error) {
					if asked == op || asked == "stored" {
						return noFlip, errno
					}
					return noFlip, nil
				})
				n.depot.Reopen(0)
				if (handler{n}).ReadPiece(0, 0, make([]byte, 10)) {
					t.Error("a neighbour was served all the same")
				}
			})
			if !done || err != nil {
				t.Errorf("done is %t, and the run ended with: %v", done, err)
			}
			l.disk.set(nil)
			l.finishes(int64(len(l.data)))
		})
	}
}

// An agent tries again only if it is told why its node has stopped.
func TestANodeThatWasToStaySaysWhatStoppedIt(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	done, err := l.run(Forever, func(n *Node, _ func()) { n.stop(syscall.ENOSPC) })
	if !done || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("done is %t, and the run ended with: %v", done, err)
	}
}

// A file that has grown is cut back in a second copy, which no pass has read yet.
func TestACopyThatIsMadeAtTheSwitchIsReadBeforeIt(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	l.finishes(int64(len(l.data)))
	l.must(os.Truncate(l.cfg.Out, int64(len(l.data))+1))
	var copied, read bool
	l.disk.set(func(op string, _, _ int64) (int64, error) {
		info, err := os.Stat(l.cfg.Out)
		copied = copied || op == "write"
		read = read || copied && op == "stored" && err == nil && info.Size() > int64(len(l.data))
		return noFlip, nil
	})
	if l.finishes(0); !read {
		t.Error("the second copy was published unread")
	}
}

// fullJournal is a disk on which the journal cannot grow, once full is set.
type fullJournal struct {
	disk.FS
	full    atomic.Bool
	refused chan struct{}
}

type fullFile struct {
	disk.File
	disk *fullJournal
}

func (d *fullJournal) OpenFile(name string, flag int) (disk.File, error) {
	f, err := d.FS.OpenFile(name, flag)
	if err != nil || !strings.HasPrefix(filepath.Base(name), "journal") {
		return f, err
	}
	return fullFile{f, d}, nil
}

func (f fullFile) WriteAt(buf []byte, offset int64) (int, error) {
	if !f.disk.full.Load() {
		return f.File.WriteAt(buf, offset)
	}
	select {
	case f.disk.refused <- struct{}{}:
	default:
	}
	return 0, syscall.ENOSPC
}

// It may be the last that can serve some member, and what it could not record is only what it has heard of others.
func TestAPeerThatIsDoneServesOnThoughItsDiskIsFull(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	disk := &fullJournal{FS: l.disk, refused: make(chan struct{})}
	l.cfg.Disk = disk
	done, err := l.run(time.Hour, func(n *Node, stop func()) {
		defer stop()
		disk.full.Store(true)
		n.depot.Remember(step.Record{Data: []byte("?")})
		for range 3 {
			select {
			case <-disk.refused:
			case <-n.ctx.Done():
				t.Errorf("it has stopped: %v", context.Cause(n.ctx))
				return
			}
		}
	})
	if !done || err != nil {
		t.Errorf("done is %t, and the run ended with: %v", done, err)
	}
}

// On a crampedDisk no file can be made, once full is set.
type crampedDisk struct {
	disk.FS
	full atomic.Bool
}

func (d *crampedDisk) OpenFile(name string, flag int) (disk.File, error) {
	if flag&os.O_CREATE != 0 && d.full.Load() {
		return nil, syscall.ENOSPC
	}
	return d.FS.OpenFile(name, flag)
}

func TestDamageThatTheScrubCannotMendFailsTheRun(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	disk := &crampedDisk{FS: l.disk}
	l.cfg.Disk = disk
	done, err := l.run(time.Hour, func(n *Node, stop func()) {
		defer stop()
		disk.full.Store(true)
		if err := os.Truncate(l.cfg.Out, int64(len(l.data))+1); err != nil {
			t.Error(err)
		}
		n.pieces.(*pipeline.Disk).CheckShapes()
	})
	if !done || err == nil {
		t.Errorf("done is %t, and the run ended with: %v", done, err)
	}
}

// On a busyDisk another program adds to a file at each sync of a folder, once grow is set.
type busyDisk struct {
	disk.FS
	grow atomic.Pointer[func()]
}

func (d *busyDisk) SyncDir(name string) error {
	if grow := d.grow.Load(); grow != nil {
		(*grow)()
	}
	return d.FS.SyncDir(name)
}

func TestAFileThatGrowsAgainAtEachMendDoesNotOutlastTheLinger(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	disk := &busyDisk{FS: l.disk}
	l.cfg.Disk = disk
	grow := func() { _ = os.Truncate(l.cfg.Out, int64(len(l.data))+1) } // the mend takes the name away for a moment
	done, err := l.run(time.Hour, func(n *Node, _ func()) {
		grow()
		disk.grow.Store(&grow)
		n.pieces.(*pipeline.Disk).CheckShapes()
		n.leave()
	})
	if !done || err == nil {
		t.Errorf("done is %t, and the run ended with: %v", done, err)
	}
}
