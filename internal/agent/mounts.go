package agent

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"mete/internal/store"
)

// An unmounted disk looks like an empty one, and to fill that would buy the dataset again. So an agent notes
// the mount points that it works beneath, each in a place that is still there while that disk is away:
//
//   - that of the versions, if they have a disk of their own, in the agent's folder;
//   - that of the agent's folder, in the user's state folder.

// folderDiskNote returns the path of the file that names the mount point of an agent's folder, or "" if the user has no state folder.
func folderDiskNote(dir string) string {
	state, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":") // systemd's
	if !filepath.IsAbs(state) {
		state = filepath.Join(os.Getenv("XDG_STATE_HOME"), "mete")
	}
	if !filepath.IsAbs(state) {
		state = filepath.Join(homeDir(), ".local/state/mete")
	}
	if !filepath.IsAbs(state) {
		return ""
	}
	return filepath.Join(state, fmt.Sprintf("disk-%.8x", sha256.Sum256([]byte(dir))))
}

// homeDir works for a service too, which may be started with no $HOME.
func homeDir() string {
	if home, err := os.UserHomeDir(); err == nil {
		return home
	} else if u, err := user.Current(); err == nil {
		return u.HomeDir
	}
	return ""
}

// noteFolderDisk records the mount point that the agent's folder lies beneath now.
func (s *shelf) noteFolderDisk() error {
	note, disk := folderDiskNote(s.dir), mountPoint(filepath.Dir(s.pin.Name))
	noted, _ := os.ReadFile(note)
	switch {
	case string(noted) == disk || s.check() != nil: // the disk may have gone just now
		return nil
	case disk == "/" || within(note, disk):
		_ = os.Remove(note) // there is seldom one
		return nil
	case note == "":
		return errors.New("this user has no home")
	}
	if err := os.MkdirAll(filepath.Dir(note), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(note, []byte(disk), 0o600)
}

// checkFolderDisk returns errAway if the disk that an agent's folder was last on is not mounted. It writes nothing.
func checkFolderDisk(dir string) error {
	dir, _ = filepath.Abs(dir) // whatever is wrong with the path is said when the folder is opened
	s, note := shelf{dir: dir}, folderDiskNote(dir)
	located, _ := store.Locate(s.locked())
	noted, _ := os.ReadFile(note)
	if disk := string(noted); disk != "" && within(located, disk) && !within(mountPoint(located), disk) && s.current() == (version{}) {
		return fmt.Errorf("%s is %w, so if %s is gone for good, remove %s", dir, errAway, disk, note)
	}
	return nil
}

// awaitDisk reports whether the disk of the agent's folder was there before ctx ended.
func (a *agent) awaitDisk(ctx context.Context) bool {
	for err := checkFolderDisk(a.Dir); err != nil; err = checkFolderDisk(a.Dir) {
		if a.complain(err); !sleep(ctx, min(a.Every, time.Second)) {
			return false
		}
	}
	return true
}
