package agent

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/knownbug"
)

// mayMount reports whether this process has a mount namespace of its own. If not, it runs the test in one that has.
func mayMount(t *testing.T) bool {
	const child = "AGENT_TEST_IN_NAMESPACE"
	if os.Getenv(child) != "" {
		return true
	} else if said, err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "none", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("cannot mount in a namespace: %v: %s", err, said)
	}
	cmd := exec.Command("unshare", "-Urm", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	said, err := cmd.CombinedOutput()
	if t.Logf("%s", said); err != nil {
		t.Error(err)
	}
	return false
}

func TestAChmodAfterAPinReachesTheOtherVersionsOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !mayMount(t) {
		return
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for _, unsaved := range []bool{false, true} {
		top := t.TempDir()
		must(syscall.Mount("none", top, "tmpfs", 0, "size=4m"))
		defer syscall.Unmount(top, syscall.MNT_DETACH)
		s, err := openVersions(t.Context(), top, slog.Default())
		must(err)
		defer s.close()
		defer s.access.close()
		o, err := s.overrides()
		must(err)
		show := func(serial int) version {
			files := dataset.ListOf([]dataset.File{{Name: "early", Version: fmt.Sprint(serial)}, {Name: "late", Version: fmt.Sprint(serial)}})
			j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, Rule: job.Crash, Declaration: job.Declaration{Risk: 1e-9}, Files: files})
			must(err)
			v := versionOf(serial, j)
			st, _, err := depot.OpenStore(s.path(v), j, depot.Policy{Output: depot.Output{Overrides: o}})
			must(err)
			must(errors.Join(st.Publish(), st.Close(), s.show(choiceOf(v))))
			return v
		}
		look := func() { // as the agent does every few seconds
			must(disk.UnlessFull(s.follow()))
			must(disk.UnlessFull(o.Watch(s.path(s.lastShown()), true)))
		}
		pinned, latest := show(1), show(2)
		stillOpen := func() error {
			look()
			info, err := os.Stat(s.path(latest) + "/late")
			if must(err); info.Mode() != 0o400 {
				return fmt.Errorf("the other version's file has mode %v", info.Mode())
			}
			return nil
		}
		if err := os.WriteFile(top+"/fill", make([]byte, 4<<20), 0o600); !disk.Full(err) {
			t.Fatalf("the disk is not full: %v", err)
		}
		if unsaved {
			must(os.Chmod(s.link()+"/early", 0o400))
		}
		look()
		must(errors.Join(os.Remove(s.link()), os.Symlink(s.publicName(pinned), s.link())))
		look()
		must(os.Chmod(s.link()+"/late", 0o400))
		if unsaved {
			knownbug.Expect(t, "full-disk-pin-delays-chmod", stillOpen())
			must(os.Remove(top + "/fill"))
		}
		must(stillOpen())
	}
}
