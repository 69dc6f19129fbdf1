package nightly

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	. "mete/internal/fleettest"
)

func TestAStandbyLeavesNoClosedFolderOpen(t *testing.T) {
	t.Parallel()
	for name, closeTop := range map[string]func(f *Fleet, current string){
		"the source closes it": func(f *Fleet, _ string) {
			f.Must(os.Chmod(filepath.Join(f.Dir, DataName), 0o700))
			sealData(f)
		},
		"the operator closes it, and the standby takes over": func(f *Fleet, current string) {
			f.Must(os.Chmod(current, 0o700))
			f.Must(os.Remove(filepath.Join(current, "f")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				p := f.Peers[0]
				f.Vault.Put("f", Chunks(5, "a"))
				f.Vault.Put("excluded", []byte("monday"))
				f.Must(os.Chmod(filepath.Join(f.Dir, DataName), 0o755))
				sealData(f)
				flags := []string{"--seal", filepath.Join(f.Dir, DataName+".seal"), "--exclude", "excluded"}
				p.Agent(flags...).Await(`"event":"switched"`)
				f.Vault.Put("excluded", []byte("tuesday"))
				sealData(f)
				p.AwaitCount(`"event":"switched"`, 2)
				p.Stop()
				current := filepath.Join(p.Out, "current")
				closeTop(f, current)
				p.Agent(flags...).Await(`"event":"switched"`)
				info, err := os.Stat(current)
				if f.Must(err); info.Mode() != fs.ModeDir|0o700 {
					f.Errorf("the version in use has mode %v", info.Mode())
				}
			})
		})
	}
}
