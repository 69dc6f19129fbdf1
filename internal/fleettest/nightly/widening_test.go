package nightly

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

// releaseMode gives the vault's file a mode, and waits for the switch.
func (k keeper) releaseMode(mode fs.FileMode) {
	switches := k.Count(switchedEvent)
	k.Must(os.Chmod(filepath.Join(k.Dir, DataName, "db"), mode))
	k.AwaitCount(switchedEvent, switches+1)
}

func TestARenamedFileOpensWhenTheSourceOpensIt(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		k, data, last := keeper{Fleet: f, Peer: f.Peers[0]}, Chunks(3000, "a"), "a"
		f.Vault.Put(last, data)
		release := func(name string, mode fs.FileMode) {
			path := filepath.Join(f.Dir, DataName, name)
			f.Must(os.Rename(filepath.Join(f.Dir, DataName, last), path))
			f.Must(os.Chmod(path, mode))
			sums := f.WriteFile("sums", fmt.Appendf(nil, "%x  %s\n", sha256.Sum256(data), name))
			k.Agent("--hard-links", "--settle", "0s", "--checksums", sums).Await(switchedEvent)
			k.Stop()
			last = name
		}
		release("a", 0o640)
		release("b", 0o640)
		if release("b", 0o644); k.modeOf("b")&0o444 != 0o444 {
			f.Errorf("it has mode %v", k.modeOf("b"))
		}
	})
}

func TestAProgramThatOnlyItsOwnerCouldRunOpensWithTheSource(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.releaseMode(0o744)
		if k.releaseMode(0o755); k.modeOf("db")&0o111 != k.modeOf("db")&0o444>>2 {
			k.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
}

func TestAnAgentFollowsModesThatAreNoPartOfItsJob(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		k := keeper{Fleet: f, Peer: f.Peers[0]}
		for _, c := range []struct {
			text, name string
			mode       fs.FileMode
		}{{"A", "s", 0o700}, {"B", "s", 0o755}, {"", "s", 0o700}, {"", "s", 0o755}, {"", "s/db", 0o600}, {"", "s/db", 0o700}} {
			if c.text != "" {
				f.Vault.Put("s/db", []byte(c.text))
				k.flags = []string{"--hard-links=false", "--settle", "0s", "--files-from-checksums",
					"--checksums", f.WriteFile("sums", fmt.Appendf(nil, "%x  s/db\n", sha256.Sum256([]byte(c.text))))}
			}
			f.Must(os.Chmod(filepath.Join(f.Dir, DataName, c.name), c.mode))
			k.Agent(k.flags...).Await(switchedEvent)
			if k.Stop(); k.modeOf(c.name)|0o200 != c.mode {
				f.Errorf("%s has mode %v, and not %v", c.name, k.modeOf(c.name), c.mode)
			}
		}
	})
}
