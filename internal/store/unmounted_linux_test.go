package store_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/disk"
	"mete/internal/state"
)

// mayMount reports whether the test has a mount namespace of its own. If not, it runs the test again in one.
func mayMount(t *testing.T) bool {
	const child = "STORE_TEST_IN_NAMESPACE"
	if os.Getenv(child) == "" {
		if said, err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "none", t.TempDir()).CombinedOutput(); err != nil {
			t.Skipf("cannot mount in a namespace: %v: %s", err, said)
		}
		cmd := exec.Command("unshare", "-Urm", os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), child+"=1")
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return false
	}
	return true
}

// The mount point stays, so only the mount itself tells this from a folder that was deleted.
func TestNoOutputIsBegunBeneathAMountPointWhoseDiskHasGone(t *testing.T) {
	t.Parallel()
	if !mayMount(t) {
		return
	}
	top := t.TempDir()
	must(t, syscall.Mount("none", top, "tmpfs", 0, ""))
	at := site{t, disk.OS, filepath.Join(top, "versions/1")}
	pin, err := state.Pin(filepath.Dir(at.out))
	must(t, err)
	defer pin.Release()
	at.finish(tree("1"))

	must(t, syscall.Unmount(top, syscall.MNT_DETACH))
	_, _, err = at.tryOpen(tree("1"))
	refused(t, err, "unmounted")
	beneath, err := os.ReadDir(top)
	must(t, err)
	equal(t, "entries beneath the mount point", len(beneath), 0)
}
