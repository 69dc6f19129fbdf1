package source

import (
	"context"
	"io/fs"
	"path"
	"time"

	"mete/internal/dataset"
)

// TakeModes returns, by name, the modes of the folders above some files that were found with no listing, and that of the
// top folder. It moves a web server's modes of the files there too, since peers on mirrors that give none must have the same job.
func TakeModes(ctx context.Context, s Source, files []dataset.File) (modes map[string]fs.FileMode, top fs.FileMode) {
	traits := s.Traits()
	if traits.FolderMode == nil {
		return nil, 0
	}
	folderMode := func(prefix string) fs.FileMode {
		if mode, err := traits.FolderMode(ctx, prefix); err == nil {
			return mode
		}
		return 0o700 // the safe side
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
	return modes, folderMode("")
}

// FolderModes returns what both a seal and the source now allow of each folder, and the mode of the top one.
// Only a path can say, since a web server would have to be asked. A peer whose mount is absent or hangs goes by the seal.
func FolderModes(ctx context.Context, s Source, sealed []dataset.File) (modes map[string]fs.FileMode, top fs.FileMode) {
	const patience = 5 * time.Second
	traits := s.Traits()
	answers := traits.FolderMode != nil && traits.Origin == ""
	folderMode := func(prefix string) fs.FileMode {
		if !answers {
			return 0
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		mode, _ := traits.FolderMode(ctx, prefix) // which is 0 after an error
		answers = ctx.Err() == nil
		return mode
	}
	modes, top = map[string]fs.FileMode{}, folderMode("")
	for _, f := range sealed {
		if !f.Mode.IsDir() {
			continue
		} else if now := folderMode(f.Name + "/"); now != 0 {
			modes[f.Name] = fs.ModeDir | dataset.BothAllow(f.Mode, now).Perm()
		}
	}
	return modes, top
}
