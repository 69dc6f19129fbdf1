package depot

import (
	"crypto/sha256"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/disk/memfs"
)

func TestAnUnreadableRemnantIsGivenUpOnlyOnADiskThatAnswers(t *testing.T) {
	t.Parallel()
	for _, wholeDisk := range []bool{true, false} {
		disk := memfs.New()
		_, s, _ := open(t, disk)
		if err := s.WriteRemnant(0, 0, []byte("go")); err != nil {
			t.Fatal(err)
		}
		KeepRemnant(s, 0, 0, 2, sha256.Sum256([]byte("go")))
		d := reopened(t, disk, s)
		disk.SetHook(func(_, name string) error {
			if wholeDisk || filepath.Base(name) == "data" {
				return syscall.EIO
			}
			return nil
		})
		if kept, err := d.salvage(0); (err != nil) != wholeDisk || len(kept) > 0 {
			t.Errorf("the whole disk fails: %t; it keeps %v, and says %v", wholeDisk, kept, err)
		}
	}
}
