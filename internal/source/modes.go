package source

import (
	"io/fs"
	"path"

	"mete/internal/dataset"
)

// TakeModes returns, by name, the modes of the folders above some files that were found with no listing, and that of the
// top folder. It moves a web server's modes of the files there too, since peers on mirrors that give none must have the same job.
func TakeModes(s Source, files []dataset.File) (modes map[string]fs.FileMode, top fs.FileMode) {
	traits := s.Traits()
	if traits.FolderMode == nil {
		return nil, 0
	}
	modes = map[string]fs.FileMode{}
	for i, f := range files {
		if f.Mode.Perm() == 0 {
			continue
		} else if traits.Origin != "" {
			modes[f.Name], files[i].Mode = f.Mode, 0
		}
		for dir := path.Dir(f.Name); dir != "." && modes[dir] == 0; dir = path.Dir(dir) {
			modes[dir] = fs.ModeDir | traits.FolderMode(dir+"/")
		}
	}
	return modes, traits.FolderMode("")
}
