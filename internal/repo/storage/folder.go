package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/source/backend"
)

// A Folder is a Store on a file system that has hard links. But for FUSE it takes no lock, so a process that is paused or killed holds up no other.
type Folder struct {
	fsys disk.FS
	root string
	// Private has the top folder made so that only this user can enter it, if it does not exist yet.
	Private bool
	// User is who writes. Only root, or 0, can keep the owner of the pointer.
	User int
	Volume

	making   sync.Mutex // held to make a folder
	mu       sync.Mutex
	unsynced map[string]bool // the folders whose names must be made durable before the next Swap
}

// NewFolder returns the store at an absolute path, which need not exist. It writes nothing.
func NewFolder(fsys disk.FS, root string) (*Folder, error) {
	root, err := fsys.Resolve(root)
	return &Folder{fsys: fsys, root: path.Clean(root), unsynced: map[string]bool{}}, err
}

func (f *Folder) path(key string) string { return path.Join(f.root, key) }

// Read gives a hash of the bytes as their version.
func (f *Folder) Read(_ context.Context, key string) ([]byte, string, error) {
	data, err := disk.ReadFile(f.fsys, f.path(key))
	if disk.Missing(err) {
		return nil, "", fmt.Errorf("%s: %w", f.path(key), ErrAbsent)
	}
	return data, hashOf(data), err
}

func (f *Folder) Open(_ context.Context, key string) (io.ReadCloser, error) {
	file, err := f.fsys.OpenFile(f.path(key), os.O_RDONLY)
	if disk.Missing(err) {
		return nil, fmt.Errorf("%s: %w", f.path(key), ErrAbsent)
	} else if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, 0, math.MaxInt64), file}, nil
}

func hashOf(data []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(data)) }

func (f *Folder) temp(key, id string) string { return f.path(tempKey(key, id)) }

func (f *Folder) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	temp := f.temp(key, rand.Text())
	defer f.fsys.Remove(temp)
	if err := f.write(ctx, temp, size, body); err != nil {
		return err
	}
	f.syncLater(path.Dir(temp))
	return f.link(temp, f.path(key))
}

// link gives a temporary file a second name, unless that is taken.
func (f *Folder) link(temp, name string) error {
	switch err := f.fsys.Link(temp, name); {
	case errors.Is(err, fs.ErrExist):
		return ErrCondition
	case disk.Missing(err): // another command has cleared it away
		return backend.Mark(err, ErrStartAgain)
	case errors.Is(err, errors.ErrUnsupported) || errors.Is(err, fs.ErrPermission):
		if _, taken, _ := disk.Stat(f.fsys, name); taken { // sshfs has one error for every refused link
			return ErrCondition
		}
		return fmt.Errorf("%w; a repository's folder must be on a file system that has hard links", err)
	default:
		return disk.Explain(err)
	}
}

const copyBytes = 1 << 20

var copyBuffers = sync.Pool{New: func() any { return new([copyBytes]byte) }}

// write makes a new file durably, but for its name.
func (f *Folder) write(ctx context.Context, name string, size int64, body io.Reader) (err error) {
	model, err := f.ownModel()
	if err != nil {
		return err
	}
	flags := os.O_RDWR | os.O_CREATE | os.O_EXCL
	if model != nil && !model.OpenToAll(disk.Read) { // whoever opened the file before conform could read all that follows
		flags |= disk.OwnerOnly
	}
	file, err := f.fsys.OpenFile(name, flags)
	if disk.Missing(err) {
		if err = f.makeFolder(path.Dir(name), model); err == nil {
			file, err = f.fsys.OpenFile(name, flags)
		}
	}
	if err != nil {
		return disk.Explain(err)
	}
	defer func() { err = disk.Explain(cmp.Or(err, file.Close())) }()
	if model != nil {
		if err := f.conform(name, *model); err != nil && !disk.Missing(err) { // the caller finds out if it has been cleared away
			return err
		}
	}
	buf := copyBuffers.Get().(*[copyBytes]byte)
	defer copyBuffers.Put(buf)
	edited, _ := body.(Edited)
	var had []byte // is nil unless the file is a clone
	if edited != nil && f.clone(file, size, edited) {
		had = make([]byte, copyBytes)
	}
	for at := int64(0); at < size; at += copyBytes {
		part := buf[:min(size-at, copyBytes)]
		if _, err := io.ReadFull(body, part); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if had != nil && unmoved(edited, at, size) != "" && holds(file, at, part, had) {
			edited.Copied(int64(len(part)))
			continue
		} else if _, err := file.WriteAt(part, at); err != nil {
			return err
		}
		if size > copyBytes {
			file.Advise(disk.WriteBack, at, copyBytes) // so that the disk works while the next part is read
		}
	}
	if had != nil {
		err = file.Truncate(size)
	}
	return cmp.Or(err, file.Sync())
}

// unmoved returns the object that may have the part of a body at an offset in the same place, or "".
func unmoved(body Edited, at, size int64) string {
	if key, from, ok := body.Origin(at, min(size-at, copyBytes)); ok && from == at {
		return key
	}
	return ""
}

// clone reports whether it has made an empty file a clone of an object that has some of the body in the same place.
func (f *Folder) clone(file disk.File, size int64, body Edited) bool {
	for at := int64(0); at < size; at += copyBytes {
		if key := unmoved(body, at, size); key != "" {
			old, err := f.fsys.OpenFile(f.path(key), os.O_RDONLY)
			if err != nil {
				return false
			}
			defer old.Close()
			return file.Clone(old) == nil
		}
	}
	return false
}

// holds reports whether a file has some bytes at an offset. It reads them into buf.
func holds(file disk.File, at int64, want, buf []byte) bool {
	n, _ := file.ReadAt(buf[:len(want)], at)
	return bytes.Equal(buf[:n], want)
}

// syncLater has the next Swap make a folder durable, with those above it. Another process may have made them, and been killed.
func (f *Folder) syncLater(folder string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; !f.unsynced[folder]; folder = path.Dir(folder) {
		f.unsynced[folder] = true
	}
}

func (f *Folder) syncFolders() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var syncs errgroup.Group
	syncs.SetLimit(16)
	for folder := range f.unsynced {
		syncs.Go(func() error {
			if err := f.fsys.SyncDir(folder); len(folder) >= len(f.root) { // one above the top may be closed to this user, or on a read-only disk
				return err
			}
			return nil
		})
	}
	err := syncs.Wait()
	if err == nil {
		clear(f.unsynced)
	}
	return err
}

// Swap builds a conditional replacement from an exclusive link and a rename, since no file system has one.
//
// The writer stages its bytes in a file, and links that to the first free claim of a numbered series that belongs to the old version.
// At each claim that is taken it deletes the staged file of that claim's holder. It then checks the version, and renames its staged file
// over the object. So of two writers the one with the later claim either has deleted the other's file, whose rename then fails,
// or finds that the version has changed. That holds however long either is paused.
func (f *Folder) Swap(ctx context.Context, key, version string, data []byte) error {
	if err := f.syncFolders(); err != nil {
		return err
	}
	if version == "" {
		if err := f.Create(ctx, key, int64(len(data)), bytes.NewReader(data)); err != nil {
			return lostRace(err)
		}
		return f.syncFolders()
	}
	series := hashOf([]byte(version)) + "-"
	staged := func(data []byte) string { return f.temp(key, series+hashOf(data)) }
	defer f.fsys.Remove(staged(data))
	if err := f.write(ctx, staged(data), int64(len(data)), bytes.NewReader(data)); err != nil {
		return err
	}
	if f.FUSE {
		return f.swapAlone(ctx, key, version, staged(data), f.temp(key, series+"0"))
	}
	for n := 0; ; n++ {
		claim := f.temp(key, fmt.Sprint(series, n))
		if err := f.link(staged(data), claim); err == nil {
			break
		} else if !errors.Is(err, ErrCondition) {
			return lostRace(err)
		}
		rival, err := disk.ReadFile(f.fsys, claim)
		if err != nil {
			return lostRace(err)
		} else if len(rival) == 0 {
			return lockedOut(key, claim)
		}
		err = f.fsys.Remove(staged(rival))
		if err != nil && !disk.Missing(err) {
			return err
		}
	}
	folder, spent := path.Dir(f.path(key)), series
	names, _ := f.fsys.ReadDir(folder) // this also has an NFS client look at the folder anew
	_, now, err := f.Read(ctx, key)
	switch {
	case err == nil && now == version:
		if err := f.fsys.Rename(staged(data), f.path(key)); err != nil {
			return lostRace(err)
		}
		err, spent = f.fsys.SyncDir(folder), "" // names has nothing of a later version, and may have what killed writers of earlier ones left
	case err == nil || errors.Is(err, ErrAbsent):
		err = ErrCondition
	default:
		return err
	}
	// The version is gone for good, so its claims guard nothing.
	for _, name := range names {
		if strings.HasPrefix(name, path.Base(key)+"."+spent) && tempName.MatchString(name) {
			_ = f.fsys.Remove(path.Join(folder, name))
		}
	}
	return err
}

// lostRace explains a staged file or a claim that has gone.
func lostRace(err error) error {
	if disk.Missing(err) {
		return ErrCondition
	}
	return err
}

// List leaves out folders, and the lost+found of a disk that is given whole to the repository.
// Once there is a pointer, it also leaves out whatever is in a folder that is not the repository's.
func (f *Folder) List(ctx context.Context, visit func(Object) error) error {
	enters := func(folder string) bool { return folder != "lost+found" }
	if _, made, err := disk.Stat(f.fsys, f.path(repo.PointerName)); err != nil {
		return err
	} else if made {
		enters = ownFolder.MatchString
	}
	return f.list(ctx, "", enters, visit)
}

// ownFolder matches the folders in which a repo.Key can lie.
var ownFolder = regexp.MustCompile(`^(meta|data(/[0-9a-f]{2})?)$`)

func (f *Folder) list(ctx context.Context, folder string, enters func(string) bool, visit func(Object) error) error {
	names, err := f.fsys.ReadDir(f.path(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || ctx.Err() != nil {
		return cmp.Or(err, ctx.Err())
	}
	f.syncLater(f.path(folder))
	for _, name := range names {
		key := path.Join(folder, name)
		info, exists, err := disk.Stat(f.fsys, f.path(key))
		switch {
		case !exists || info.Type.IsDir() && !enters(key):
		case info.Type.IsDir():
			err = f.list(ctx, key, enters, visit)
		default:
			err = visit(objectOf(key, info.Size))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *Folder) Delete(_ context.Context, key string) error {
	if err := f.fsys.Remove(f.path(key)); !disk.Missing(err) {
		return err
	}
	return nil
}
