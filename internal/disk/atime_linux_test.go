package disk

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A new access time is a write to the disk, and a sync reads every file.
func TestReadingLeavesAccessTimesAlone(t *testing.T) {
	for how, read := range map[string]func(name string) error{
		"ReadFile":   func(name string) error { _, err := ReadFile(OS, name); return err },
		"ReadStored": func(name string) error { _, err := ReadStored(OS, name, 0, 4, StoredBuffer(4)); return err },
		"ReadBatch":  func(name string) error { ReadBatch(OS, []BatchRead{{Name: name, Into: make([]byte, 4)}}); return nil },
	} {
		dir, err := filepath.EvalSymlinks(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		name, then := filepath.Join(dir, "file"), time.Unix(1e9, 0)
		var st unix.Stat_t
		for _, err := range []error{os.WriteFile(name, []byte("data"), 0o644), os.Chtimes(name, then, then), read(name), unix.Stat(name, &st)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if st.Atim.Sec != then.Unix() {
			t.Errorf("%s has changed the access time", how)
		}
	}
}
