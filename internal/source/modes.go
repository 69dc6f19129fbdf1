package source

import (
	"context"
	"io/fs"
	"path"
	"time"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// modePatience is how long a mount may take to give a folder's mode, where a peer can do without that.
const modePatience = 5 * time.Second

// ModePage is the kind of the pages that PeekMode checks. TakeModes and FolderModes return one for each folder whose mode the source gave.
const ModePage = backend.ModePage

func modePage(prefix string, mode fs.FileMode) Page {
	return Page{Kind: ModePage, Name: prefix, Entries: 1, Sum: backend.SumOf(mode)}
}

// PeekMode returns the Sum that a ModePage has now. A folder that is absent, or whose mount hangs, has not changed its mode.
// A web server is not asked, since its answers about files keep the modes of their folders up to date.
func PeekMode(ctx context.Context, s Source, p Page) dataset.Hash {
	ctx, cancel := context.WithTimeout(ctx, modePatience)
	defer cancel()
	if mode, err := s.Traits().FolderMode(ctx, p.Name); err == nil {
		return modePage(p.Name, mode).Sum
	}
	return p.Sum
}

// TakeModes returns, by name, the modes of the folders above some files that were found with no listing, and that of the
// top folder. It moves a web server's modes of the files there too, since peers on mirrors that give none must have the same job.
func TakeModes(ctx context.Context, s Source, files []dataset.File) (modes map[string]fs.FileMode, top fs.FileMode, pages []Page) {
	traits := s.Traits()
	if traits.FolderMode == nil {
		return nil, 0, nil
	}
	folderMode := func(prefix string) fs.FileMode {
		mode, err := traits.FolderMode(ctx, prefix)
		if err != nil {
			mode = 0o700 // the safe side
		}
		if mode != 0 {
			pages = append(pages, modePage(prefix, mode))
		}
		return mode
	}
	modes = map[string]fs.FileMode{}
	for i, f := range files {
		if f.Mode.Perm() == 0 {
			continue
		} else if traits.Origin != "" {
			modes[f.Name], files[i].Mode = f.Mode, 0
		}
		for dir := path.Dir(f.Name); dir != "." && modes[dir] == 0; dir = path.Dir(dir) {
			modes[dir] = fs.ModeDir | folderMode(dir+"/")
		}
	}
	top = folderMode("")
	return modes, top, pages
}

// FolderModes returns what both a seal and the source now allow of each folder, and the mode of the top one.
// Only a path can say, since a web server would have to be asked; see CurrentModes. It gives up on a mount that is absent or hangs.
func FolderModes(ctx context.Context, s Source, sealed dataset.List) (modes map[string]fs.FileMode, top fs.FileMode, pages []Page) {
	traits := s.Traits()
	answers := traits.FolderMode != nil && traits.Origin == ""
	folderMode := func(prefix string) fs.FileMode {
		if !answers {
			return 0
		}
		ctx, cancel := context.WithTimeout(ctx, modePatience)
		defer cancel()
		mode, _ := traits.FolderMode(ctx, prefix) // which is 0 after an error
		if answers = ctx.Err() == nil; mode != 0 {
			pages = append(pages, modePage(prefix, mode))
		}
		return mode
	}
	modes, top = map[string]fs.FileMode{}, folderMode("")
	for f := range sealed.Values() {
		if !f.Mode.IsDir() {
			continue
		} else if now := folderMode(f.Name + "/"); now != 0 {
			modes[f.Name] = fs.ModeDir | dataset.BothAllow(f.Mode, now).Perm()
		}
	}
	return modes, top, pages
}
