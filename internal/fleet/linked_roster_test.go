package fleet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestAChangeReachesTheRosterBehindALinkAndKeepsItsAccess(t *testing.T) {
	dir, served, group := t.TempDir(), filepath.Join(t.TempDir(), "served.json"), os.Getegid()
	if os.Geteuid() == 0 {
		group = 1234
	}
	_, err := Init(strings.NewReader("a a:1 eu\nb b:1 eu"), dir)
	if err := errors.Join(err, os.Rename(RosterPath(dir), served), os.Symlink(served, RosterPath(dir)), os.Chmod(served, 0o640), os.Chown(served, -1, group)); err != nil {
		t.Fatal(err)
	}
	if _, err := Remove(dir, "b"); err != nil {
		t.Fatal(err)
	}
	if r, err := Load(served); err != nil || len(r.Peers) != 1 {
		t.Fatalf("the roster behind the link is %v, %v", r, err)
	}
	if info, _ := os.Stat(served); info.Mode() != 0o640 || int(info.Sys().(*syscall.Stat_t).Gid) != group {
		t.Errorf("its access is now %+v", info.Sys())
	}
}

func TestTheAdviceForADamagedRosterSaysWhatARebuildLoses(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(RosterPath(dir), []byte("{"), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(strings.NewReader("a a:1 eu"), dir); err == nil || !strings.Contains(err.Error(), "--public-key") {
		t.Error(err)
	}
}
