package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestUnreserveFreesOnlyWhatWasNeverWritten(t *testing.T) {
	name, want := filepath.Join(t.TempDir(), "file"), make([]byte, 16<<20)
	f, err := os.Create(name)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := unix.Fallocate(int(f.Fd()), 0, 0, int64(len(want))); err != nil {
		t.Skip("this disk reserves no blocks:", err)
	}
	for _, at := range []int{1, 5<<20 + 7, len(want) - 5} { // none is synced
		copy(want[at:], "saved")
		if _, err := f.WriteAt([]byte("saved"), int64(at)); err != nil {
			t.Fatal(err)
		}
	}
	freed := Unreserve(OS, name)
	got, err1 := os.ReadFile(name)
	reopened, err2 := OS.OpenFile(name, os.O_RDONLY)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	defer reopened.Close()
	if !freed || !Unreserved(reopened) || !bytes.Equal(got, want) {
		t.Errorf("freed: %t, known to lack blocks: %t, same bytes: %t", freed, Unreserved(reopened), bytes.Equal(got, want))
	}
	if Unreserve(OS, name) {
		t.Error("a second call freed more, so a sync would be tried without end")
	}
}
