package memfs

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"mete/internal/disk"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func put(t *testing.T, m *FS, name, text string, offset int64) disk.File {
	f, err := m.OpenFile(name, os.O_RDWR|os.O_CREATE)
	must(t, err)
	_, err = f.WriteAt([]byte(text), offset)
	must(t, err)
	return f
}

// outcomes checks everything that a crash can make of a disk.
func outcomes(t *testing.T, prepare func(m *FS), want ...string) {
	t.Helper()
	crash := func(seed uint64) (state string) {
		m := New()
		prepare(m)
		m.Crash(rand.New(rand.NewPCG(seed, 0)))
		for _, name := range m.Files() {
			data, _ := m.ReadFile(name)
			state += fmt.Sprintf("%s=%s", name, data)
		}
		return state
	}
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		state := crash(seed)
		if seen[state] = true; state != crash(seed) {
			t.Fatalf("seed %d has two outcomes", seed)
		}
	}
	slices.Sort(want)
	if got := slices.Sorted(maps.Keys(seen)); !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestUnsyncedWritesTear(t *testing.T) {
	outcomes(t, func(m *FS) {
		must(t, put(t, m, "/f", "abc", 0).SyncAll())
		put(t, m, "/f", "XY", 0)
	}, "/f=abc", "/f=Xbc", "/f=aYc", "/f=XYc")
	outcomes(t, func(m *FS) {
		must(t, put(t, m, "/f", "a", 0).SyncAll())
		put(t, m, "/f", "XY", 1)
	}, "/f=a", "/f=aX", "/f=a\x00", "/f=aXY", "/f=a\x00Y", "/f=aX\x00", "/f=a\x00\x00")
}

func TestNamesAndBytesAreSyncedApart(t *testing.T) {
	outcomes(t, func(m *FS) { must(t, put(t, m, "/f", "a", 0).Sync()) }, "", "/f=a")
	outcomes(t, func(m *FS) {
		put(t, m, "/f", "a", 0)
		must(t, m.SyncDir("/"))
	}, "/f=", "/f=\x00", "/f=a")
}

func TestRenamesAreAtomicButUnordered(t *testing.T) {
	outcomes(t, func(m *FS) {
		put(t, m, "/a", "1", 0)
		put(t, m, "/b", "2", 0)
		must(t, put(t, m, "/c", "3", 0).SyncAll(), m.Exchange("/a", "/b"), m.Rename("/c", "/d"))
	}, "/a=1/b=2/c=3", "/a=2/b=1/c=3", "/a=1/b=2/d=3", "/a=2/b=1/d=3")
}

func TestKillMakesNothingDurable(t *testing.T) {
	outcomes(t, func(m *FS) {
		f := put(t, m, "/f", "a", 0)
		must(t, f.SyncAll())
		m.CrashAfter(1)
		_, err := f.WriteAt([]byte("b"), 0)
		must(t, err)
		if err := f.Sync(); !errors.Is(err, ErrStopped) {
			t.Fatalf("got %v", err)
		}
		m.Kill()
		if data, _ := m.ReadFile("/f"); string(data) != "b" || f.Sync() == nil {
			t.Fatalf("the file holds %q, or is still open", data)
		}
	}, "/f=a", "/f=b")
}

func TestCloneIsApartButKeepsLinks(t *testing.T) {
	m := New()
	put(t, m, "/a", "1", 0)
	must(t, m.Link("/a", "/b"))
	c := m.Clone()
	put(t, c, "/a", "2", 0)
	original, _ := m.ReadFile("/b")
	linked, _ := c.ReadFile("/b")
	if string(original) != "1" || string(linked) != "2" || c.Used() != 1 {
		t.Fatalf("got %q and %q, in %d bytes", original, linked, c.Used())
	}
}
