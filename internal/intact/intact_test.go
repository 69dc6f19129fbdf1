package intact

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/state"
	"mete/internal/tripwire"
)

// Virtual time stands still while a goroutine waits for a mutex, so a sleep under the lock would hang this test.
func TestUpdatesWaitForTheClockSideBySide(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	faketime.Test(t, func(t *testing.T) {
		began := time.Now()
		var updates sync.WaitGroup
		for _, name := range []string{"a", "b", "c"} {
			updates.Go(func() {
				out := filepath.Join(dir, name)
				err := os.Mkdir(state.Dir(out), 0o700)
				if err == nil {
					err = Update(out, func(r Record) { r.Set(name, File{Stamp: tripwire.Stamp{Changed: began.UnixNano()}}) })
				}
				if _, kept := Hashed(out).Get(name); err != nil || !kept {
					t.Errorf("%s is not on record: %v", name, err)
				}
			})
		}
		if updates.Wait(); time.Since(began) != tick {
			t.Errorf("three updates took %v, not one tick", time.Since(began))
		}
	})
}
