package nightly

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"mete/internal/disk"
	. "mete/internal/fleettest"
)

func TestWhatIsClosedAndSoonDeletedComesBackClosed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a chmod")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		closed, deleted string
		mode            fs.FileMode
	}{
		"a file":            {"in/f", "in/f", 0o600},
		"a folder":          {"in", "in", 0o700},
		"the whole version": {"in/f", ".", 0o600},
	} {
		t.Run(name, func(t *testing.T) {
			runKeeper(t, nil, func(k keeper) {
				k.again(func() { k.Vault.Put("in/f", []byte("1")) })
				version, err := filepath.EvalSymlinks(k.link())
				k.Must(err)
				time.Sleep(10 * time.Second) // of the virtual clock, so that the look which follows a switch is over
				k.Must(os.Chmod(filepath.Join(version, c.closed), c.mode))
				time.Sleep(10 * time.Second) // which is less than the pause between two looks at every file
				k.Must(os.RemoveAll(filepath.Join(version, c.deleted)))
				k.again(func() { k.Vault.Put("in/f", []byte("2")) })
				if got := k.modeOf(c.closed); got.Perm() != c.mode {
					k.Errorf("it has mode %v, and the rules are %q", got, k.rules())
				}
			})
		})
	}
}

func TestARecursiveGrantUnderADefaultListHoldsInEveryVersion(t *testing.T) {
	probe := t.TempDir()
	handedDown, _ := disk.ParseACL("u::rwx,g::r-x,o::---", true)
	listed := disk.Access{Perm: 0o755, Owner: os.Geteuid(), Group: os.Getegid(), DefaultACL: handedDown}
	_ = disk.OS.SetAccess(probe, listed)
	if got, _ := disk.OS.Access(probe); got.DefaultACL == "" {
		t.Skip("the disk has no access lists")
	}
	Run(t, 1, func(f *Fleet) {
		k := keeper{f, f.Peers[0], []string{"--every", "1s", "--settle", "0s"}}
		f.Must(errors.Join(os.MkdirAll(k.Out, 0o755), disk.OS.SetAccess(k.Out, listed)))
		for _, name := range []string{"db", "a", "b", "c"} {
			k.put(name, "A", 0o644)
		}
		k.Agent(k.flags...).Await(switchedEvent)
		k.again(func() { k.put("db", "B", 0o644) })
		k.again(func() {
			f.Must(os.Chmod(k.link(), 0o755))
			for _, name := range []string{"db", "a", "b", "c"} {
				f.Must(os.Chmod(filepath.Join(k.link(), name), k.modeOf(name)|0o004))
			}
		})
		if k.again(func() { k.turnTo("A") }); k.shown() != "A" || k.modeOf("db")&0o004 == 0 {
			f.Errorf("after a rollback, %q has mode %v, and the rules are %q", k.shown(), k.modeOf("db"), k.rules())
		}
		if k.again(func() { k.put("later", "C", 0o644) }); k.modeOf("later")&k.modeOf("a")&0o004 == 0 {
			f.Errorf("a later file has mode %v, and the rules are %q", k.modeOf("later"), k.rules())
		}
	})
}

// sealOpenly seals some files that everybody may read, and returns the flags with which to copy them.
func sealOpenly(f *Fleet, files int) []string {
	data, seal := filepath.Join(f.Dir, DataName), filepath.Join(f.Dir, "seal")
	for i := range files {
		name := fmt.Sprint("in/", i)
		f.Vault.Put(name, Chunks(1, name))
		f.Must(os.Chmod(filepath.Join(data, name), 0o644))
	}
	f.Must(os.Chmod(data, 0o755))
	f.Mete("seal", "--from", data, "--out", seal, "--chunk-size", fmt.Sprint(ChunkSize))
	return []string{"--seal", seal}
}

func runAlone(t *testing.T, name string, test func(*Fleet)) {
	t.Run(name, func(t *testing.T) { Run(t, 1, test) })
}

func othersMay(f *Fleet, path ...string) bool {
	info, err := os.Stat(filepath.Join(path...))
	f.Must(err)
	return info.Mode()&0o044 != 0
}

func TestAFileThatIsClosedAfterSealingArrivesClosed(t *testing.T) {
	t.Parallel()
	for _, files := range []int{3, 20} { // the second is listed
		for _, byPath := range []bool{false, true} {
			runAlone(t, fmt.Sprint(files, byPath), func(f *Fleet) {
				p, flags, data := f.Peers[0], sealOpenly(f, files), filepath.Join(f.Dir, DataName)
				url := p.URL()
				if byPath {
					url = data + "/"
				}
				for _, closed := range []string{"in/0", "in/2"} { // the second run reads nothing
					f.Must(os.Chmod(filepath.Join(data, closed), 0o600))
					p.Start("get", url, flags...).AwaitExit(0)
					if othersMay(f, p.Out, closed) || !othersMay(f, p.Out, "in/1") || !othersMay(f, p.Out) {
						f.Errorf("of %d files from %s, %s is not just what is closed", files, url, closed)
					}
					f.Mete("verify", p.Out)
					f.Must(os.Chmod(filepath.Join(data, closed), 0o644))
				}
				if !othersMay(f, p.Out, "in/0") {
					f.Errorf("of %d files from %s, one that was opened again stays closed", files, url)
				}
			})
		}
	}
}

func TestACopyUnderASealStaysClosedUntilTheVaultGivesItsModes(t *testing.T) {
	t.Parallel()
	onlyRanges := func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
		if r.Header.Get("Range") == "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			vault.ServeHTTP(w, r)
		}
	}
	prepare := func(f *Fleet) (*Peer, []string) {
		flags := sealOpenly(f, 3)
		f.Must(os.Chmod(filepath.Join(f.Dir, DataName, "in/1"), 0o600))
		f.Vault.Intercept(onlyRanges)
		return f.Peers[0], flags
	}
	runAlone(t, "get", func(f *Fleet) {
		p, flags := prepare(f)
		for run, vault := range []Interceptor{onlyRanges, onlyRanges, nil, onlyRanges} {
			f.Vault.Intercept(vault)
			p.Get(flags...).AwaitExit(0)
			if open := othersMay(f, p.Out); open != (run >= 2) || open && othersMay(f, p.Out, "in/1") {
				f.Errorf("after run %d, the top is open: %t; the file is: %t", run, open, othersMay(f, p.Out, "in/1"))
			}
		}
	})
	runAlone(t, "agent", func(f *Fleet) {
		p, flags := prepare(f)
		p.Agent(append(flags, "--settle", "0s")...).Await(switchedEvent)
		current := filepath.Join(p.Out, "current")
		if othersMay(f, current) {
			f.Errorf("the version is open")
		}
		f.Vault.Intercept(nil)
		if !Until(func() bool { return othersMay(f, current) }) || othersMay(f, current, "in/1") {
			f.Errorf("the version has not taken the vault's modes")
		}
	})
}

func TestAFaultOfTheVaultChangesNoModeUnderASeal(t *testing.T) {
	t.Parallel()
	move := func(f *Fleet, name string, empty bool) (undo func()) {
		from, to := filepath.Join(f.Dir, DataName, name), filepath.Join(f.Dir, "away")
		if f.Must(os.Rename(from, to)); empty {
			f.Must(os.Mkdir(from, 0o755))
		}
		return func() { f.Must(errors.Join(os.RemoveAll(from), os.Rename(to, from))) }
	}
	refuse := func(f *Fleet, status int, suffix string) (undo func()) {
		f.Vault.Intercept(func(w http.ResponseWriter, r *http.Request, vault http.Handler) {
			if strings.HasSuffix(r.URL.Path, suffix) {
				vault.ServeHTTP(refusal{w, status}, r)
			} else {
				vault.ServeHTTP(w, r)
			}
		})
		return func() { f.Vault.Intercept(nil) }
	}
	for name, c := range map[string]struct {
		byPath bool
		fault  func(*Fleet) (undo func())
		denied bool // in/0 is closed for as long as the fault lasts
	}{
		"an absent top":        {byPath: true, fault: func(f *Fleet) func() { return move(f, "", false) }},
		"an empty mount point": {byPath: true, fault: func(f *Fleet) func() { return move(f, "", true) }},
		"an absent file":       {byPath: true, fault: func(f *Fleet) func() { return move(f, "in/1", false) }},
		"a file not found":     {fault: func(f *Fleet) func() { return move(f, "in/1", false) }},
		"a refused password":   {fault: func(f *Fleet) func() { return refuse(f, http.StatusUnauthorized, "") }},
		"a denied file":        {fault: func(f *Fleet) func() { return refuse(f, http.StatusForbidden, "in/0") }, denied: true},
	} {
		runAlone(t, name, func(f *Fleet) {
			p, flags, data := f.Peers[0], append(sealOpenly(f, 3), "--settle", "0s"), filepath.Join(f.Dir, DataName)
			url, current := p.URL(), filepath.Join(p.Out, "current")
			if c.byPath {
				url = data + "/"
			}
			f.Must(os.Chmod(filepath.Join(data, "in/1"), 0o600))
			p.Start("agent", url, flags...).Await(switchedEvent)
			p.Stop()
			undo := c.fault(f)
			p.Start("agent", url, flags...).Await(switchedEvent)
			if othersMay(f, current, "in/1") || othersMay(f, current, "in/0") == c.denied || !othersMay(f, current, "in/2") || !othersMay(f, current) {
				f.Errorf("the fault has changed a mode")
			}
			undo()
			if !c.denied {
				f.Must(os.Chmod(filepath.Join(data, "in/1"), 0o644))
			}
			if !Until(func() bool { return othersMay(f, current, "in/0") && othersMay(f, current, "in/1") != c.denied }) {
				f.Errorf("the version has not taken the vault's modes after the fault")
			}
		})
	}
}

// A refusal puts another status on the vault's answer.
type refusal struct {
	http.ResponseWriter
	status int
}

func (r refusal) WriteHeader(int) { r.ResponseWriter.WriteHeader(r.status) }

func (r refusal) Write(body []byte) (int, error) {
	r.WriteHeader(r.status)
	return r.ResponseWriter.Write(body)
}

func TestAnIdleAgentClosesAFileThatIsClosedAfterSealing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		files                             int
		byPath, absent, restarted, pinned bool
	}{"asked": {files: 3}, "listed": {files: 20}, "by path": {files: 3, byPath: true}, "beside an absent file": {files: 3, absent: true}, "restarted": {files: 3, restarted: true},
		"pinned": {files: 3, pinned: true}, "pinned and restarted": {files: 3, pinned: true, restarted: true}} {
		runAlone(t, name, func(f *Fleet) {
			p, flags, data := f.Peers[0], append(sealOpenly(f, c.files), "--settle", "0s", "--every", "10s"), filepath.Join(f.Dir, DataName)
			url := map[bool]string{false: p.URL(), true: data + "/"}[c.byPath]
			flags = append(flags, "--keep", "3")
			p.Start("agent", url, flags...).Await(switchedEvent)
			if c.pinned {
				current := filepath.Join(p.Out, "current")
				first, err := os.Readlink(current)
				f.Must(err)
				for more := range 2 {
					sealOpenly(f, c.files+1+more)
					time.Sleep(5 * time.Minute)
				}
				if !othersMay(f, current, "in", fmt.Sprint(c.files+1)) {
					f.Errorf("the third version is closed")
				}
				f.Must(errors.Join(os.Symlink(first, current+".next"), os.Rename(current+".next", current)))
				p.Await("pinned")
			}
			if c.restarted {
				p.Stop()
				p.Start("agent", url, flags...).Await("done")
			} else if c.absent {
				f.Must(os.Remove(filepath.Join(data, "in/2")))
				time.Sleep(30 * time.Minute) // of the virtual clock, in which the pauses after such answers grow
			}
			for _, mode := range []os.FileMode{0o600, 0o644, 0o600} {
				f.Must(os.Chmod(filepath.Join(data, "in/1"), mode))
				time.Sleep(5 * time.Minute)
				if open := othersMay(f, p.Out, "current", "in/1"); open != (mode == 0o644) || !othersMay(f, p.Out, "current", "in/0") {
					f.Errorf("five minutes after a chmod to %o, the file is open: %t", mode, open)
				}
			}
			upload := filepath.Join(data, "in/0") // as cp -a makes it
			f.Must(errors.Join(os.Remove(upload), os.WriteFile(upload, []byte("half"), 0o600)))
			if time.Sleep(5 * time.Minute); !othersMay(f, p.Out, "current", "in/0") {
				f.Errorf("the upload of a file's next version has closed the one in use")
			}
		})
	}
}
