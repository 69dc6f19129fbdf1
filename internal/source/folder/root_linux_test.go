package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnOverlayIsTrustedFileByFile(t *testing.T) {
	t.Parallel()
	var r Root
	r.devices.Store(unix.Stat_t{}.Dev, timekeepingOf(unix.OVERLAYFS_SUPER_MAGIC, func() (unknown volume) { return }))
	for layer, c := range map[string]struct {
		modified, changed unix.Timespec
		trusted           bool
	}{
		"a disk":   {unix.Timespec{Sec: 5}, unix.Timespec{Sec: 9, Nsec: 1}, true},
		"squashfs": {unix.Timespec{Sec: 5}, unix.Timespec{Sec: 5}, false},
		"erofs":    {unix.Timespec{Sec: 5, Nsec: 1}, unix.Timespec{Sec: 5, Nsec: 1}, false},
	} {
		if f := r.describe("a", "/proc/version", &unix.Stat_t{Mtim: c.modified, Ctim: c.changed}); f.Dated == c.trusted { // that path has no time of birth
			t.Errorf("a file on %s is described as %+v", layer, f)
		}
	}
}

func TestANameThatIsListedAndNotFoundIsNotGone(t *testing.T) {
	t.Parallel()
	for removed, want := range map[bool]error{true: nil, false: errUnreachable} {
		at := t.TempDir()
		dir, err := os.Open(at)
		if err = errors.Join(err, os.WriteFile(filepath.Join(at, "a"), nil, 0o644)); err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		err = eachFound(dir, func(name string) (bool, error) {
			if removed {
				return false, os.Remove(filepath.Join(at, name))
			}
			return false, nil
		})
		if !errors.Is(err, want) || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("removed: %t; the listing ended with %v", removed, err)
		}
	}
}
