package store

import (
	"fmt"
	"io/fs"
	"strings"

	"mete/internal/dataset"
)

// checkNames refuses a listing that doesn't describe a tree below the output.
func checkNames(l *dataset.Layout, index dataset.Index) error {
	for i, f := range l.Files.All() {
		switch {
		case !regular(f) && (f.Name == "" || f.Size != 0 || f.Mode.Type() != fs.ModeDir && f.Mode.Type() != fs.ModeSymlink):
			return fmt.Errorf("the listing has %q, which is no file, folder or link", f.Name)
		case f.Seal && i == l.Files.Len()-1, i == 0 && singleFile(l):
		case f.Seal || singleFile(l):
			return fmt.Errorf("the listing has a stray file %q", f.Name)
		case !plainPath(f.Name):
			return fmt.Errorf("the listing names %q, which is not a plain path inside the output folder", f.Name)
		}
	}
	for n := 1; n < index.Len(); n++ {
		f, next := l.Files.Ref(index.Nth(n-1)), l.Files.At(index.Nth(n)).Name
		if f.Name == next {
			return fmt.Errorf("the listing names %q twice", f.Name)
		} else if !f.Mode.IsDir() && strings.HasPrefix(next, f.Name) && index.HasBelow(f.Name) {
			return fmt.Errorf("the listing names %q both as a file and as a folder", f.Name)
		}
	}
	return nil
}

// plainPath reports whether a name is clean, and leads below the folder that it starts from.
func plainPath(name string) bool {
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." || part == ".." {
			return false
		}
	}
	return strings.IndexByte(name, 0) < 0
}
