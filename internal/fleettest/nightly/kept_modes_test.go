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
	return keepVersionsOf(f, f.Peers[0].URL(), flags...)
}

func keepVersionsOf(f *Fleet, from string, flags ...string) string {
	p := f.Peers[0]
	p.Start("agent", from, append(flags, "--settle", "0s", "--every", "10s", "--keep", "3")...).Await(switchedEvent)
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
	later := time.Now().Add(time.Hour) // the disk's clock is not the test's
	file := func(in string) error {
		return errors.Join(os.Remove(in+"/0"), os.WriteFile(in+"/0", Chunks(1, "next"), 0o600), os.Chtimes(in+"/0", later, later))
	}
	folder := func(in string) error {
		err := errors.Join(os.RemoveAll(in), os.Mkdir(in, 0o700))
		for _, name := range []string{"0", "1", "2"} { // the agent would go on asking about an absent one
			err = errors.Join(err, os.WriteFile(filepath.Join(in, name), []byte("next"), 0o644))
		}
		return err
	}
	top := func(in string) error {
		return errors.Join(os.Chmod(filepath.Dir(in), 0o700), os.WriteFile(in+"/0", []byte("next"), 0o644))
	}
	for name, c := range map[string]struct {
		closed          string
		upload          func(in string) error // as far as cp -a gets before it sets the modes
		byPath          bool                  // so a look finds a folder's closing, and a job applies it
		restart, marked bool
	}{
		"a file of the sealed size":  {closed: "in/0", upload: file},
		"a folder that is made anew": {closed: "in", upload: folder},
		"a folder of a path":         {closed: "in", upload: folder, byPath: true},
		"the top of a path":          {closed: ".", upload: top, byPath: true, marked: true},
		"the agent restarts":         {closed: "in", upload: folder, restart: true, marked: true},
	} {
		runAlone(t, name, func(f *Fleet) {
			in, flags := filepath.Join(f.Dir, DataName, "in"), sealOpenly(f, 3)
			f.Must(os.Chmod(in, 0o755))
			from := f.Peers[0].URL()
			if c.byPath {
				from = filepath.Dir(in) + "/"
			}
			first := keepVersionsOf(f, from, flags...)
			if !othersMay(f, first, c.closed) {
				f.Fatalf("%s is closed before the upload", c.closed)
			}
			f.Must(c.upload(in))
			if time.Sleep(4 * time.Minute); othersMay(f, first, c.closed) { // the agent asks at three minutes
				f.Errorf("%s is open, though the vault may have closed it for good", c.closed)
			}
			if c.restart {
				f.Peers[0].Stop()
			}
			if f.Must(os.Chmod(in, 0o755)); c.restart {
				sealOpenly(f, 4)
				keepVersions(f, flags...)
			}
			awaitSecondVersion(f)
			if !othersMay(f, f.Peers[0].Out, "current", c.closed) {
				f.Errorf("%s is closed in the new version", c.closed)
			}
			var broken error
			if !othersMay(f, first, c.closed) {
				broken = errors.New("it stays closed in the version that was in use during the upload")
			}
			if c.marked {
				knownbug.Expect(f.T, "upload-leaves-version-closed", broken)
			} else {
				f.Must(broken)
			}
		})
	}
}

func TestAChmodThatCameBeforeAnUploadKeepsItsVersionClosed(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		in, flags := filepath.Join(f.Dir, DataName, "in"), sealOpenly(f, 3)
		first := keepVersions(f, flags...)
		f.Must(os.Chmod(in, 0o700))
		time.Sleep(4 * time.Minute)
		f.Must(os.WriteFile(in+"/0", []byte("redacted"), 0o644))
		time.Sleep(3 * time.Minute) // the agent asks at three minutes, at six and at nine
		f.Must(os.Chmod(in, 0o755))
		if awaitSecondVersion(f); othersMay(f, first, "in") {
			f.Errorf("the folder is open again in the version that has the withdrawn file")
		}
	})
}
