package runner

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"mete/internal/dataset"
	"mete/internal/state"
)

// checkApart refuses a listing that has the lock of this very output, since each sync would then change its own source.
// The lock is known by its name, and by its time to the nanosecond.
func checkApart(files dataset.List, home string) error {
	dir := state.Dir(home)
	own, err := os.Stat(state.LockFile.In(dir))
	if err != nil {
		return nil // the loss of a lock is reported where that matters
	}
	name, made := "/"+state.LockFile.In(filepath.Base(dir)), dataset.ModTimeOf(own.ModTime())
	for f := range files.Values() {
		if f.ModTime == made && strings.HasSuffix("/"+f.Name, name) {
			return fmt.Errorf("the output lies inside the source, which lists its state folder as %s; put the copy elsewhere, or --exclude them both", path.Dir(f.Name))
		}
	}
	return nil
}
