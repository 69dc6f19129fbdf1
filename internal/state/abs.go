package state

import (
	"os"
	"path/filepath"
	"strings"

	"mete/internal/disk"
)

// Abs is filepath.Abs, but takes ".." as the kernel does: from where the links before it lead.
// Links after the last ".." stay as they are, since an agent follows those when they are turned.
func Abs(path string) (string, error) {
	if !climbs(path) {
		return filepath.Abs(path)
	}
	abs, err := "/", error(nil)
	if !filepath.IsAbs(path) {
		abs, err = os.Getwd()
	}
	for part := range strings.SplitSeq(path, "/") {
		if part == ".." && err == nil {
			abs, err = disk.OS.Resolve(abs)
		}
		if err != nil {
			return "", err
		}
		abs = filepath.Join(abs, part)
	}
	return abs, nil
}

// withoutDotDot returns a path that means what the given one does, and still does so once filepath.Join has cleaned it.
// A path that cannot be followed is returned as it is, so that its first use reports why.
func withoutDotDot(path string) string {
	if !climbs(path) {
		return path
	} else if abs, err := Abs(path); err == nil {
		return abs
	}
	return path
}

func climbs(path string) bool { return strings.Contains("/"+path+"/", "/../") }
