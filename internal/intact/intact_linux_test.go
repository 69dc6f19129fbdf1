package intact

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/state"
)

// There a write through a mapping leaves the stamp as it was.
func TestNothingIsIntactOnTmpfs(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "intact")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(dir)
	out := filepath.Join(dir, "out")
	if err := os.Mkdir(state.Dir(out), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Update(out, func(r Record) { r.Set("a", File{}) }); err != nil {
		t.Fatal(err)
	}
	if f, ok := Load(out).Get("a"); ok {
		t.Errorf("it trusts %v", f)
	}
}
