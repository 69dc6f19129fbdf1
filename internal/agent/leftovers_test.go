package agent

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
	"mete/internal/store"
)

func TestALeftoverCountsAsSetAsideOnlyIfAllItsBytesAre(t *testing.T) {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "v")
	write := func(path, text string) {
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write(out+store.AsideInfix+"1/d/f", "other")
	write(out+store.AsideInfix+"2/d/f", "whole")
	for text, want := range map[string]bool{"": true, "who": true, "whole": true, "wholes": false, "why": false} {
		write(out+"/d/f", text)
		info, _ := disk.OS.Stat(out + "/d/f")
		e := extras{state.At(disk.OS, out), map[string]disk.Info{"/d/f": info, "/d/g": info}}
		if e.isSetAside("/d/f") != want || e.isSetAside("/d/g") {
			t.Errorf("a file with %q counts as set aside: %t", text, !want)
		}
	}
}
