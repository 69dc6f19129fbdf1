package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/google/renameio/v2"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/replica"
	"mete/internal/store"
)

// What an agent's folder holds.
const (
	// Current is the symbolic link to the version in use.
	Current     = "current"
	versionsDir = "versions" // an output for each job, with its state beside it
	hookedFile  = ".hooked"  // the data tag for which the hook last succeeded
)

// A version is one job's place on the shelf. Its name holds all that the shelf
// needs to know, so there is no index to fall out of step with the disk.
type version struct {
	serial int    // counts up on this machine; clocks may not
	data   string // the same on every peer, and for every job, with these files
	job    string
}

func (v version) String() string { return fmt.Sprintf("%04d-%s-%s", v.serial, v.data, v.job) }

var versionName = regexp.MustCompile(`^\.?(\d{4,9})-([0-9a-f]{12})-([0-9a-f]{8})(\.mete)?$`)

// parseVersion takes the name of an output, or of its state folder.
func parseVersion(name string) (version, bool) {
	m := versionName.FindStringSubmatch(name)
	if m == nil {
		return version{}, false
	}
	serial, _ := strconv.Atoi(m[1])
	return version{serial, m[2], m[3]}, true
}

func dataTag(files []dataset.File) string {
	h := sha256.New()
	for _, f := range files {
		if !f.Seal {
			fmt.Fprintf(h, "%q %d %q %q %o %q\n", f.Name, f.Size, f.Object, f.Version, uint32(f.Mode), f.Link)
		}
	}
	return fmt.Sprintf("%.6x", h.Sum(nil))
}

// A shelf is an agent's folder.
type shelf struct {
	dir  string
	lock io.Closer
}

func openShelf(dir string) (*shelf, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	s := &shelf{dir: dir}
	if err := s.checkCurrent(); err != nil {
		return nil, err
	}
	s.lock, err = store.Lock(nil, filepath.Join(dir, versionsDir))
	return s, err
}

// checkCurrent refuses to replace anything but a link to a version.
func (s *shelf) checkCurrent() error {
	link := filepath.Join(s.dir, Current)
	if _, err := os.Lstat(link); err == nil && s.current() == (version{}) {
		return fmt.Errorf("won't replace %s, because mete did not put it there; move it away, or choose another --out", link)
	}
	return nil
}

func (s *shelf) close() { s.lock.Close() }

// locked is the path whose state folder holds the lock, and whatever outlasts a version.
func (s *shelf) locked() string { return filepath.Join(s.dir, versionsDir) }

func (s *shelf) path(v version) string { return filepath.Join(s.dir, versionsDir, v.String()) }

// versions lists the shelf, newest first. Whatever hides one costs only time:
// its files are fetched again.
func (s *shelf) versions() (list []version) {
	entries, _ := os.ReadDir(filepath.Join(s.dir, versionsDir))
	for _, e := range entries {
		if v, ok := parseVersion(e.Name()); ok && !slices.Contains(list, v) {
			list = append(list, v)
		}
	}
	slices.SortFunc(list, func(a, b version) int { return cmp.Compare(b.serial, a.serial) })
	return list
}

// latest is the version that was begun last, or the zero version.
func (s *shelf) latest() version { return append(s.versions(), version{})[0] }

// current is the version in use, or the zero version.
func (s *shelf) current() version {
	target, _ := os.Readlink(filepath.Join(s.dir, Current))
	v, _ := parseVersion(filepath.Base(target))
	return v
}

// place resumes the latest version if that is this job's, and otherwise names a new one.
func (s *shelf) place(j *job.Job) version {
	latest := s.latest()
	v := version{latest.serial, dataTag(j.Files), fmt.Sprintf("%x", j.ID[:4])}
	if v != latest {
		v.serial++
	}
	return v
}

// setCurrent switches atomically and durably.
func (s *shelf) setCurrent(v version) error {
	if err := s.checkCurrent(); err != nil {
		return err
	}
	if err := renameio.Symlink(filepath.Join(versionsDir, v.String()), filepath.Join(s.dir, Current)); err != nil {
		return err
	}
	return store.OS.SyncDir(s.dir)
}

// prune removes the unfinished versions, and those whose data is not among the
// last so many. A new roster gives the same data a second folder, which doesn't
// count: it takes no space, and an analysis may still be running in the first.
func (s *shelf) prune(ctx context.Context, keep int, working version, p store.Policy) (err error) {
	current := s.current()
	kept := map[string]bool{}
	if current != (version{}) {
		kept[current.data] = true
	}
	for _, v := range s.versions() {
		_, absent := os.Lstat(s.path(v))
		switch {
		case v == current || v == working:
		case errors.Is(absent, fs.ErrNotExist) || !kept[v.data] && len(kept) >= keep:
			err = errors.Join(err, s.remove(ctx, v, p))
		default:
			kept[v.data] = true
		}
	}
	return err
}

// remove deletes what mete made of a version, and sets the rest aside.
func (s *shelf) remove(ctx context.Context, v version, p store.Policy) error {
	if r, err := replica.Open(s.path(v)); err == nil {
		if err := r.Reclaim(ctx); err != nil {
			return err
		}
	}
	return store.Discard(nil, s.path(v), p)
}
