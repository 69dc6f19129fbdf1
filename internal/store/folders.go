package store

import (
	"strings"

	"mete/internal/disk"
)

// eachFolder is disk.Each for the folders of the output, whether the dataset lists them or only has entries in them. It begins with the top, which
// may be a file, and each folder comes before those in it. It reads nothing from the disk.
func (s *Store) eachFolder(do func(fsys disk.FS, name string) error) error {
	index, levels := s.files.index, [][]string{{""}}
	find := index.Finder()
	for name := range everyName(s.layout, index) {
		if file, listed := find(name); name != "" && (!listed || s.layout.Files.At(file).Mode.IsDir()) {
			depth := strings.Count(name, "/") + 1
			for len(levels) <= depth {
				levels = append(levels, nil)
			}
			levels[depth] = append(levels[depth], name)
		}
	}
	for _, names := range levels {
		if err := disk.Each(s.fs, len(names), func(fsys disk.FS, n int) error { return do(fsys, names[n]) }); err != nil {
			return err
		}
	}
	return nil
}
