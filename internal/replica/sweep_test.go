package replica

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"mete/internal/depot"
	"mete/internal/store"
)

// dying ends its goroutine just after the older copy has left the output.
type dying struct{ store.FS }

func (d dying) Move(from, to string) error {
	err := d.FS.Move(from, to)
	if err == nil && filepath.Base(to) == "replaced" {
		runtime.Goexit()
	}
	return err
}

func TestACopyThatIsMovedAfterAKilledSweepIsNotSetAside(t *testing.T) {
	out, j := save(t, newJob(t, nil), 21, true), newJob(t, versioned(2))
	inherit(t, out, j)
	work(t, out, j, func(d *depot.Depot) { write(t, d, j, 0, 21) })
	meta, _, _, err := store.Inspect(nil, out)
	check(t, err)
	st, _, err := store.Open(store.Options{FS: dying{store.OS}, Out: out, Job: j.ID, Layout: j.Layout, Meta: meta})
	check(t, err)
	killed := make(chan struct{})
	go func() {
		defer close(killed)
		t.Errorf("Publish ran to its end: %v", st.Publish())
	}()
	<-killed
	st.Close()

	moved := filepath.Join(t.TempDir(), "disk")
	check(t, os.CopyFS(moved, os.DirFS(filepath.Dir(out))))
	inherit(t, filepath.Join(moved, "out"), j)
	if aside, _ := filepath.Glob(moved + "/*set-aside*"); aside != nil {
		t.Errorf("mete's own older copy was set aside as %v", aside)
	}

	edited := filepath.Join(t.TempDir(), "disk")
	check(t, os.CopyFS(edited, os.DirFS(filepath.Dir(out))))
	rot(t, filepath.Join(store.StateDir(edited+"/out"), "replaced/a"), 5)
	inherit(t, filepath.Join(edited, "out"), j)
	if aside, _ := filepath.Glob(edited + "/*set-aside*/*"); len(aside) != 1 || filepath.Base(aside[0]) != "a" {
		t.Errorf("one file was edited, and %v were set aside", aside)
	}
}
