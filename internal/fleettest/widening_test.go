package fleettest

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/knownbug"
)

// releaseAs gives a file of the vault a name and a mode, and waits for the switch.
func (k keeper) releaseAs(from, to string, mode fs.FileMode) {
	switches, path := k.Count(switchedEvent), filepath.Join(k.Dir, DataName, to)
	k.Must(os.Rename(filepath.Join(k.Dir, DataName, from), path))
	k.Must(os.Chmod(path, mode))
	k.AwaitCount(switchedEvent, switches+1)
}

func TestAChmodThatChangesNoBitStandsBelowTheTop(t *testing.T) {
	var broken error
	runKeeper(t, nil, func(k keeper) {
		k.releaseAs("db", "db", 0o600)
		k.Must(os.Chmod(filepath.Join(k.link(), "db"), k.modeOf("db")))
		if k.releaseAs("db", "db", 0o644); k.modeOf("db")&0o077 != 0 {
			broken = fmt.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
	knownbug.Expect(t, "idle-chmod-goes-unseen", broken)
}
