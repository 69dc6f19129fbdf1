package disk

import (
	"io"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// An Account is where the processes that share a tight disk say how many inodes they still need, since no call can reserve those.
//
// Each entry is a read lock on a range of the disk's mount point, and its length is the number. So any user can make one,
// it takes no room, and it ends with its process. A nil Account has no entries, and takes none.
type Account struct {
	top         *os.File
	own, offset int64 // where this process's entries begin, and this one
}

// The range of an entry begins at a multiple of entrySpan, within the processSpan of its process.
const entrySpan, processSpan, processes = 1 << 32, 1 << 42, 1 << 20

var (
	thisProcess = rand.Int64N(processes) // IDs repeat between containers
	entries     atomic.Int64
)

// OpenAccount returns the account of the disk that a path is on, or nil if it has none.
func OpenAccount(fsys FS, path string) *Account {
	if _, real := fsys.(osFS); !real {
		return nil
	}
	top, err := os.Open(MountPoint(path))
	if err != nil {
		return nil
	}
	own := thisProcess * processSpan
	return &Account{top, own, own + entries.Add(entrySpan)%processSpan}
}

// Close ends this entry.
func (a *Account) Close() {
	if a != nil {
		a.top.Close()
	}
}

// TakeTurn lets one caller at a time read the account and add to it. It waits for a paused process only so long.
func (a *Account) TakeTurn() (end func()) {
	const patience, poll = 2 * time.Second, 5 * time.Millisecond
	if a == nil {
		return func() {}
	}
	for waited := time.Duration(0); waited < patience && unix.Flock(int(a.top.Fd()), unix.LOCK_EX|unix.LOCK_NB) == unix.EWOULDBLOCK; waited += poll {
		time.Sleep(poll)
	}
	return func() { _ = unix.Flock(int(a.top.Fd()), unix.LOCK_UN) }
}

// Enter makes or changes this entry. If the disk refuses the lock, other processes merely do not know of it.
func (a *Account) Enter(inodes int64) {
	if a != nil {
		length := min(max(inodes, 1), entrySpan-2) // a gap keeps two entries apart
		_ = unix.FcntlFlock(a.top.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: a.offset, Len: length})
		_ = unix.FcntlFlock(a.top.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: a.offset + length, Len: entrySpan - length})
	}
}

// Others returns how many inodes other processes still need. It is zero only if they have no entry.
func (a *Account) Others() int64 {
	if a == nil {
		return 0
	}
	return a.sum(0, a.own) + a.sum(a.own+processSpan, processes*processSpan)
}

// sum adds up the entries in a range. The kernel names any one lock in that, so both sides of it are searched.
func (a *Account) sum(from, to int64) int64 {
	found := unix.Flock_t{Type: unix.F_WRLCK, Whence: io.SeekStart, Start: from, Len: to - from}
	if from >= to || unix.FcntlFlock(a.top.Fd(), unix.F_OFD_GETLK, &found) != nil || found.Type == unix.F_UNLCK {
		return 0
	} else if found.Start%entrySpan != 0 || found.Len == 0 || found.Len >= entrySpan { // some other program's lock
		return 0
	}
	return a.sum(from, found.Start) + found.Len + a.sum(found.Start+entrySpan, to)
}
