package nightly

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	. "mete/internal/fleettest"
)

func TestReuseTakesOnlyWhatASealOrAHashProves(t *testing.T) {
	t.Parallel()
	const large = 1100
	for name, c := range map[string]struct {
		proof string
		flags []string
	}{
		"a seal":                  {"seal", nil},
		"a seal, among liars":     {"seal", []string{"--faults", "byzantine"}},
		"a seal, read directly":   {"seal", []string{"--rule", "direct"}},
		"hashes":                  {"sums", nil},
		"hashes, among liars":     {"sums", []string{"--faults", "byzantine"}},
		"nothing that proves any": {},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(f *Fleet) {
				files := map[string][]byte{"same": Chunks(large, "same"), "dir/small": Chunks(2, "small"), "dir/moved": Chunks(large+1, "moved"),
					"stale": Chunks(50, "new"), "dir/stale": Chunks(1, "new"), "behind/link": Chunks(3, "link"), "lacking": Chunks(4, "lacking")}
				var sums []byte
				for name, data := range files {
					f.Vault.Put(name, data)
					sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(data), name)
				}
				for name, data := range map[string][]byte{"same": files["same"], "dir/small": files["dir/small"], "elsewhere": files["dir/moved"],
					"stale": Chunks(50, "old"), "dir/stale": Chunks(1, "old"), "extra": nil} {
					f.WriteFile("rsync/"+name, data)
				}
				dir := filepath.Join(f.Dir, "rsync")
				f.Must(os.Symlink("nowhere", dir+"/behind"))
				flags := append([]string{"--reuse", dir}, c.flags...)
				switch c.proof {
				case "seal":
					seal := filepath.Join(f.Dir, "data.seal")
					f.Mete("seal", "--from", filepath.Join(f.Dir, DataName), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "4")
					flags = append(flags, "--seal", seal)
				case "sums":
					flags = append(flags, "--checksums", f.WriteFile("SHA256SUMS", sums))
				}
				before, _ := TreeSum(dir)
				f.Peers.Get(flags...)
				f.Peers.AwaitDone()
				f.Peers.AwaitExit(0)
				read := f.Vault.TakeBill().ByFile
				for _, name := range []string{"same", "dir/small", "dir/moved"} {
					if (read[name] == 0) != (c.proof != "" && !slices.Contains(flags, "direct")) {
						f.Errorf("the vault has served %d chunks of %s", read[name], name)
					}
				}
				lent, err1 := os.Stat(dir + "/same")
				copied, err2 := os.Stat(f.Peers[0].Out + "/same")
				if after, _ := TreeSum(dir); err1 != nil || err2 != nil || os.SameFile(lent, copied) || lent.Mode() != 0o644 || after != before {
					f.Error("the folder has been changed, or linked to")
				}

				f.Must(os.RemoveAll(dir)) // what was taken counts as saved
				f.Vault.Put("later", nil)
				if c.proof == "sums" {
					f.Peers.Get(flags[2:]...)
				} else {
					f.Peers.Get()
				}
				f.Peers.AwaitDone()
				if read := f.Vault.TakeBill().ByFile; c.proof == "sums" && read["same"] > 0 {
					f.Errorf("a later sync has read %v", read)
				}
			})
		})
	}
}

func TestReuseOfAFolderThatIsMissingOrWouldChangeIsRefused(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		p := f.Peers[0]
		f.Vault.Put("db", []byte("A"))
		f.WriteFile("out/p0/old/db", []byte("A"))
		for _, dir := range []string{f.Dir + "/typo", p.Out, p.Out + "/old", f.Dir + "/out"} {
			p.Agent("--reuse", dir).AwaitExit(2)
			p.Await("--reuse")
		}
	})
}

func TestAnAgentsDatasetsLendEachOtherFiles(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		var config strings.Builder
		publish := func(dataset, name string, files map[string][]byte) {
			for file, data := range files {
				f.WriteFile(filepath.Join("src", dataset, file), data)
			}
			f.Mete("publish", filepath.Join(f.Dir, "src", dataset), filepath.Join(f.Dir, DataName, dataset), "--as", name, "--chunk-size", fmt.Sprint(ChunkSize))
		}
		shared := Chunks(releaseChunks, "shared")
		publish("a", "1", map[string][]byte{"genome": shared})
		publish("b", "1", map[string][]byte{"notes": []byte("b")})
		for _, name := range []string{"a", "b"} {
			fmt.Fprintf(&config, "[dataset.%s]\nurl = %q\nout = %q\n", name, f.Peers[0].URL()+name+"/", filepath.Join(f.Dir, "out", name))
		}
		p := f.Start("p0", []string{"agent", "--config", f.WriteFile("mete.toml", []byte(config.String())), "--release", "current",
			"--every", "2s", "--chunk-size", fmt.Sprint(ChunkSize), "--json", "--nice", "0"})
		p.AwaitCount(switchedEvent, 2)
		f.Vault.TakeBill()
		publish("b", "2", map[string][]byte{"copy/of-genome": shared})
		p.AwaitCount(switchedEvent, 3)
		releaser{Fleet: f}.expectNoData()
		if got, _ := os.ReadFile(filepath.Join(f.Dir, "out/b/current/copy/of-genome")); string(got) != string(shared) {
			f.Error("the lent file is wrong")
		}
	})
}

func TestATouchedFileKeepsNoOtherFromBeingLentUnderASeal(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		var sums []byte
		put := func(name string) {
			f.Vault.Put(name, Chunks(60, name))
			f.WriteFile("rsync/"+name, Chunks(60, name))
			sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(Chunks(60, name)), name)
		}
		sync := func(flags ...string) {
			seal := filepath.Join(f.Dir, DataName, ".mete.seal") // so that the files have the vault's versions
			f.Mete("seal", f.Peers[0].URL(), "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize), "--piece-size", fmt.Sprint(10*ChunkSize))
			f.Vault.TakeBill()
			f.Peers.Get(append(flags, "--rule", "seal", "--checksums", f.WriteFile("SUMS", sums))...)
			f.Peers.AwaitExit(0)
		}
		put("touched")
		sync()
		f.Vault.Put("touched", Chunks(60, "touched"))
		put("new")
		if sync("--reuse", filepath.Join(f.Dir, "rsync")); f.Vault.TakeBill().ByFile["new"] > 0 {
			f.Error("a file that --reuse has was read from the vault")
		}
	})
}
