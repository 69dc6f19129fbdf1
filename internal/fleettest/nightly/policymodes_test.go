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

// syncByChecksums publishes a list in which db has this text, gives db a mode, and runs an agent for one sync.
func (k keeper) syncByChecksums(text string, mode fs.FileMode) {
	k.Must(os.Chmod(filepath.Join(k.Dir, DataName, "db"), mode))
	sums := k.WriteFile("sums", fmt.Appendf(nil, "%x  db\n# %v\n", sha256.Sum256([]byte(text)), mode))
	k.Agent("--hard-links=false", "--settle", "0s", "--files-from-checksums", "--checksums", sums).Await(turnedEvent + "|" + switchedEvent)
	k.Stop()
}

func TestAListedFileOpensWhenTheSourceOpensItAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		k := keeper{Fleet: f, Peer: f.Peers[0]}
		f.Vault.Put("db", []byte("A"))
		k.syncByChecksums("A", 0o644)
		if k.syncByChecksums("A", 0o600); k.modeOf("db")&0o077 != 0 {
			f.Fatalf("it was never closed: %v", k.modeOf("db"))
		}
		if k.syncByChecksums("A", 0o644); k.modeOf("db")&0o444 != 0o444 {
			f.Errorf("it has mode %v", k.modeOf("db"))
		}
	})
}

func TestASealedFolderOpensWhenTheSourceOpensItAgain(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p, data, seal := f.Peers[0], filepath.Join(f.Dir, DataName)+"/", filepath.Join(f.Dir, "seal")
		f.Vault.Put("s/db", []byte("A"))
		f.Must(os.Chmod(data+"s", 0o755))
		f.Mete("seal", data, "--out", seal)
		follow := func(mode fs.FileMode) fs.FileMode {
			f.Must(os.Chmod(data+"s", mode))
			run := p.Start("get", data, "--seal", seal)
			run.Await(`"event":"done"`)
			Until(run.Exited)
			info, err := os.Stat(filepath.Join(p.Out, "s"))
			f.Must(err)
			return info.Mode().Perm()
		}
		if open, closed := follow(0o755), follow(0o700); open != 0o755 || closed != 0o700 {
			f.Fatalf("it had mode %v, and then %v", open, closed)
		}
		if mode := follow(0o755); mode != 0o755 {
			f.Errorf("it has mode %v", mode)
		}
	})
}

func TestAReleaseThatMendsOnlyAListedFilesModeEndsTheRollback(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		k := keeper{Fleet: f, Peer: f.Peers[0]}
		f.Vault.Put("db", []byte("A"))
		k.syncByChecksums("A", 0o755)
		f.Vault.Put("db", []byte("B"))
		if k.syncByChecksums("B", 0o644); k.shown() != "B" {
			f.Fatalf("it shows %q before the rollback", k.shown())
		}
		k.turnTo("A")
		if k.syncByChecksums("B", 0o755); k.shown() != "B" || k.modeOf("db")&0o100 == 0 {
			f.Errorf("it shows %q, with mode %v", k.shown(), k.modeOf("db"))
		}
	})
}

func TestAFileFollowsItsModeThoughTheJobIsTheSame(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		k := keeper{Fleet: f, Peer: f.Peers[0]}
		k.put("db", "A", 0o644)
		sums := k.WriteFile("sums", fmt.Appendf(nil, "%x  db\n", sha256.Sum256([]byte("A"))))
		k.flags = []string{"--ignore-etags", "--settle", "0s", "--files-from-checksums", "--checksums", sums}
		k.Agent(k.flags...).Await(switchedEvent)
		for _, mode := range []fs.FileMode{0o600, k.modeOf("db")} {
			if k.again(func() { k.put("db", "A", mode) }); k.modeOf("db") != mode {
				f.Errorf("it has mode %v, and not %v", k.modeOf("db"), mode)
			}
		}
	})
}
