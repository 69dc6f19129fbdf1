package source

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/source/backend"
)

const (
	// busyPatience is how long a vault that has answered once may take over a later request, or over a listing of so many files.
	busyPatience, filesPerPatience = time.Minute, 100_000
	// fewFiles is the most that are asked about one by one without first trying a listing.
	fewFiles = 8
)

// CurrentModes returns what both a seal and the source now allow, for the top and for each entry that the source has closed since sealing.
// The top's name is empty. It returns nil if the source states no modes, and an error if one that does fails to answer.
// It is no answer if the source refuses the credentials, or shows none of the files, as a path does while it is unmounted.
// An entry that is denied or absent has fs.ModeTemporary. One whose mode is not known has no permissions.
// A file whose size is not the sealed one has fs.ModeAppend.
//
// Only a path and 'mete vault' state modes. Under a seal, any other web server gets nothing but ranged reads.
// So a server is asked only if one of its answers has shown what it is, or the caller knows.
func CurrentModes(ctx context.Context, s Source, sealed dataset.List, known bool) (map[string]fs.FileMode, error) {
	traits := s.Traits()
	isPath := traits.Origin == "" && path.IsAbs(traits.Object)
	first := sealed.IndexFunc(isData)
	if first < 0 || traits.Tree && traits.FolderMode == nil || !isPath && (traits.Origin == "" || !traits.OwnVault && !known) {
		return nil, nil
	}
	c := &modeCheck{Source: s, modes: map[string]fs.FileMode{}, patience: modePatience}
	if err := c.reachTop(ctx); err != nil {
		return nil, err
	} else if err := c.askAbout(ctx, sealed.At(first)); err != nil {
		return nil, err
	} else if !isPath && !s.Traits().OwnVault { // the server is of another kind, or a proxy has answered for it
		return nil, c.unlessFound()
	} else if c.patience = busyPatience; !traits.Tree {
		return c.modes, c.unlessFound()
	}
	var listing Listing
	if sealed.Len() > fewFiles {
		ctx, cancel := context.WithTimeout(ctx, busyPatience*time.Duration(1+sealed.Len()/filesPerPatience))
		var err error
		listing, err = s.List(backend.WithModesOnly(ctx)) // the files that it lacks are asked about
		if cancel(); (err == nil || Absent(err)) && len(listing.Files) == 0 && !c.found.Load() {
			return nil, c.unlessFound()
		}
	}
	listed := func(f dataset.File) bool {
		now, found := dataset.Find(listing.Files, f.Name)
		if found = found && now.Mode.Type() == f.Mode.Type() && now.Mode.Perm() != 0; found {
			c.narrow(f, now.Mode|resized(f, now.Size))
		}
		return found
	}
	group, tasks := backend.NewGroup(ctx)
	err := group.Run(func(yield func(backend.Task) bool) {
		for f := range sealed.Between(first+1, sealed.Len()) {
			if isData(f) && !listed(f) && !yield(func() error { return c.askAbout(tasks, f) }) {
				return
			}
		}
	})
	for f := range sealed.Values() { // after the files, since 'mete vault' gives the modes of the folders above each
		if err == nil && f.Mode.IsDir() && !listed(f) {
			err = c.askAboutFolder(ctx, f, f.Name+"/")
		}
	}
	if top := (dataset.File{Mode: fs.ModeDir}); listing.TopMode != 0 {
		c.narrow(top, listing.TopMode)
	} else if err == nil {
		err = c.askAboutFolder(ctx, top, "")
	}
	if err = cmp.Or(err, c.unlessFound()); err != nil {
		return nil, err
	}
	return c.modes, nil
}

func isData(f dataset.File) bool { return f.Mode.IsRegular() && !f.Seal }

// A modeCheck collects the result of CurrentModes.
type modeCheck struct {
	Source
	patience time.Duration
	found    atomic.Bool // the source has one of the sealed files

	mu    sync.Mutex
	modes map[string]fs.FileMode
}

// unlessFound returns an error unless the source has one of the sealed files.
func (c *modeCheck) unlessFound() error {
	if c.found.Load() {
		return nil
	}
	return errors.New("the vault shows none of the sealed files")
}

// reachTop fails if a path is absent, or a folder above it is closed to this user. That says nothing about the data's own modes.
func (c *modeCheck) reachTop(ctx context.Context) (err error) {
	if traits := c.Traits(); traits.Tree {
		ctx, cancel := context.WithTimeout(ctx, c.patience)
		defer cancel()
		_, err = traits.FolderMode(ctx, "")
	}
	return err
}

// ask repeats a request for a mode while the patience lasts. What is denied counts as closed, and what is absent has no known mode.
func (c *modeCheck) ask(ctx context.Context, f dataset.File, request func(context.Context) (fs.FileMode, error)) error {
	ctx, cancel := context.WithTimeout(ctx, c.patience)
	defer cancel()
	var now fs.FileMode
	var last error
	err := backend.Persist(backend.WithOnRetry(ctx, func(error, time.Duration) {}), func() error {
		if now, last = request(ctx); errors.Is(last, fs.ErrPermission) {
			return ErrDenied
		} else if disk.Missing(last) {
			return ErrNotFound
		}
		return last
	})
	switch {
	case err == nil:
		c.narrow(f, now)
	case Absent(err):
		c.note(f, fs.ModeTemporary)
	case errors.Is(err, ErrDenied) && (c.Traits().Origin == "" || Forbidden(err) && c.Traits().OwnVault):
		c.narrow(f, fs.ModeTemporary|0o700)
	case !Fatal(err) || errors.Is(err, ErrDenied):
		return cmp.Or(last, err)
	default: // the file is there, and has changed in some way
		c.found.Store(true)
		c.note(f, 0)
	}
	return nil
}

func (c *modeCheck) askAbout(ctx context.Context, f dataset.File) error {
	return c.ask(ctx, f, func(ctx context.Context) (fs.FileMode, error) {
		now, err := c.Stat(ctx, f.Name)
		return cmp.Or(now.Mode, c.Traits().FileMode) | resized(f, now.Size), err
	})
}

// resized returns the mark of a sealed file that now has another size, or else 0.
func resized(f dataset.File, size int64) fs.FileMode {
	if f.Mode.IsRegular() && size != f.Size {
		return fs.ModeAppend
	}
	return 0
}

func (c *modeCheck) askAboutFolder(ctx context.Context, f dataset.File, prefix string) error {
	return c.ask(ctx, f, func(ctx context.Context) (fs.FileMode, error) { return c.Traits().FolderMode(ctx, prefix) })
}

// narrow notes the mode that the source now gives to a sealed entry, if that takes anything away. A file's owner keeps what the seal says.
func (c *modeCheck) narrow(f dataset.File, now fs.FileMode) {
	was, passing := f.Mode.Perm(), now&(fs.ModeTemporary|fs.ModeAppend)
	if !f.Mode.IsDir() {
		c.found.Store(true)
	}
	if now = now.Perm(); now == 0 {
		if f.Mode.IsDir() { // 'mete vault' gives no mode for a folder whose files are all absent
			c.note(f, 0)
		}
		return
	} else if !f.Mode.IsDir() {
		was, now = cmp.Or(was, 0o644), now|0o700
	}
	if both := dataset.BothAllow(was, now).Perm(); both != was || f.Name == "" {
		c.note(f, passing|both)
	}
}

func (c *modeCheck) note(f dataset.File, mode fs.FileMode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.modes[f.Name] = f.Mode.Type() | mode
}
