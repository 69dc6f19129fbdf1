package agent

import (
	"io/fs"
	"path/filepath"
	"syscall"

	"mete/internal/disk"
	"mete/internal/tripwire"
)

// A gain is an upper bound of the room that the deletion of some trees on one disk would free.
type gain struct {
	disk.Space
	names map[uint64]uint64 // how many the trees have of each inode that has others too
}

// add counts a tree. A file that is linked counts once all its names have been seen. A clone of the same name in stays takes no blocks; stays may be "".
func (g *gain) add(root, stays string) {
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if err != nil {
			return nil
		}
		if st := info.Sys().(*syscall.Stat_t); !info.IsDir() && st.Nlink > 1 {
			if g.names[st.Ino]++; g.names[st.Ino] < uint64(st.Nlink) {
				return nil
			}
			delete(g.names, st.Ino)
		}
		if g.Inodes++; stays == "" || !info.Mode().IsRegular() || !tripwire.SameBlocks(path, stays+path[len(root):]) {
			g.Bytes += fullSize(info)
		}
		return nil
	})
}
