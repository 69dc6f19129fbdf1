package nightly

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "mete/internal/fleettest"
	"mete/internal/knownbug"
)

// keepVersions starts an agent that keeps three versions, and returns the path of its first.
func keepVersions(f *Fleet, flags ...string) string {
	p := f.Peers[0]
	p.Start("agent", p.URL(), append(flags, "--settle", "0s", "--every", "10s", "--keep", "3")...).Await(switchedEvent)
	first, err := filepath.EvalSymlinks(filepath.Join(p.Out, "current"))
	f.Must(err)
	return first
}

// awaitSecondVersion releases a fourth file, and lets the agent switch to it.
func awaitSecondVersion(f *Fleet) {
	sealOpenly(f, 4)
	if time.Sleep(5 * time.Minute); !othersMay(f, f.Peers[0].Out, "current/in/3") {
		f.Fatalf("the second version is closed")
	}
}

func TestAnOverrideClosesAFileInTheVersionsThatTheVaultsModeDoesNotReach(t *testing.T) {
	t.Parallel()
	for name, sealed := range map[string]bool{"under a seal": true, "with no seal": false} {
		runAlone(t, name, func(f *Fleet) {
			flags := sealOpenly(f, 3)
			if !sealed {
				flags = nil
			}
			first := keepVersions(f, flags...)
			awaitSecondVersion(f)
			f.Must(os.Chmod(filepath.Join(f.Dir, DataName, "in/0"), 0o600))
			if time.Sleep(5 * time.Minute); othersMay(f, f.Peers[0].Out, "current/in/0") {
				f.Fatalf("the file is open in the version in use")
			}
			if !othersMay(f, first, "in/0") {
				f.Errorf("the vault's mode has changed an earlier version")
			}
			f.Must(os.WriteFile(filepath.Join(f.Peers[0].Out, ".versions.mete/overrides"), []byte("in/0 mode=600\n"), 0o600))
			if time.Sleep(time.Minute); othersMay(f, first, "in/0") {
				f.Errorf("the override has left the file open in an earlier version")
			}
		})
	}
}

func TestAnUploadThatLooksLikeAChmodLeavesNoVersionClosed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		closed string
		upload func(in string) error // as far as cp -a gets before it sets the modes
	}{
		"a file of the sealed size": {"in/0", func(in string) error {
			return errors.Join(os.Remove(in+"/0"), os.WriteFile(in+"/0", Chunks(1, "next"), 0o600))
		}},
		"a folder that is made anew": {"in", func(in string) error {
			err := errors.Join(os.RemoveAll(in), os.Mkdir(in, 0o700))
			for _, name := range []string{"0", "1", "2"} { // the agent would go on asking about an absent one
				err = errors.Join(err, os.WriteFile(filepath.Join(in, name), []byte("next"), 0o644))
			}
			return err
		}},
	} {
		runAlone(t, name, func(f *Fleet) {
			in, flags := filepath.Join(f.Dir, DataName, "in"), sealOpenly(f, 3)
			f.Must(os.Chmod(in, 0o755))
			first := keepVersions(f, flags...)
			if !othersMay(f, first, c.closed) {
				f.Fatalf("%s is closed before the upload", c.closed)
			}
			f.Must(c.upload(in))
			time.Sleep(4 * time.Minute) // the agent asks at three minutes, and at six
			f.Must(os.Chmod(in, 0o755))
			awaitSecondVersion(f)
			if !othersMay(f, f.Peers[0].Out, "current", c.closed) {
				f.Errorf("%s is closed in the new version", c.closed)
			}
			var broken error
			if !othersMay(f, first, c.closed) {
				broken = errors.New("it stays closed in the version that was in use during the upload")
			}
			knownbug.Expect(f.T, "upload-leaves-version-closed", broken)
		})
	}
}
