package state

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"mete/internal/disk"
	"mete/internal/scratch"
)

// Lock keeps other processes away from an output until it is closed. Take it
// before a store is opened. It creates the output's parent folders. A nil fsys means OS.
func Lock(fsys disk.FS, out string) (io.Closer, error) {
	return LockContext(context.Background(), fsys, out, slog.New(slog.DiscardHandler))
}

// LockContext is Lock for a caller that can be stopped. On a shared disk it may wait a minute for a dead machine's claim to lapse.
func LockContext(ctx context.Context, fsys disk.FS, out string, log *slog.Logger) (io.Closer, error) {
	s, err := FolderOf(fsys, out)
	if err != nil {
		return nil, err
	}
	if err := s.Create(); err != nil {
		return nil, err
	}
	lock, err := s.lock(ctx, func() {
		log.Warn("a process on another machine has had this output, and is silent; waiting to be sure that it has ended", "out", out, "for", claimLife)
	})
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("%s is %w; stop that one, or choose another output", out, disk.ErrLocked)
	}
	return lock, disk.Explain(err)
}

// heldLocks has this process's heldLock for each output, as Locate names it, and for each such output's state folder.
var heldLocks sync.Map

type heldLock struct {
	Folder
	file   io.Closer
	fileID uint64
	// withdraw, if not nil, ends the folder's use for scratch files.
	withdraw func()
	// claim is "" on a local disk.
	claim        Name
	stopRenewing func()
	renewed      atomic.Pointer[time.Time] // when the last renewal that succeeded began
	released     atomic.Bool
}

func (s Folder) lock(ctx context.Context, waiting func()) (io.Closer, error) {
	s.FS = disk.Fenced(s.FS, nil) // an earlier claim may have been forfeited
	file, err := s.takeLock()
	if err != nil || !disk.Real(s.FS) { // simulated disks share their paths
		return file, err
	}
	info, err := s.FS.Stat(s.Path(LockFile))
	l := &heldLock{Folder: s, file: file, fileID: info.ID}
	if err == nil && !disk.Local(s.Dir) {
		err = l.addClaim(ctx, s.claimant(), waiting)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	l.withdraw = scratch.Offer(s.Dir)
	heldLocks.Store(s.Out, l)
	heldLocks.Store(s.Dir, l)
	return l, nil
}

func (l *heldLock) addClaim(ctx context.Context, self claimant, waiting func()) (err error) {
	if l.claim, err = l.Folder.claim(ctx, self, waiting); err != nil {
		return err
	}
	ctx, l.stopRenewing = context.WithCancel(context.WithoutCancel(ctx))
	go l.keepRenewing(ctx)
	return nil
}

func (l *heldLock) Close() error {
	heldLocks.CompareAndDelete(l.Out, l)
	heldLocks.CompareAndDelete(l.Dir, l)
	return l.release()
}

// Forfeit lets go of a lock, for a process that runs on. Until the lock is closed or taken again, CheckLock fails, and so does the fence of a claim.
func Forfeit(lock io.Closer) { _ = lock.(*heldLock).release() }

func (l *heldLock) release() error {
	if l.released.Swap(true) {
		return nil
	}
	if l.withdraw != nil {
		l.withdraw()
	}
	if l.claim != "" {
		l.stopRenewing()
		_ = l.FS.Remove(l.Path(l.claim)) // or else it lapses
	}
	_ = syscall.Flock(int(disk.LockFile(l.file).Fd()), syscall.LOCK_UN) // a child that is being started has the file open too
	return l.file.Close()
}

// ErrLockLost means that another process may now be working on the output.
var ErrLockLost = errors.New("another process may be using it now; run mete again")

// CheckLock fails if this process has taken the lock that covers an output, and that no longer keeps others away.
func (s Folder) CheckLock() error {
	if l := lockCovering(s.Out); l != nil {
		return l.check()
	}
	return nil
}

// Claimed reports whether this process holds the output by a claim, which can lapse while it runs.
func (s Folder) Claimed() bool {
	l := lockCovering(s.Out)
	return l != nil && l.claim != ""
}

// Locked returns the folder whose lock this process holds for the output. An agent has one for all its versions.
func (s Folder) Locked() Folder {
	if l := lockCovering(s.Out); l != nil {
		return At(s.FS, l.Out)
	}
	return s
}

// lockCovering returns the lock that this process holds for an output, or nil.
func lockCovering(out string) *heldLock {
	if versions, ok := pinned.Load(filepath.Dir(out)); ok {
		out = versions.(*Pinned).Name
	}
	held, _ := heldLocks.Load(out)
	l, _ := held.(*heldLock)
	return l
}

func (l *heldLock) check() error {
	if l.released.Load() {
		return fmt.Errorf("the lock of %s was lost, so %w", l.Out, ErrLockLost)
	} else if l.claim != "" {
		began := time.Now()
		err := l.renew(l.claim)
		if err == nil {
			l.renewed.Store(&began)
		}
		if !isGone(err) {
			return err
		}
		l.renewed.Store(nil)
		return fmt.Errorf("the claim on %s is gone, as after a pause of %v, so %w", l.Out, claimLife, ErrLockLost)
	}
	if info, exists, err := disk.Stat(l.FS, l.Path(LockFile)); err != nil || exists && info.ID == l.fileID {
		return err
	}
	return fmt.Errorf("the lock of %s has been deleted or moved, so %w", l.Out, ErrLockLost)
}

// InUse reports whether a process has an output's lock, whoever runs it. It makes nothing.
// The process may be of an earlier release.
func InUse(out string) bool { return LockFile.Locked(out) || lockFolder.Locked(out) }

// Locked is InUse for any lock in an output's state folder.
func (n Name) Locked(out string) bool {
	lock, err := os.OpenFile(n.In(Dir(out)), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer lock.Close()
	defer syscall.Flock(int(lock.Fd()), syscall.LOCK_UN) // see heldLock.Close
	return errors.Is(syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// Lock locks this file in an output's state folder, until it is closed by this process and by all that inherit it.
func (n Name) Lock(out string) (*os.File, error) {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return nil, err
	}
	lock, err := s.FS.Lock(s.Path(n))
	if err != nil {
		return nil, err
	}
	return disk.LockFile(lock), nil
}
