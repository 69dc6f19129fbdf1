package seal

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"mete/internal/dataset"
)

// This file makes the system calls of a Folder. A tree may have millions of small files, so each takes as few as it can.

// An observation is what Scan saw of an entry.
type observation struct {
	name           string
	mode           fs.FileMode
	Size, Modified int64
	// These are set for a plain file, since copying tools set its mtime back.
	Changed       int64
	Device, Inode uint64
}

func observe(name string, st *unix.Stat_t) observation {
	e := observation{name: name, mode: fs.FileMode(st.Mode).Perm(), Size: st.Size, Modified: dataset.ModTimeOf(time.Unix(st.Mtim.Unix()))}
	switch st.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		e.Changed, e.Device, e.Inode = st.Ctim.Nano(), uint64(st.Dev), st.Ino
	case unix.S_IFDIR:
		e.mode |= fs.ModeDir
	case unix.S_IFLNK:
		e.mode |= fs.ModeSymlink
	default:
		e.mode |= fs.ModeIrregular
	}
	return e
}

// observeAt describes what a path leads to.
func observeAt(name, path string) (observation, error) {
	var st unix.Stat_t
	if err := uninterrupted(func() error { return unix.Stat(path, &st) }); err != nil {
		return observation{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return observe(name, &st), nil
}

func uninterrupted(call func() error) (err error) {
	for err = call(); err == unix.EINTR; {
		err = call()
	}
	return err
}

// A walked folder has its entries in order of name, and what was found in those that are folders.
type walked struct {
	entries []observation
	below   []*walked
}

// walkTree describes all below a folder, on all cores. It follows no link.
func walkTree(root string) (*walked, error) {
	workers, ctx := errgroup.WithContext(context.Background())
	workers.SetLimit(max(localFiles, runtime.GOMAXPROCS(0))) // on a network file system each waits for its server
	var walk func(w *walked, prefix string) error
	walk = func(w *walked, prefix string) (err error) {
		if w.entries, err = readFolder(workers, root+"/"+prefix, prefix); err != nil || ctx.Err() != nil {
			return err
		}
		for _, e := range w.entries {
			if !e.mode.IsDir() {
				continue
			}
			inner := new(walked)
			w.below = append(w.below, inner)
			if next := func() error { return walk(inner, e.name+"/") }; !workers.TryGo(next) {
				if err := next(); err != nil {
					return err
				}
			}
		}
		return nil
	}
	top := new(walked)
	workers.Go(func() error { return walk(top, "") })
	return top, workers.Wait()
}

// readFolder describes a folder's entries. Idle workers help with a large one.
func readFolder(workers *errgroup.Group, path, prefix string) ([]observation, error) {
	const batch = 4096
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	entries, fd := make([]observation, len(names)), int(dir.Fd())
	failures := make([]error, len(names)/batch+1)
	var batches sync.WaitGroup
	for first := 0; first < len(names); first += batch {
		batches.Add(1)
		stat := func() error {
			defer batches.Done()
			var st unix.Stat_t
			for i := first; i < min(first+batch, len(names)); i++ {
				if err := uninterrupted(func() error { return unix.Fstatat(fd, names[i], &st, unix.AT_SYMLINK_NOFOLLOW) }); err != nil {
					failures[first/batch] = &fs.PathError{Op: "lstat", Path: path + names[i], Err: err}
					break
				}
				entries[i] = observe(prefix+names[i], &st)
			}
			return nil
		}
		if first+batch >= len(names) || !workers.TryGo(stat) {
			_ = stat()
		}
	}
	batches.Wait()
	return entries, cmp.Or(failures...)
}

// each visits every entry, a folder just before its contents.
func (w *walked) each(visit func(observation) error) error {
	below := w.below
	for _, e := range w.entries {
		err := visit(e)
		if err == nil && e.mode.IsDir() {
			err, below = below[0].each(visit), below[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *walked) count() int {
	n := len(w.entries)
	for _, inner := range w.below {
		n += inner.count()
	}
	return n
}

// An OpenFile is one of a Folder's. It is a bare descriptor, as an os.File would cost a small file more than its bytes do.
type OpenFile struct {
	ctx  context.Context // once that has ended, reads fail
	fd   int
	path string
}

// Open returns the publisher's own bytes of a file.
func (f *Folder) Open(ctx context.Context, name string) (*OpenFile, error) {
	file := &OpenFile{ctx: ctx, path: f.path(name)}
	err := uninterrupted(func() (err error) {
		file.fd, err = unix.Open(file.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: file.path, Err: err}
	}
	return file, nil
}

// Name returns the file's path.
func (f *OpenFile) Name() string { return f.path }

// Fd returns the descriptor, which lasts until Close.
func (f *OpenFile) Fd() int { return f.fd }

func (f *OpenFile) Read(buf []byte) (n int, err error) {
	if err := f.ctx.Err(); err != nil {
		return 0, err
	}
	err = uninterrupted(func() (err error) {
		n, err = unix.Read(f.fd, buf)
		return err
	})
	if err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: err}
	} else if n == 0 && len(buf) > 0 {
		return 0, io.EOF
	}
	return n, nil
}

// Close may be called more than once.
func (f *OpenFile) Close() error {
	fd := f.fd
	if f.fd = -1; fd < 0 {
		return nil
	}
	return unix.Close(fd)
}
