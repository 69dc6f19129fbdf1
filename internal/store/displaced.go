package store

import (
	"os"
	"path/filepath"
	"strconv"

	"mete/internal/disk"
	"mete/internal/state"
)

// Chunks that an earlier job saved may fill only part of a piece of this one. They lie in their
// place, where a peer's forgery of that piece would destroy them. So they are first copied aside.

func displacedPath(dir string, piece int) string {
	return filepath.Join(state.Displaced.In(dir), strconv.Itoa(piece))
}

// Displace keeps a second version of a piece's bytes until the next Publish. It is durable at once.
func (s *Store) Displace(piece int, data []byte) error {
	if err := s.folder().MakeFolders(s.path(state.Displaced)); err != nil {
		return disk.Explain(err)
	}
	if err := s.fs.SyncDir(s.dir); err != nil {
		return disk.Fatal(err)
	}
	return disk.Explain(disk.WriteFile(s.fs, displacedPath(s.dir, piece), data))
}

// ReadDisplaced fills buf with what Displace has kept of a piece, and reports whether there is any.
// The caller checks the bytes.
func (s *Store) ReadDisplaced(piece int, buf []byte) (bool, error) {
	return readDisplaced(s.fs, s.dir, piece, buf)
}

// ReadDisplaced is Store.ReadDisplaced for a job that is not open.
func ReadDisplaced(out string, piece int, buf []byte) (bool, error) {
	return readDisplaced(disk.OS, state.Dir(out), piece, buf)
}

func readDisplaced(fsys disk.FS, dir string, piece int, buf []byte) (bool, error) {
	f, err := fsys.OpenFile(displacedPath(dir, piece), os.O_RDONLY)
	if disk.Missing(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	n, _ := f.ReadAt(buf, 0)
	return n == len(buf), nil
}
