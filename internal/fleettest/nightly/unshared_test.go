package nightly

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

func TestWithoutHardLinksAWriteToTheLastReleaseNeverReachesTheNext(t *testing.T) {
	runKeeper(t, []string{"--keep", "1", "--hard-links=false"}, func(k keeper) {
		data, path := Chunks(300, "a"), filepath.Join(k.link(), "same")
		k.Vault.Put("same", data)
		k.AwaitCount(switchedEvent, 2)
		old, err := os.OpenFile(path, os.O_RDWR, 0)
		k.Must(err)
		defer old.Close()
		k.release("B")
		_, err = old.WriteString("an edit")
		if now, _ := os.ReadFile(path); err != nil || !bytes.Equal(now, data) {
			k.Errorf("the version in use has changed (%v)", err)
		}
	})
}
