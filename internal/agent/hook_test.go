package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
)

// An othersDisk has files, named "z", that this user may not link.
type othersDisk struct{ disk.FS }

func (d othersDisk) Link(from, to string) error {
	if filepath.Base(from) == "z" {
		return syscall.EPERM
	}
	return d.FS.Link(from, to)
}

func TestAHandOnThatFailsLeavesACleanFolder(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	for _, name := range []string{"old/.built", "old/idx/a", "old/idx/z", "old/notes", "new/notes"} {
		if err == nil {
			err = os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755)
		}
		if err == nil {
			err = os.WriteFile(filepath.Join(dir, name), nil, 0o644)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	err = linkAll(othersDisk{disk.OS}, filepath.Join(dir, "old"), filepath.Join(dir, "new"), []string{"/.built", "/notes", "/idx"})
	if left, _ := disk.OS.ReadDir(filepath.Join(dir, "new")); err == nil || !slices.Equal(left, []string{"notes"}) {
		t.Errorf("the error is %v, and the new folder holds %q", err, left)
	}
}

// A watchedDisk is asked before each sync.
type watchedDisk struct {
	disk.FS
	sync func(name string) error
}

func (d watchedDisk) SyncDir(name string) error { return d.sync(name) }

func TestAHooksFilesAreDurableBeforeItsSuccessIs(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, err := filepath.EvalSymlinks(t.TempDir())
	must(err)
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}, Files: dataset.ListOf([]dataset.File{{Name: "g/a", Version: "1"}})})
	must(err)
	s, v := &versions{dir: dir}, place(nil, j)
	st, _, err := depot.OpenStore(s.path(v), j, depot.Policy{})
	must(err)
	must(st.Publish())
	must(st.Close())

	h := &hook{command: `cd "$1" && mkdir -p idx && touch idx/i g/a.fai && ln -sf nowhere idx/link`, versions: s, log: slog.New(slog.DiscardHandler)}
	h.disk = watchedDisk{disk.OS, func(string) error { return syscall.EIO }}
	if err := h.run(t.Context(), v); err == nil || h.last().in == v {
		t.Fatal("the hook has succeeded, though the disk could not save its files")
	}
	var synced []string
	h.disk = watchedDisk{disk.OS, func(name string) error {
		if h.last().in != v {
			synced = append(synced, name[len(s.path(v)):])
		}
		return nil
	}}
	must(h.run(t.Context(), v))
	if slices.Sort(synced); !slices.Equal(synced, []string{"", "/g", "/g/a.fai", "/idx", "/idx/i"}) || h.last().in != v {
		t.Errorf("it synced %q, and has %v on record", synced, h.last().in)
	}
}
