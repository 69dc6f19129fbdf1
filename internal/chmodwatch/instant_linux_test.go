package chmodwatch

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/knownbug"
)

func TestAChangeIsSeenThoughItsFileIsDeletedAtOnce(t *testing.T) {
	top := t.TempDir()
	file, w := filepath.Join(top, "f"), New(top)
	defer w.Close()
	if err := errors.Join(os.WriteFile(file, nil, 0o644), w.Cover(slices.Values([]string{""}))); err != nil {
		t.Fatal(err)
	}
	mu.Lock() // so the kernel's report is read only after both calls
	err := errors.Join(os.Chmod(file, 0o600), os.Remove(file))
	if mu.Unlock(); err != nil {
		t.Fatal(err)
	}
	var broken error
	if !w.News().Any {
		broken = errors.New("the kernel has named the file, but the watch has no news")
	}
	knownbug.Expect(t, "agent-misses-chmod-of-deleted-file", broken)
}
