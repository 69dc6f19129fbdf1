package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/replica"
	"mete/internal/state"
)

// A hook may delete a file of a tree, as gunzip does. Nobody can tell that from a deletion by somebody else, so the file must come back.
// To spare the vault, the agent keeps the files open while the hook runs, and copies those that vanish to where the repair finds them.
// A second name would do the same, but gunzip refuses a file that has one.

const (
	// rescuedFolder, in a version's state folder, has those copies until the next job there.
	rescuedFolder state.Name = "rescued"
	// mostKeptOpen caps the files that are kept open, which are the largest. So does an eighth of the limit on open files, for all datasets together.
	mostKeptOpen = 1 << 14
)

// keptOpen counts the files that the hooks of all the process's datasets keep open.
var keptOpen allowance

type allowance struct {
	mu    sync.Mutex
	taken int
}

// take grants at most half of what is left of the total, which leaves some for the next dataset's largest files.
func (a *allowance) take(wanted, total int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	granted := min(wanted, max(total-a.taken, 0)/2)
	a.taken += granted
	return granted
}

func (a *allowance) giveBack(count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.taken -= count
}

// openFiles are those of the version in which the hook is running.
type openFiles struct {
	mu    sync.Mutex
	in    version
	files map[entry]*os.File
}

// keepOpen opens a version's files, until the function that it returns has rescued those that are gone.
// It opens none on a network disk, where a file that is deleted while open leaves a name behind.
func (h *hook) keepOpen(v version) (finish func()) {
	root := h.versions.path(v)
	outline, err := depot.ReadOutline(root)
	var limit syscall.Rlimit
	if err != nil || !disk.Local(root) || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return func() {}
	}
	files := map[entry]*os.File{}
	allowed := int(min(limit.Cur/8, mostKeptOpen))
	largest := largestFiles(outline, allowed)
	largest = largest[:keptOpen.take(len(largest), allowed)]
	for _, e := range largest {
		if f, err := os.OpenFile(filepath.Join(root, e.name), syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err == nil {
			files[e] = f
		}
	}
	h.open.mu.Lock()
	defer h.open.mu.Unlock()
	h.open.in, h.open.files = v, files
	return func() {
		h.rescue(v)
		h.open.mu.Lock()
		defer h.open.mu.Unlock()
		for _, f := range h.open.files {
			f.Close()
		}
		h.open.in, h.open.files = version{}, nil
		keptOpen.giveBack(len(largest))
	}
}

// largestFiles returns at most so many of the files of a tree.
func largestFiles(outline *depot.Outline, most int) (largest []entry) {
	trim := func() {
		slices.SortFunc(largest, func(a, b entry) int { return cmp.Compare(b.size, a.size) })
		largest = largest[:min(most, len(largest))]
	}
	var mu sync.Mutex
	outline.MayList(func(f dataset.File) bool {
		if f.Mode.IsRegular() && !f.Seal && f.Name != "" && f.Size > 0 {
			mu.Lock()
			defer mu.Unlock()
			if largest = append(largest, entry{name: strings.Clone(f.Name), size: f.Size}); len(largest) > 2*most {
				trim()
			}
		}
		return false
	})
	trim()
	return largest
}

// rescue copies the open files that a version has lost. It reports whether any copy waits for the repair, which it asks for.
func (h *hook) rescue(v version) bool {
	h.open.mu.Lock()
	defer h.open.mu.Unlock()
	root := h.versions.located(v)
	folder := rescuedFolder.In(state.Dir(root))
	if h.open.in == v && !gone(root) && h.versions.checkClaim() == nil {
		for e, f := range h.open.files {
			if !e.wrongIn(root) {
				continue
			} else if err := copyOpen(f, state.Dir(root), filepath.Join(string(rescuedFolder), e.name)); err != nil {
				h.log.Warn("could not keep a file that vanished while the hook ran, so it will be read again", "path", filepath.Join(root, e.name), "err", err)
			}
			f.Close()
			delete(h.open.files, e)
		}
	}
	if gone(folder) {
		return false
	}
	h.versions.verdicts.condemn(v, misshapen)
	return true
}

// copyOpen copies a file to a name below a folder. The repair checks the bytes, so they need not be durable.
func copyOpen(from *os.File, folder, name string) error {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	to, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	if err = errors.Join(err, to.Close()); err != nil {
		_ = root.Remove(name) // the disk may be full
	}
	return err
}

// restoreRescued puts back what was rescued from a version. It comes before a job there, which fetches whatever this could not mend.
func (a *agent) restoreRescued(ctx context.Context, v version, p depot.Policy) {
	h, root := a.hook, a.versions.located(v)
	folder := rescuedFolder.In(state.Dir(root))
	if gone(folder) {
		return
	}
	h.open.mu.Lock()
	defer h.open.mu.Unlock()
	r, err := replica.Open(root)
	if err == nil && r.Published() {
		err = r.MendFrom(ctx, folder, p)
	}
	if ctx.Err() != nil {
		return
	} else if err == nil {
		h.log.Warn("files that vanished while the hook ran have been put back; have the hook keep the dataset's files", "version", v)
		h.restored(v)
	}
	_ = disk.RemoveAll(disk.OS, folder) // or else it is tried again
}
