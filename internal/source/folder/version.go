package folder

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/tripwire"
)

// ETag derives a strong ETag from whatever identifies a version.
func ETag(identity ...any) string {
	sum := sha256.Sum256(fmt.Appendln(nil, identity...))
	return fmt.Sprintf(`"%x"`, sum[:12])
}

// version includes the change time, since copying tools set the modification time back. It leaves
// out the device, whose number differs between the machines that mount one file system.
func version(st *unix.Stat_t) string { return ETag(st.Ino, st.Size, st.Mtim.Nano(), st.Ctim.Nano()) }

// versionWithoutInode is for a mount that may number its files afresh each time.
func versionWithoutInode(st *unix.Stat_t) string {
	return ETag(st.Size, st.Mtim.Nano(), st.Ctim.Nano())
}

func modTime(st *unix.Stat_t) int64 { return dataset.ModTimeOf(time.Unix(st.Mtim.Unix())) }

// A timekeeping says whether a file system keeps a change time that no program can set.
type timekeeping int

const (
	// unsureTimes prove nothing. An image has the times that its builder chose, FUSE may make them up,
	// and on tmpfs a write through a mapping moves none.
	unsureTimes timekeeping = iota
	// unsureInodes are unsureTimes on a mount that may make up its inode numbers too, as sshfs does.
	unsureInodes
	// fineTimes are set by a kernel, which gives them a fraction of a second. A time with no fraction may be a builder's.
	fineTimes
	// clusterTimes are set by the servers of a cluster's file system, which may count whole seconds.
	clusterTimes
	// layeredTimes are an overlay's, which passes on the times of each file's own layer.
	layeredTimes
)

// timekeepingAt is the function of that name, but remembers each device's answer.
func (r *Root) timekeepingAt(path string, st *unix.Stat_t) timekeeping {
	if kept, known := r.devices.Load(st.Dev); known {
		return kept.(timekeeping)
	}
	kept, err := r.askDisk(path, uint64(st.Dev))
	if err == nil {
		r.devices.Store(st.Dev, kept)
	}
	return kept
}

// ForgetDevices drops what is known of each disk, unless it did so within an interval. Another file system may be mounted under the same number.
func (r *Root) ForgetDevices(interval time.Duration) {
	if last := r.forgotten.Load(); last == nil || time.Since(*last) >= interval {
		r.devices.Clear()
		r.mount.Store(nil)
		r.forgotten.Store(new(time.Now()))
	}
}

// Mount returns the time within which the change times of the Root's files prove anything. ForgetDevices has it asked for again.
func (r *Root) Mount() dataset.Mount {
	m := r.mount.Load()
	if m == nil {
		m = new(mountAt(r.folder + r.single))
		r.mount.Store(m)
	}
	return *m
}

// Device returns that of the file's disk.
func (f *File) Device() uint64 { return f.device }

// hasChangeTime reports whether the file at path has a change time that no program can set.
func hasChangeTime(path string, st *unix.Stat_t, kept timekeeping) bool {
	if kept == layeredTimes {
		return st.Ctim.Nsec != 0 && (st.Ctim != st.Mtim || hasBirthTime(path))
	}
	return kept == clusterTimes || kept == fineTimes && st.Ctim.Nsec != 0
}

// describe returns the plain file of this name, which lies at path.
func (r *Root) describe(name, path string, st *unix.Stat_t) dataset.File {
	r.noteChange(time.Unix(st.Ctim.Unix()))
	kept := r.timekeepingAt(path, st)
	f := dataset.File{Name: name, Size: st.Size, Mode: dataset.KnownPerm(fs.FileMode(st.Mode)), Version: version(st), Dated: !hasChangeTime(path, st, kept), ModTime: modTime(st)}
	if kept == unsureInodes {
		f.Version = versionWithoutInode(st)
	}
	return f
}

// Two writes within one tick of a file system's clock get the same change time. Lustre's tick is a second, and most others' is the kernel's.
const fineTick, coarseTick = 20 * time.Millisecond, 2 * time.Second

func tickOf(changed time.Time) time.Duration {
	if changed.Nanosecond() == 0 {
		return coarseTick
	}
	return fineTick
}

// tickOver returns when the tick of a change will be over, in Unix nanoseconds. A server's clock may be ahead.
func tickOver(changed time.Time) int64 {
	return min(changed.UnixNano(), time.Now().UnixNano()) + int64(tickOf(changed))
}

func (r *Root) noteChange(at time.Time) {
	over := tickOver(at)
	for was := r.settledAt.Load(); was < over && !r.settledAt.CompareAndSwap(was, over); was = r.settledAt.Load() {
	}
}

// settle waits until no file that has been described can be written again under the same version.
func (r *Root) settle(ctx context.Context) error {
	if wait := time.Until(time.Unix(0, r.settledAt.Load())); wait > 0 {
		return backoff.Sleep(ctx, min(wait, coarseTick))
	}
	return nil
}

// Outlast is settle for one file, so that a file which keeps changing holds up no other. A server calls it before it reads.
func (r *Root) Outlast(f *File) {
	over := tickOver(f.changed)
	if f.changed.After(time.Now()) {
		if tickOf(f.changed) == fineTick { // too short to be worth a note
			return
		}
		first, _ := r.postdated.LoadOrStore(f.changed.Unix(), over)
		over = first.(int64)
	}
	time.Sleep(time.Until(time.Unix(0, over)))
}

// A File is one version of a plain file, open for reading.
type File struct {
	dataset.File
	file    *os.File
	opened  string // its version with the inode, which lasts while it is open
	layered bool   // it is on an overlay
	changed time.Time
	device  uint64
}

// ReadAt reads the file only as long as it keeps its version, so that a write in mid-answer cannot put new bytes under an old one.
func (f *File) ReadAt(b []byte, off int64) (n int, err error) {
	raw, err := f.file.SyscallConn()
	if err != nil {
		return 0, err
	}
	// A read that its caller has left behind can meet Close. Control keeps the descriptor from passing to another file meanwhile.
	if closed := raw.Control(func(uintptr) { n, err = f.readAt(b, off) }); closed != nil {
		return 0, closed
	}
	return n, err
}

func (f *File) readAt(b []byte, off int64) (int, error) {
	protect(f.file, off, len(b), f.layered)
	n, err := f.file.ReadAt(b, off)
	var st unix.Stat_t
	if err := unix.Fstat(int(f.file.Fd()), &st); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: f.Name, Err: err}
	} else if version(&st) != f.opened {
		return 0, Changed(f.Name)
	}
	return n, err
}

// Protect does for the whole file at once what ReadAt does for each range, which is then quicker.
func (f *File) Protect() { protect(f.file, 0, 0, f.layered) }

// IsHole reports whether the file is known to have no data in a range.
func (f *File) IsHole(from, to int64) bool {
	data, err := unix.Seek(int(f.file.Fd()), from, unix.SEEK_DATA)
	return err == unix.ENXIO || err == nil && data >= to
}

// FormerVersion returns what release dea0d410 called the file's version.
func (f *File) FormerVersion() string { return f.opened }

// Mark returns what can later show that the file has had no writer since now.
func (f *File) Mark() tripwire.Mark { return tripwire.MarkOf(f.file) }

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }

// Changed is the backend.ErrChanged of a file that was written to during a read.
func Changed(name string) error {
	return backend.Mark(fmt.Errorf("%q changed while it was being read; try again once it is complete", name), backend.ErrChanged)
}
