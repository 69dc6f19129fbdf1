package cli

import (
	"os"
	"path/filepath"
	"strings"
)

// overlap reports whether one of two paths is the other or lies inside it, by any link or mount. They need not exist yet.
func overlap(a, b string) bool { return inside(a, b) || inside(b, a) }

func inside(path, folder string) bool {
	path, below := existing(path)
	folder, missing := existing(folder)
	top, err := os.Stat(folder)
	for last := ""; err == nil && path != last; last, path = path, filepath.Dir(path) {
		if info, err := os.Stat(path); err == nil && os.SameFile(info, top) {
			return missing == "" || last == "" && strings.HasPrefix(below+"/", missing+"/")
		}
	}
	return false
}

// existing splits a path into the longest part that exists, with its links resolved, and the rest.
func existing(path string) (real, rest string) {
	for path, _ = filepath.Abs(path); path != filepath.Dir(path); path, rest = filepath.Dir(path), filepath.Join(filepath.Base(path), rest) {
		if real, err := filepath.EvalSymlinks(path); err == nil {
			return real, rest
		}
	}
	return path, rest
}
