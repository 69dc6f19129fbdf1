package nightly

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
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

func TestAWriteByRootToOneVersionReachesNoOther(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can write to a read-only file")
	}
	runKeeper(t, []string{"--hard-links"}, func(k keeper) {
		data := Chunks(300, "a")
		k.Vault.Put("same", data)
		k.AwaitCount(switchedEvent, 2)
		k.release("B")
		folders, _ := k.kept()
		old, inUse := filepath.Join(folders[1], "same"), filepath.Join(k.link(), "same")
		one, err := os.Stat(old)
		k.Must(err)
		other, err := os.Stat(inUse)
		if k.Must(err); !os.SameFile(one, other) {
			k.Skip("this disk has clones, so versions share no inode")
		}
		file, err := os.OpenFile(old, os.O_WRONLY, 0)
		k.Must(err)
		_, err = file.WriteString("an edit")
		k.Must(errors.Join(err, file.Close()))
		var broken error
		if now, _ := os.ReadFile(inUse); !bytes.Equal(now, data) {
			broken = errors.New("the version in use has changed too")
		}
		knownbug.Expect(k.Fleet, "root-writes-through-hard-link", broken)
		k.release("C")
		if now, _ := os.ReadFile(inUse); !bytes.Equal(now, data) {
			k.Error("the next version has the edit too")
		}
	})
}
