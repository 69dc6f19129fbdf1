package carry

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/knownbug"
	"mete/internal/selection"
	"mete/internal/state"
)

const older, newer = "/v1", "/v2"

var names = []string{"/a.idx", "/b.idx", "/c.idx", "/d/e.idx", "/d/f/g.idx"}

// A node has two versions, whose releases are empty.
type node struct {
	*testing.T
	*memfs.FS
}

func newNode(t *testing.T) node {
	n := node{t, memfs.New()}
	n.must(errors.Join(n.Mkdir(older), n.Mkdir(newer), state.At(n.FS, older).Create(), state.At(n.FS, newer).Create(), n.SyncDir("/")))
	return n
}

func (n node) must(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

// write keeps every file's size and time alike, as 'cp -p' may. With no text it deletes the file.
func (n node) write(path, text string) {
	if text == "" {
		if n.Remove(path) == nil {
			n.must(n.SyncDir(filepath.Dir(path)))
		}
		return
	}
	n.must(disk.MakeFolders(n.FS, "/", filepath.Dir(path)))
	n.must(errors.Join(disk.WriteFile(n.FS, path, []byte(text)), n.SetTime(path, 1e9), n.SyncDir(path)))
	for dir := path; dir != "/"; dir = filepath.Dir(dir) {
		n.must(n.SyncDir(filepath.Dir(dir)))
	}
}

func (n node) contents(version string) map[string]string {
	all := map[string]string{}
	for _, name := range n.Files() {
		if below, ok := strings.CutPrefix(name, version+"/"); ok {
			text, _ := n.ReadFile(name)
			all["/"+below] = string(text)
		}
	}
	return all
}

func (n node) list(version string) []string { return slices.Sorted(maps.Keys(n.contents(version))) }

func unreleased(string) bool { return false }

func (n node) trip() Trip {
	return Trip{FS: n.FS, From: older, To: newer, Names: n.list(older), Released: unreleased}
}

func (n node) switchAndPrune(prune []string) error {
	if prune == nil {
		receipt, err := n.trip().CatchUp()
		if err != nil {
			return err
		}
		return receipt.Save(1)
	}
	Pruning{FS: n.FS, Version: older, Names: prune, InUse: newer, Turn: 1, Released: unreleased}.Run()
	return nil
}

// Each seed has --prepare and the node make, change, delete and chmod files while a version waits.
func TestAPowerCutAtAnyCallOfASwitchLosesNoLocalFile(t *testing.T) {
	for seed := range uint64(40) {
		rng, n := rand.New(rand.NewPCG(seed, 0)), newNode(t)
		for i, name := range names {
			if rng.IntN(4) > 0 {
				n.write(older+name, fmt.Sprint("first", i))
			}
		}
		n.must(n.trip().Begin())
		first, want, left := n.contents(older), map[string]string{}, map[string]string{}
		for i, name := range names {
			prepared := []string{fmt.Sprint("built", i), "", first[name], first[name]}[rng.IntN(4)]
			edited := []string{fmt.Sprint("later", i), "", first[name]}[rng.IntN(3)]
			for version, text := range map[string]string{newer: prepared, older: edited} {
				if text != first[name] {
					n.write(version+name, text)
				}
			}
			for _, version := range []string{older, newer} {
				if access, err := n.Access(version + name); err == nil && rng.IntN(2) == 0 {
					n.must(n.SetAccess(version+name, access))
				}
			}
			if want[name] = edited; prepared != first[name] {
				if want[name] = prepared; edited != first[name] {
					left[name] = edited
				}
			}
		}
		for _, m := range []map[string]string{want, left} {
			maps.DeleteFunc(m, func(_, text string) bool { return text == "" })
		}
		for calls, finished := 0, false; !finished; calls++ {
			cut := node{t, n.Clone()}
			cut.CrashAfter(calls)
			finished = cut.switchAndPrune(nil) == nil && !cut.Stopped()
			cut.Crash(rng)
			if !finished {
				cut.must(cut.switchAndPrune(nil))
				cut.Crash(rng)
			}
			cut.must(cut.switchAndPrune(append(cut.list(older), "/none")))
			if got := cut.contents(newer); !maps.Equal(got, want) {
				t.Fatalf("seed %d, cut after %d calls: the new version has %v, not %v", seed, calls, got, want)
			} else if got := cut.contents(older); !maps.Equal(got, left) {
				t.Fatalf("seed %d, cut after %d calls: pruning leaves %v, not %v", seed, calls, got, left)
			}
		}
	}
}

func TestACopyIsDeletedOnlyWhileItCannotBeTheLast(t *testing.T) {
	for name, c := range map[string]struct {
		turn      int
		original  string
		wantsKept int
	}{
		"a version that was never in use":        {0, "", 0},
		"a rollback to one that has the file":    {2, "index", 0},
		"a rollback to one that has other bytes": {2, "other", 1},
		"a rollback to one that lacks it":        {2, "", 1},
	} {
		n := newNode(t)
		n.write(older+"/a.idx", "index")
		n.must(n.trip().Begin())
		n.write(older+"/a.idx", c.original)
		Pruning{FS: n.FS, Version: newer, Names: n.list(newer), InUse: older, Turn: c.turn, Released: unreleased}.Run()
		if kept := n.list(newer); len(kept) != c.wantsKept {
			t.Errorf("%s keeps %v", name, kept)
		}
	}
}

func TestAVersionThatReturnsToUseLosesNoFile(t *testing.T) {
	n := newNode(t)
	n.write(older+"/a.idx", "index")
	n.write(older+"/b.idx", "notes")
	n.must(errors.Join(n.trip().Begin(), n.switchAndPrune(nil)))
	n.write(older+"/b.idx", "") // to free room, while the newer version is in use
	again := n.trip()
	again.Shown = true
	if _, err := again.CatchUp(); err != nil || len(n.list(newer)) != 2 {
		t.Errorf("a second switch leaves %v: %v", n.list(newer), err)
	}
	Pruning{FS: n.FS, Version: older, Names: n.list(older), Turn: 3, Released: unreleased}.Run()
	if len(n.list(older)) != 1 {
		t.Error("a file was deleted by the receipt of its version's earlier turn")
	}
}

func TestACatchUpFollowsTheVersionInUse(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(node, *Trip)
		want      map[string]string
	}{
		"a hotfix has come into use, and lacks the file": {func(n node, trip *Trip) {
			n.must(n.Mkdir("/hotfix"))
			trip.From = "/hotfix"
		}, map[string]string{}},
		"the file has become a folder": {func(n node, _ *Trip) {
			n.write(older+"/a.idx", "")
			n.write(older+"/a.idx/b.idx", "below")
		}, map[string]string{"/a.idx/b.idx": "below"}},
		"a restore has cut the copy's time": {func(n node, _ *Trip) {
			n.must(n.SetTime(newer+"/a.idx", 1e9))
			n.write(older+"/a.idx", "later")
		}, map[string]string{"/a.idx": "later"}},
	} {
		n := newNode(t)
		n.write(older+"/a.idx", "first")
		trip := n.trip()
		n.must(errors.Join(n.SetTime(older+"/a.idx", 1e9+5), trip.Begin()))
		c.meanwhile(n, &trip)
		trip.Names = n.list(trip.From)
		if _, err := trip.CatchUp(); err != nil || !maps.Equal(n.contents(newer), c.want) {
			t.Errorf("where %s, the new version has %v: %v", name, n.contents(newer), err)
		}
	}
}

func TestACopyKeepsLongRunsOfZerosAsHoles(t *testing.T) {
	dir, text := t.TempDir(), "data"+strings.Repeat("\x00", 16<<20)
	n := node{T: t}
	n.must(os.WriteFile(dir+"/from", []byte(text), 0o600))
	n.must(cloneOrCopy(noClones{disk.OS}, dir+"/from", dir+"/to"))
	got, err := os.ReadFile(dir + "/to")
	var info syscall.Stat_t
	if n.must(errors.Join(err, syscall.Stat(dir+"/to", &info))); string(got) != text || info.Blocks*512 > 4<<20 {
		t.Errorf("the copy has %d bytes in %d blocks", len(got), info.Blocks)
	}
}

type noClones struct{ disk.FS }

func (f noClones) OpenFile(name string, flag int) (disk.File, error) {
	file, err := f.FS.OpenFile(name, flag)
	return unclonable{file}, err
}

type unclonable struct{ disk.File }

func (unclonable) Clone(disk.File) error { return errors.ErrUnsupported }

func TestTheCopiesOfReleaseE4c7020eAreCaughtUp(t *testing.T) {
	n := newNode(t)
	note := state.At(n.FS, newer).Path(startNote)
	for path, text := range map[string]string{older + "/a.idx": "later", newer + "/a.idx": "first", older + "/b.idx": "later", newer + "/b.idx": "built", note: "-"} {
		n.write(path, text)
	}
	n.must(errors.Join(n.SetTime(note, 2e9), n.SetTime(newer+"/b.idx", 3e9)))
	offered, err := n.Stat(newer + "/a.idx")
	n.write(older+"/c.idx", "later")
	n.write(newer+"/c.idx", "moved")
	n.must(n.SetTime(newer+"/c.idx", 1e9)) // an old mtime, and a later change time
	trip := n.trip()
	trip.Offered = offered.Changed
	_, failure := trip.CatchUp()
	n.must(errors.Join(err, failure))
	if got := n.contents(newer); got["/a.idx"] != "later" || got["/b.idx"] != "built" || got["/c.idx"] != "moved" {
		t.Errorf("the new version has %v", got)
	}
}

func TestWhatCannotBeReadHoldsUpNothing(t *testing.T) {
	n := newNode(t)
	for _, name := range []string{"/a.idx", "/closed.idx", "/closed/b.idx"} {
		n.write(older+name, name)
	}
	n.SetHook(func(op, name string) error {
		if op != "stat" && strings.HasPrefix(name, older+"/closed") {
			return fs.ErrPermission
		}
		return nil
	})
	var skipped []string
	trip := n.trip()
	trip.Skipped = func(path string, _ error) { skipped = append(skipped, path) }
	local, err := selection.New([]string{"*.idx"}, nil, nil)
	n.must(err)
	trip.Names, err = List(n.FS, older, []string{"/a.idx", "/closed", "/closed.idx"}, local, trip.Skipped)
	n.must(errors.Join(err, trip.Begin()))
	if got := n.list(newer); !slices.Equal(got, []string{"/a.idx"}) || len(skipped) != 2 {
		t.Errorf("it has carried %v, and skipped %v", got, skipped)
	}
}

func TestACopyOfReleaseE4c7020eIsCaughtUpAfterAChmod(t *testing.T) {
	n := newNode(t)
	note := state.At(n.FS, newer).Path(startNote)
	for _, path := range []string{newer + "/plain.idx", newer + "/touched.idx", note} {
		n.write(path, "first")
	}
	n.must(n.SetTime(note, 2e9))
	offered, err := n.Stat(newer + "/touched.idx")
	access, failure := n.Access(newer + "/touched.idx")
	access.Perm ^= 0o040
	n.must(errors.Join(err, failure, n.SetAccess(newer+"/touched.idx", access)))
	n.write(older+"/plain.idx", "later")
	n.write(older+"/touched.idx", "later")
	trip := n.trip()
	trip.Offered = offered.Changed
	_, err = trip.CatchUp()
	n.must(err)
	var broken error
	if got := n.contents(newer); got["/plain.idx"] != "later" {
		t.Errorf("the new version has %v", got)
	} else if got["/touched.idx"] != "later" {
		broken = errors.New("the copy lacks the edit")
	}
	knownbug.Expect(t, "chown-before-upgrade-drops-local-edit", broken)
}
