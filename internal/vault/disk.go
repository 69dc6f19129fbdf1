package vault

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/folder"
)

// disk is a file or a folder on this machine. Every version that it gives can be relied on:
// where a file's times prove nothing, or prove nothing after a power cut, the version follows the file's bytes.
type disk struct {
	*folder.Root
	prints   *fingerprints
	editions *editions
}

// OnDisk returns the file or folder at path.
func OnDisk(path string) (Data, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	root, err := folder.NewRoot(path, info.IsDir())
	if err != nil {
		return nil, err
	}
	return disk{root, new(fingerprints), newEditions()}, nil
}

func (d disk) Open(name string) (*Object, error) { return d.open(name, true) }

// OpenToRead is Open, but does not hash a whole file again only to serve a part of it.
// It may return a version that is out of date, and then a read of any byte that has changed fails.
func (d disk) OpenToRead(name string) (*Object, error) { return d.open(name, false) }

func (d disk) open(name string, fresh bool) (*Object, error) {
	d.ForgetDevices(time.Second) // Not for each read, since on Lustre it takes a question to every server.
	f, err := d.Root.Open(name)
	if err != nil {
		return nil, err
	}
	o := &Object{File: f.File, ReaderAt: f, close: f.Close}
	o.Dated = false
	switch err := d.identify(o, f, fresh); {
	case errors.Is(err, backend.ErrChanged): // The file is being written, so this version is gone already.
		o.Version, o.ReaderAt = folder.ETag("gone", f.Version), failing{err}
	case err != nil:
		f.Close()
		return nil, unhashed{err}
	}
	return o, nil
}

// unhashed is the error of a file that can be opened, but not read to its end.
type unhashed struct{ error }

func (u unhashed) Unwrap() error { return u.error }

// identify gives an object a version that follows its bytes, unless its change time does so for good.
func (d disk) identify(o *Object, f *folder.File, fresh bool) (err error) {
	if f.Dated && f.Size > 0 {
		p, err := d.prints.of(f, fresh)
		if err == nil {
			o.Version, o.ReaderAt = p.version, checked{f, p}
		}
		return err
	}
	d.Outlast(f)
	if mount := d.Mount(); mount.ID != 0 && f.Size > 0 {
		o.Version, err = d.editions.of(f, mount)
	}
	return err
}

// failing is a file of which no byte can be read.
type failing struct{ err error }

func (f failing) ReadAt([]byte, int64) (int, error) { return 0, f.err }

// unopened is Folder, with versions that cannot be relied on.
func (d disk) unopened(top, prefix string) ([]dataset.File, error) {
	files, err := d.Root.Folder(top, prefix, folder.FollowWithinRoot)
	return slices.DeleteFunc(files, func(f dataset.File) bool { return f.Mode == fs.ModeIrregular }), err
}

func (d disk) Folder(top, prefix string) ([]dataset.File, error) {
	if prefix == top {
		d.ForgetDevices(0)
	}
	files, err := d.unopened(top, prefix)
	if err != nil {
		return nil, err
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	mount := d.Mount()
	for i, f := range files {
		if version, ok := d.editions.known(f, mount); ok {
			files[i].Version = version
		} else if f.Dated || mount.ID != 0 && f.Size > 0 {
			workers.Go(func() error { return d.describeByBytes(&files[i]) })
		}
	}
	return files, workers.Wait()
}

// describeByBytes replaces a listed file's description with the one that Open gives.
// A file that is gone, that the vault may not read, or that has a bad block keeps a version that no read will match.
func (d disk) describeByBytes(f *dataset.File) error {
	f.Dated = false
	o, err := d.Open(f.Name)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.As(err, new(unhashed)) {
		return nil
	} else if err != nil {
		return err
	}
	*f = o.File
	return o.Close()
}
