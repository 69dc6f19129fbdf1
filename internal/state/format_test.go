package state

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"unicode/utf8"

	"mete/internal/disk"
)

// earlierLock takes the lock as every release up to a45b5564 does.
func earlierLock(out string) (func() error, error) {
	if err := os.MkdirAll(Dir(out), 0o700); err != nil {
		return nil, err
	}
	lock, err := disk.OS.Lock(filepath.Join(Dir(out), "lock"))
	if err != nil {
		return nil, err
	}
	return lock.Close, nil
}

func TestAnEarlierReleaseKeepsThisOneOutUntilItEndsAndIsThenKeptOut(t *testing.T) {
	out := locatedOutput(t)
	release, err := earlierLock(out)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(nil, out); !errors.Is(err, disk.ErrLocked) || !InUse(out) {
		t.Fatalf("while the earlier release runs, Lock returns %v, and InUse %v", err, InUse(out))
	}
	release()
	lock, err := Lock(nil, out)
	if err != nil {
		t.Fatal(err)
	}
	if lock.Close(); InUse(out) {
		t.Error("the output is still in use")
	}
	if _, err := earlierLock(out); !errors.Is(err, syscall.EISDIR) {
		t.Errorf("the earlier release got %v", err)
	}
}

func TestALaterFormatIsRefusedAndLeftAlone(t *testing.T) {
	out := locatedOutput(t)
	folder := lockFolder.In(Dir(out))
	if err := errors.Join(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "format-3"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := Lock(nil, out); !errors.Is(err, ErrLaterFormat) {
		t.Errorf("Lock returned %v", err)
	}
	if names, _ := os.ReadDir(folder); len(names) != 1 {
		t.Errorf("the lock's folder has %v", names)
	}
}

func TestOutputsWithLongNamesHaveStateFoldersOfTheirOwn(t *testing.T) {
	dir := filepath.Dir(locatedOutput(t))
	if fits := strings.Repeat("n", 249); filepath.Base(Dir(filepath.Join(dir, fits))) != "."+fits+".mete" {
		t.Error("a name that fits was changed")
	}
	for _, name := range []string{strings.Repeat("n", 250), strings.Repeat("n", 255), strings.Repeat("n", 254) + "m", strings.Repeat("語", 85)} {
		out := filepath.Join(dir, name)
		lock, err := Lock(nil, out)
		if err != nil {
			t.Fatal(err)
		}
		defer lock.Close()
		if !utf8.ValidString(Dir(out)) || lockAround(filepath.Join(StagePath(out), "file")) != lock {
			t.Errorf("the state folder %s does not lead back to its lock", Dir(out))
		}
	}
}

func locatedOutput(t *testing.T) string {
	out, err := Locate(filepath.Join(t.TempDir(), "out"))
	if err != nil {
		t.Fatal(err)
	}
	return out
}
