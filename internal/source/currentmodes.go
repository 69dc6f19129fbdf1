package source

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"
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
//
// Only a path and 'mete vault' state modes. Under a seal, any other web server gets nothing but ranged reads.
// So a server is asked only if one of its answers has shown what it is, or the caller knows.
func CurrentModes(ctx context.Context, s Source, sealed []dataset.File, known bool) (map[string]fs.FileMode, error) {
	traits := s.Traits()
	isPath := traits.Origin == "" && path.IsAbs(traits.Object)
	first := slices.IndexFunc(sealed, isData)
	if first < 0 || traits.Tree && traits.FolderMode == nil || !isPath && (traits.Origin == "" || !traits.OwnVault && !known) {
		return nil, nil
	}
	c := &modeCheck{Source: s, modes: map[string]fs.FileMode{}, patience: modePatience}
	if err := c.askAbout(ctx, sealed[first]); err != nil || !isPath && !s.Traits().OwnVault {
		return nil, err
	} else if c.patience = busyPatience; !traits.Tree {
		return c.modes, nil
	}
	var listing Listing
	if len(sealed) > fewFiles {
		ctx, cancel := context.WithTimeout(ctx, busyPatience*time.Duration(1+len(sealed)/filesPerPatience))
		listing, _ = s.List(ctx) // the files that it lacks are asked about
		cancel()
	}
	listed := func(f dataset.File) bool {
		now, found := dataset.Find(listing.Files, f.Name)
		if found = found && now.Mode.Type() == f.Mode.Type() && now.Mode.Perm() != 0; found {
			c.narrow(f, now.Mode)
		}
		return found
	}
	group, tasks := backend.NewGroup(ctx)
	err := group.Run(func(yield func(backend.Task) bool) {
		for _, f := range sealed[first+1:] {
			if isData(f) && !listed(f) && !yield(func() error { return c.askAbout(tasks, f) }) {
				return
			}
		}
	})
	for _, f := range sealed { // after the files, since 'mete vault' gives the modes of the folders above each
		if err == nil && f.Mode.IsDir() && !listed(f) {
			err = c.askAboutFolder(ctx, f, f.Name+"/")
		}
	}
	if top := (dataset.File{Mode: fs.ModeDir}); listing.TopMode != 0 {
		c.narrow(top, listing.TopMode)
	} else if err == nil {
		err = c.askAboutFolder(ctx, top, "")
	}
	if err != nil {
		return nil, err
	}
	return c.modes, nil
}

func isData(f dataset.File) bool { return f.Mode.IsRegular() && !f.Seal }

// A modeCheck collects the result of CurrentModes.
type modeCheck struct {
	Source
	patience time.Duration

	mu    sync.Mutex
	modes map[string]fs.FileMode
}

// ask repeats a request for a mode while the patience lasts. What is denied counts as closed, and what is absent has no mode.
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
	case errors.Is(err, ErrDenied):
		c.narrow(f, 0o700)
	case !Fatal(err):
		return cmp.Or(last, err)
	}
	return nil
}

func (c *modeCheck) askAbout(ctx context.Context, f dataset.File) error {
	return c.ask(ctx, f, func(ctx context.Context) (fs.FileMode, error) {
		now, err := c.Stat(ctx, f.Name)
		return cmp.Or(now.Mode, c.Traits().FileMode), err
	})
}

func (c *modeCheck) askAboutFolder(ctx context.Context, f dataset.File, prefix string) error {
	return c.ask(ctx, f, func(ctx context.Context) (fs.FileMode, error) { return c.Traits().FolderMode(ctx, prefix) })
}

// narrow notes the mode that the source now gives to a sealed entry, if that takes anything away. A file's owner keeps what the seal says.
func (c *modeCheck) narrow(f dataset.File, now fs.FileMode) {
	was := f.Mode.Perm()
	if now = now.Perm(); now == 0 {
		return
	} else if !f.Mode.IsDir() {
		was, now = cmp.Or(was, 0o644), now|0o700
	}
	if both := dataset.BothAllow(was, now).Perm(); both != was || f.Name == "" {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.modes[f.Name] = f.Mode.Type() | both
	}
}
