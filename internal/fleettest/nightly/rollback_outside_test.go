package nightly

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestARollbackToAFolderElsewhereStandsUntilTheNextRelease(t *testing.T) {
	t.Parallel()
	for _, namedAsVersion := range []bool{false, true} {
		t.Run(map[bool]string{false: "under any name", true: "in a backup"}[namedAsVersion], func(t *testing.T) {
			runKeeper(t, []string{"--keep", "1"}, func(k keeper) {
				folders, _ := k.kept()
				good := filepath.Join(k.Dir, "known-good")
				if namedAsVersion {
					good = filepath.Join(good, filepath.Base(folders[0]))
				}
				k.Must(os.CopyFS(good, os.DirFS(folders[0])))
				k.release("B")
				k.Must(os.Chmod(k.link(), 0o700))
				k.again(func() {
					k.Must(os.Remove(k.link()))
					k.Must(os.Symlink(good, k.link()))
				})
				if k.again(func() {}); k.shown() != "A" {
					k.Fatalf("after two restarts it shows %q", k.shown())
				}
				if k.release("C"); k.shown() != "C" || k.modeOf(".") != 0o700 {
					k.Errorf("it shows %q, with mode %v", k.shown(), k.modeOf("."))
				}
				if kept, _ := os.ReadFile(filepath.Join(good, "db")); string(kept) != "A" {
					k.Errorf("the operator's folder holds %q", kept)
				}
			})
		})
	}
}

func TestTheNextReleaseIsClosedWhereAFolderElsewhereWas(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		good := filepath.Dir(k.WriteFile("good/db", []byte("A")))
		k.Must(errors.Join(os.Chmod(k.link()+"/db", 0o644), os.Chmod(k.link(), 0o755), os.Remove(k.link()), os.Symlink(good, k.link())))
		k.Must(errors.Join(os.Chmod(good, 0o750), os.Chmod(good+"/db", 0o600)))
		_ = os.Chown(good, 12345, -1) // only root can
		k.release("B")
		top, err := os.Stat(k.link())
		if k.Must(err); k.modeOf(".") != 0o750 || k.modeOf("db") != 0o600 || top.Sys().(*syscall.Stat_t).Uid == 12345 {
			k.Errorf("it has the modes %v and %v, or another owner", k.modeOf("."), k.modeOf("db"))
		}
	})
}

func TestAVersionThatCurrentReachesThroughAnotherLinkIsNotPruned(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		k.release("BC")
		folders, _ := k.kept()
		k.flags = append(k.flags, "--keep", "1")
		k.again(func() {
			k.Must(errors.Join(os.Symlink(folders[0], k.Out+"/good"), os.Remove(k.link()), os.Symlink("good", k.link())))
		})
		if k.shown() != "A" {
			k.Errorf("it shows %q", k.shown())
		}
	})
}

func TestTheNextReleaseIsClosedWhereABackupOfAKeptVersionWas(t *testing.T) {
	runKeeper(t, nil, func(k keeper) {
		folders, _ := k.kept()
		backup := filepath.Dir(k.WriteFile(filepath.Join("backup", filepath.Base(folders[0]), "db"), []byte("A")))
		k.Must(errors.Join(os.Chmod(k.link(), 0o755), os.Remove(k.link()), os.Symlink(backup, k.link()), os.Chmod(backup, 0o700)))
		if k.release("B"); k.modeOf(".") != 0o700 {
			k.Error("the next release is open")
		}
	})
}
