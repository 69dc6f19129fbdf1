package folder

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/backend"
)

// A Path is the backend for a file or a tree that every node has mounted. See journal/path-sources.md.
type Path struct {
	root   *Root
	path   string // absolute; a tree's ends in "/"
	object string // the path by which all peers know it
	tree   bool
	memory backend.Memory
}

// New returns the backend for a path, which is a tree's if it ends in "/". It reads nothing.
func New(path string, o backend.Options) (*Path, error) {
	tree := strings.HasSuffix(path, "/")
	root, err := NewRoot(path, tree)
	if err != nil {
		return nil, err
	}
	if path = filepath.Join(root.folder, root.single); tree && path != "/" {
		path += "/"
	}
	return &Path{root: root, path: path, object: cmp.Or(o.Canonical, path), tree: tree}, nil
}

// Traits has no Address, since no folder answers for a missing name with a maintenance page.
func (p *Path) Traits() backend.Traits { return backend.Traits{Tree: p.tree, Protected: true} }

// List walks the tree twice, unless the first walk agrees with the last listing.
func (p *Path) List(ctx context.Context) (backend.Listing, error) {
	for range 2 {
		l, err := p.walk(ctx)
		if err == nil {
			err = p.root.settle(ctx)
		}
		if err != nil || p.memory.Swap(l.Pages) {
			return l, err
		}
	}
	return backend.Listing{}, p.explain("", backend.ErrUnsteady)
}

func (p *Path) walk(ctx context.Context) (l backend.Listing, err error) {
	var tree backend.TreeBuilder
	var others []string
	err = Walk(func(prefix string) ([]dataset.File, error) {
		if !backend.Wanted(ctx, prefix) {
			return nil, nil
		}
		v, err := p.readFolder(prefix)
		if prefix == "" {
			l.TopMode = v.mode
		} else if backend.Absent(err) {
			err = p.explain(prefix, backend.ErrUnsteady)
		}
		l.Pages = append(l.Pages, backend.Page{Kind: backend.FolderPage, Name: prefix, Entries: len(v.files), Sum: backend.SumOf(v)})
		return v.files, cmp.Or(ctx.Err(), err)
	}, func(f dataset.File) error {
		if f.Mode == fs.ModeIrregular {
			others = append(others, f.Name)
			return nil
		} else if f.Mode.IsRegular() {
			f.Object = p.object + f.Name
		}
		return tree.Add(f)
	})
	if err != nil {
		return l, err
	} else if len(tree.Added()) == 0 {
		return l, p.explain("", fmt.Errorf("%w: the folder is empty; check that its file system is mounted", backend.ErrNotFound))
	}
	if l.Complete = true; len(others) > 0 {
		l.Gaps = []string{fmt.Sprintf("%d of the tree's entries, such as %q, are sockets, pipes or devices, and are left out", len(others), others[0])}
	}
	slices.SortFunc(l.Pages, func(a, b backend.Page) int { return strings.Compare(a.Name, b.Name) })
	l.Files, err = tree.Finish()
	return l, err
}

// A view is one folder at one moment. It leaves out the seal, which is watched apart.
type view struct {
	mode  fs.FileMode
	files []dataset.File
}

func (p *Path) readFolder(prefix string) (v view, err error) {
	if v.mode, err = p.root.FolderMode(prefix); err == nil {
		v.files, err = p.root.Folder("", prefix, KeepLinks)
	}
	v.files = slices.DeleteFunc(v.files, func(f dataset.File) bool { return f.Name == seal.TreeName })
	return v, p.explain(prefix, err)
}

func (p *Path) Peek(_ context.Context, page backend.Page) (dataset.Hash, error) {
	v, err := p.readFolder(page.Name)
	if err != nil {
		return dataset.Hash{}, err
	}
	return backend.SumOf(v), nil
}

// Stat opens the file, since only that makes an NFS client ask its server.
func (p *Path) Stat(ctx context.Context, f dataset.File, _ backend.StatOptions) (dataset.File, error) {
	file, err := p.open(f)
	if err != nil {
		return f, err
	}
	defer file.Close()
	if file.Size == 0 { // no later read would show that to be false, as it is in /proc
		if n, _ := file.ReadAt(make([]byte, 1), 0); n > 0 {
			return f, p.explain(backend.Suffix(f, p.tree), fmt.Errorf("%w: its file system calls it empty, but it is not; copy it to a disk first", backend.ErrUnsupported))
		}
	}
	f.Object, f.Size, f.Version, f.Dated = p.object+backend.Suffix(f, p.tree), file.Size, file.Version, file.Dated
	if !f.Seal {
		f.Mode = file.Mode
	}
	return f, p.root.settle(ctx)
}

func (p *Path) Stamp(ctx context.Context, f dataset.File) (dataset.Hash, error) {
	f, err := p.Stat(ctx, f, backend.StatOptions{})
	if err != nil {
		return dataset.Hash{}, err
	}
	return backend.SumOf(f.Version), nil
}

// Open does not call its answer Immutable: each read checks the version, but on NFS only against this machine's cache.
func (p *Path) Open(_ context.Context, f dataset.File, off, n int64) (*backend.Answer, error) {
	file, err := p.open(f)
	switch {
	case err != nil && n == backend.WholeFile:
		return nil, err
	case backend.Absent(err):
		err = p.explain(backend.Suffix(f, p.tree), backend.Vanished(err))
	case err != nil:
	case n == backend.WholeFile:
		n = file.Size
	case backend.Pinned(f) && file.Version != f.Version, file.Size != f.Size && !f.Seal: // a seal's Size may have been cut down to its table
		file.Close()
		err = p.explain(backend.Suffix(f, p.tree), fmt.Errorf("%w; run again to sync the new version", backend.ErrChanged))
	}
	if err != nil {
		return nil, backend.Mark(err, backend.ErrNotSent)
	}
	return &backend.Answer{ReadCloser: struct {
		io.Reader
		io.Closer
	}{bufio.NewReaderSize(io.NewSectionReader(file, off, n), int(min(n, readBytes))), file}, Sized: true, Unencoded: true, Protected: true}, nil
}

// readBytes is the most that one system call reads. Callers take a chunk at a time, which is too little for a network file system.
const readBytes = 1 << 20

func (p *Path) open(f dataset.File) (*File, error) {
	suffix := backend.Suffix(f, p.tree)
	file, err := p.root.Open(p.root.single + suffix)
	if err != nil && suffix == "" {
		if info, err := os.Stat(p.path); err == nil && info.IsDir() {
			return nil, p.explain("", backend.ErrFolder)
		}
	}
	return file, p.explain(suffix, err)
}

// explain names the path that an error is about, and marks those that waiting will not cure.
func (p *Path) explain(suffix string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR), errors.Is(err, syscall.ELOOP), errors.Is(err, syscall.ENXIO):
		err = fmt.Errorf("%w; check the path, and that its file system is mounted", backend.ErrNotFound)
	case errors.Is(err, fs.ErrPermission):
		err = fmt.Errorf("%w; check that this user may read it", backend.ErrDenied)
	case errors.Is(err, errNameNotUTF8), errors.Is(err, errTargetNotUTF8):
		err = fmt.Errorf("%w: %q", backend.ErrUnsupported, err)
	}
	return fmt.Errorf("%s: %w", p.path+suffix, err)
}
