package state

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// A name that is too long stands for any failure to look, such as a lack of descriptors.
func TestAFolderThatCannotBeLookedAtIsNotCalledUnmounted(t *testing.T) {
	t.Parallel()
	p := &Pinned{Target: filepath.Join(t.TempDir(), strings.Repeat("n", 300))}
	p.mount.Store(p.Target)
	pinned.Store(p.Target, p)
	defer pinned.Delete(p.Target)
	if err := checkNotAway(filepath.Join(p.Target, "out")); !errors.Is(err, syscall.ENAMETOOLONG) {
		t.Errorf("got %.80v", err)
	}
}
