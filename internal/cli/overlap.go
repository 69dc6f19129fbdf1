package cli

import (
	"os"
	"path/filepath"
)

// overlap reports whether one of two paths is the other or lies inside it, by any link or mount. They need not exist yet.
func overlap(a, b string) bool { return inside(a, b) || inside(b, a) }

func inside(path, folder string) bool {
	top, err := os.Stat(folder)
	if err != nil {
		return false
	}
	path, _ = filepath.Abs(path)
	for last := ""; path != last; last, path = path, filepath.Dir(path) {
		if real, err := filepath.EvalSymlinks(path); err == nil {
			path = real
		}
		if info, err := os.Stat(path); err == nil && os.SameFile(info, top) {
			return true
		}
	}
	return false
}
