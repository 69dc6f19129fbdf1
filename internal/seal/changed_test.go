package seal_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/seal"
)

func TestAWriteThatKeepsTheMtimeIsAChange(t *testing.T) {
	t.Parallel()
	for _, written := range []string{"tree/own", "outside"} {
		dir, fixed := t.TempDir()+"/", time.Unix(1, 0)
		write := func(name, data string) unix.Timespec {
			var st unix.Stat_t
			if err := errors.Join(os.WriteFile(dir+name, []byte(data), 0o644), os.Chtimes(dir+name, fixed, fixed), unix.Stat(dir+name, &st)); err != nil {
				t.Fatal(err)
			}
			return st.Ctim
		}
		if err := errors.Join(os.Mkdir(dir+"tree", 0o755), os.Symlink(dir+"outside", dir+"tree/link")); err != nil {
			t.Fatal(err)
		}
		before := write(written, "1")
		f, err := seal.Scan(dir+"tree", seal.ScanOptions{CopyUnsafeLinks: true})
		if err == nil {
			_, _, err = f.OfflineNotes()
		}
		if err != nil {
			t.Fatal(err)
		}
		for write(written, "2") == before { // until the disk's clock has ticked
			time.Sleep(time.Millisecond)
		}
		if changed, err := f.Changed(); !changed {
			t.Errorf("the write to %s goes unseen (%v)", written, err)
		}
	}
}
