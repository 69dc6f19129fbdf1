package seal

import (
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/tripwire"
)

func TestAMemoKnowsAFileOnlyWithinOneMount(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "a"), []byte("a"), 0o644); err != nil {
		t.Fatal(err)
	}
	folder, err := Scan(dir, ScanOptions{})
	if err != nil {
		t.Fatal(err)
	}
	h := &Hashed{Files: []dataset.File{{Name: "a", Size: 1}}, subject: Subject{Folder: folder, Memo: new(Memo)}}
	seen, key := h.status(0)
	h.subject.Memo.mounts.Store(seen.Device, tripwire.MountOf(seen.Device)+2)
	if _, later := h.status(0); later == key {
		t.Error("a hash is believed after its disk has been mounted again")
	}
}
