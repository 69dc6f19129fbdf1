package replica

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

// unprivileged reports whether this process is to run the test. Root may open anything, so it has another do so as nobody.
func unprivileged(t *testing.T) bool {
	const child, nobody = "REPLICA_TEST_CHILD", 65534
	if os.Geteuid() != 0 {
		return true
	}
	if os.Getenv(child) != "" {
		if syscall.Setuid(nobody) != nil || syscall.Access(os.TempDir(), 0o7) != nil {
			t.Skip("can't work as another user")
		}
		return true
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, said)
	}
	return false
}

func TestAFileOfTheOldCopyThatMayNotBeOpenedStopsNoLaterJob(t *testing.T) {
	if !unprivileged(t) {
		return
	}
	for name, want := range map[string]int{"a": 1001, "b": 1000} { // a file, and a folder
		base := save(t, newJob(t, nil), 21, true)
		check(t, os.Chmod(filepath.Join(base, name), 0))
		t.Cleanup(func() { os.Chmod(filepath.Join(base, name), 0o700) })
		next := newJob(t, func(s *job.Spec) { s.Seed = "2" })
		if got := inherit(t, filepath.Join(t.TempDir(), "out"), next, base); got != want {
			t.Errorf("with %s closed it holds %d bytes, want %d", name, got, want)
		}
	}
}

func TestACopyWithAFileThatMayNotBeOpenedTakesNoGuest(t *testing.T) {
	if !unprivileged(t) {
		return
	}
	out := save(t, newJob(t, nil), 21, true)
	next := newJob(t, func(s *job.Spec) { s.Seed = "2" })
	if !serves(t, out, next) {
		t.Fatal("a sound copy takes no guest either")
	}
	check(t, os.Chmod(filepath.Join(out, "a"), 0))
	if serves(t, out, next) {
		t.Fatal("the new job is a guest")
	}
	if got := inherit(t, out, next); got != 1001 {
		t.Errorf("it holds %d bytes, want the other file's", got)
	}
}

func TestAJobThatComesBackToAFileThatCannotBeOpenedKeepsWhatItHadJotted(t *testing.T) {
	if !unprivileged(t) {
		return
	}
	out, j := filepath.Join(t.TempDir(), "out"), newJob(t, nil)
	_, data := truth(j, 1)
	work(t, out, j, func(d *depot.Depot) {
		d.Charge(1, 0)
		jot(t, d, j, 1, data, true)
	})
	inherit(t, out, newJob(t, moreLiars))
	bases, err := before(out)
	check(t, err)
	check(t, os.Chmod(bases[0].root+"/a", 0))
	if _, err := takeUp(t.Context(), out, j, depot.Policy{}, nil); !errors.Is(err, os.ErrPermission) {
		t.Errorf("it goes on without the piece (%v)", err)
	}
	check(t, os.Chmod(bases[0].root+"/a", 0o600))
	inherit(t, out, j)
	work(t, out, j, func(d *depot.Depot) {
		if !has(d, j, j.Layout.Piece(1).FirstChunk) {
			t.Error("the piece is gone")
		}
	})
}
