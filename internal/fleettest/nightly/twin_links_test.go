package nightly

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	. "mete/internal/fleettest"
	"mete/internal/state"
)

// A tree of this size has a twin of hard links, a base of facts, and versions that are deleted after the switch.
func TestNightsOfManySmallFilesCostWhatChanged(t *testing.T) {
	Run(t, 2, func(f *Fleet) {
		const files = 1100
		name := func(n int) string { return fmt.Sprintf("d%02d/f%04d", n/50, n) }
		for n := range files {
			f.Vault.Put(name(n), []byte(name(n)))
		}
		p, sums := f.Peers[0], []string(nil)
		current := func() string {
			version, err := filepath.EvalSymlinks(filepath.Join(p.Out, "current"))
			f.Must(err)
			return version
		}
		night := func(changed ...int) {
			for _, n := range changed {
				f.Vault.Put(name(n), fmt.Appendf(nil, "night %02d", len(sums)))
			}
			f.Mete("seal", f.Vault.URL("publisher"), "--out", filepath.Join(f.Dir, DataName, ".mete.seal"), "--chunk-size", fmt.Sprint(ChunkSize), "--peers", "2")
			f.Vault.TakeBill()
			for _, p := range f.Peers {
				if sums == nil {
					p.Agent("--hard-links", "--keep", "1", "--every", "1h", "--settle", "0s")
				} else {
					p.Signal(syscall.SIGUSR1)
				}
			}
			for _, p := range f.Peers {
				Until(func() bool { return p.Count(switchedEvent) > len(sums) }) // the test has edited the last version
				p.AwaitCurrent()
			}
			if !Until(func() bool { _, err := os.Stat(state.Twin.In(state.Dir(current()))); return err == nil }) {
				f.Fatalf("%s has built no twin:\n%s", p.Name, p.Output())
			}
			sums = append(sums, f.Vault.Sum())
			bought := 0
			for file, chunks := range f.Vault.TakeBill().ByFile {
				if filepath.Base(file) != ".mete.seal" {
					bought += chunks
				}
			}
			if changed != nil && bought != len(changed) {
				f.Errorf("night %d bought %d chunks for %d changed files", len(sums), bought, len(changed))
			}
		}
		stat := func(path string) os.FileInfo {
			info, err := os.Stat(path)
			f.Must(err)
			return info
		}
		overwrite := func(n int) {
			path := filepath.Join(current(), name(n))
			was := stat(path)
			f.Must(os.Chmod(path, 0o644))
			f.Must(os.WriteFile(path, []byte("overwrite"), 0))
			f.Must(os.Chmod(path, was.Mode()))
			f.Must(os.Chtimes(path, was.ModTime(), was.ModTime()))
		}

		night()
		base, kept := stat(state.FactsBase.In(state.Dir(current()))), stat(filepath.Join(current(), name(7)))
		f.Must(os.Chmod(filepath.Join(current(), name(7)), 0o400))
		f.Must(os.RemoveAll(filepath.Join(f.Dir, DataName, "d20")))
		night(3, 400, 401)
		if now := stat(filepath.Join(current(), name(7))); now.Mode().Perm() != 0o400 || !os.SameFile(now, kept) && kept.Sys().(*syscall.Stat_t).Nlink > 1 {
			f.Errorf("a file that was closed has mode %v, or was copied", now.Mode())
		}
		if !os.SameFile(base, stat(state.FactsBase.In(state.Dir(current())))) || stat(state.Facts.In(state.Dir(current()))).Size() > 4096 {
			f.Errorf("the facts about the unchanged files were written again")
		}

		// One edit is of a file that the release replaces, and the other must be mended from the fleet.
		overwrite(5)
		overwrite(405)
		night(5, 406)
		edits, _ := filepath.Glob(filepath.Join(p.Out, "versions", "*.set-aside-*", "*", "*"))
		states, _ := filepath.Glob(filepath.Join(p.Out, "versions", ".*.mete"))
		if len(edits) != 2 || len(states) != 1 {
			f.Errorf("pruning set aside %q, and left the records %q", edits, states)
		}
	})
}

// The twin still has links to files that a user has moved out of the version, but those are the user's now.
func TestANewVersionSharesNoFileThatAUserHasMovedAway(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		r, p := releaser{f, []string{"--release", "current", "--hard-links", "--every", "2s"}}, f.Peers[0]
		publish := func(name string) {
			f.WriteFile("src/db", []byte(name))
			f.Mete("publish", filepath.Join(f.Dir, "src"), r.repository(), "--as", name, "--chunk-size", fmt.Sprint(ChunkSize))
		}
		for n := range 1100 {
			f.WriteFile(fmt.Sprintf("src/d%02d/f%04d", n/50, n), fmt.Append(nil, n))
		}
		publish("A")
		p.Agent(r.flags...)
		r.reach("A", p)
		version, err := filepath.EvalSymlinks(filepath.Join(p.Out, "current"))
		f.Must(err)
		if !Until(func() bool {
			_, err := os.Stat(state.Twin.In(state.Dir(version)))
			return err == nil
		}) {
			f.Fatalf("%s has built no twin:\n%s", p.Name, p.Output())
		}
		publish("B")
		f.Must(os.Rename(filepath.Join(version, "d10"), filepath.Join(f.Dir, "mine")))
		r.reach("B", p)
		mine, err := os.Stat(filepath.Join(f.Dir, "mine/f0500"))
		if f.Must(err); mine.Sys().(*syscall.Stat_t).Nlink != 1 || mine.Mode()&0o200 == 0 {
			f.Errorf("the user's file has mode %v, and %d names", mine.Mode(), mine.Sys().(*syscall.Stat_t).Nlink)
		}
	})
}
