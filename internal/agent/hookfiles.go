package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"mete/internal/carry"
	"mete/internal/dataset"
	"mete/internal/state"

	"github.com/google/renameio/v2"

	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/replica"
	"mete/internal/seal"
	"mete/internal/store"
)

// This file keeps track of the files that the hook has made, such as an index. It makes them durable,
// records them, and links them into any later folder of the same data, so that the hook need not run there.

// longestRecord has room for the names of some hundred thousand files of the hook's.
const longestRecord = 16 << 20

// A work is what the command left in the version that it was given. On record it is a line for the version, and a quoted one for each name.
type work struct {
	in    version
	names []string // of what is not the dataset's, as they follow the version's path: "/index" or ".fai"
}

// save makes the command's files durable. After a power cut the record would otherwise vouch for empty ones.
func (h *hook) save(w work) error {
	root, err := state.Locate(h.versions.path(w.in))
	folders := map[string]bool{}
	for _, name := range w.names {
		err = cmp.Or(err, syncAll(h.disk, root+name))
		folders[filepath.Dir(root+name)] = true
	}
	for folder := range folders {
		err = cmp.Or(err, unlessOutOfReach(h.disk.SyncDir(folder)))
	}
	return err
}

// syncAll syncs a file, or a folder and all that is in it. It follows no link, and enters no mount.
func syncAll(fsys disk.FS, path string) error {
	info, err := fsys.Stat(path)
	if err != nil || info.Mount || info.Type != 0 && !info.Type.IsDir() {
		return unlessOutOfReach(err)
	}
	var names []string
	if info.Type.IsDir() {
		names, err = fsys.ReadDir(path)
	}
	for _, name := range names {
		err = cmp.Or(err, syncAll(fsys, filepath.Join(path, name)))
	}
	return unlessOutOfReach(cmp.Or(err, fsys.SyncDir(path)))
}

// unlessOutOfReach passes over what a job of the command's has removed since, and what this user may not open.
func unlessOutOfReach(err error) error {
	if disk.Missing(err) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// handOn gives v whatever the command has made in another folder of the same data.
// It reports whether v holds the command's work now. If not, that has to run.
func (h *hook) handOn(ctx context.Context, v version) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	last := h.last()
	if last.in == (version{}) || !h.versions.alike(ctx, last.in, v) {
		return false
	}
	err := h.link(last, v)
	if err != nil {
		h.log.Warn("what the hook has made is gone, or cannot be linked, so it runs again", "from", last.in, "to", v, "err", err)
	}
	return err == nil
}

// wouldRedo reports whether the command would run if Current came to v, and would find files there that are not the dataset's.
func (h *hook) wouldRedo(ctx context.Context, v version) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := h.last(); last.in != (version{}) && h.versions.alike(ctx, last.in, v) {
		return false
	}
	found, _ := h.survey(v)
	return len(found.names) > 0
}

// forgetLostWork is for a version that is about to be made again. Files of --prepare or --local may then be there, and must not pass for the hook's.
func (h *hook) forgetLostWork(v version) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if last := h.last(); last.in == v && slices.ContainsFunc(last.names, func(name string) bool { return gone(h.versions.path(v) + name) }) {
		return h.write(work{})
	}
	return nil
}

// handsOnFrom reports whether v holds the command's work for the data in use. Without v, it would run again for that data.
func (h *hook) handsOnFrom(ctx context.Context, v version) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.last().in == v && h.versions.alike(ctx, v, h.versions.current())
}

// link fails if the work is gone. The command may have left a job running that has added to it since, or
// renamed some of it. So it is gone only if some is, and nothing else is left but hidden files, as after rm *.
func (h *hook) link(last work, v version) error {
	from, err := state.Locate(h.versions.path(last.in))
	if err != nil {
		return err
	}
	var missing error
	for i := 0; i < len(last.names) && missing == nil; i++ {
		_, missing = disk.OS.Stat(from + last.names[i])
	}
	if missing == nil && last.in == v {
		return nil
	}
	now, err := h.survey(last.in)
	switch {
	case err != nil:
		return err
	case missing != nil && !slices.ContainsFunc(now.names, func(name string) bool { return !strings.Contains(name, "/.") }):
		return missing
	case last.in == v:
		return nil
	}
	if err := linkAll(state.Fenced(from), from, filepath.Join(filepath.Dir(from), v.String()), now.names); err != nil {
		return err
	}
	h.noteNames(work{v, now.names})
	return nil
}

// noteNames tells 'mete verify' that the command's files are no flaws. If that fails, it lists them.
func (h *hook) noteNames(w work) {
	_ = carry.NoteHooked(h.versions.path(w.in), w.names)
}

// survey lists what a version holds beside the dataset, or has beside it if it is one file. A version that has been pruned holds nothing.
func (h *hook) survey(v version) (work, error) {
	root, err := state.Locate(h.versions.path(v))
	if err != nil {
		return work{}, err
	}
	r, err := replica.Find(root)
	if r == nil {
		return work{}, err
	}
	index := dataset.NewIndex(r.Job.Files)
	found := work{in: v}
	if index.Has("") {
		found.names, err = store.Beside(root)
		return found, err
	}
	for folders := []string{""}; len(folders) > 0; folders = folders[1:] {
		names, err := disk.OS.ReadDir(filepath.Join(root, folders[0]))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return work{}, err
		}
		for _, name := range names {
			name = path.Join(folders[0], name)
			if file, listed := index.Find(name); listed && r.Job.Files.At(file).Mode.IsDir() || !listed && index.HasBelow(name) {
				folders = append(folders, name)
			} else if !listed && name != seal.TreeName {
				found.names = append(found.names, "/"+name)
			}
		}
	}
	return found, nil
}

// A givenFolder is the folder that a run of the command was given, whatever becomes of its name.
type givenFolder struct {
	root  *os.Root // nil for a single file, whose indexes lie beside it
	path  string
	files int // the dataset's files and links
}

func (h *hook) openGiven(v version) givenFolder {
	g := givenFolder{path: h.versions.path(v)}
	if outline, err := depot.ReadOutline(g.path); err == nil {
		names, _ := outline.Names(func(f dataset.File) bool { return !f.Seal && !f.Mode.IsDir() })
		g.files = len(names)
		g.root, _ = os.OpenRoot(g.path)
	}
	return g
}

func (g givenFolder) close() {
	if g.root != nil {
		g.root.Close()
	}
}

// lostWork reports whether the folder has been taken away, and may have held files of the command's. Nobody can tell who
// took it. A folder that was only moved can still be read, and has lost nothing if it holds only the dataset.
func (g givenFolder) lostWork() bool {
	if g.root == nil {
		return false
	}
	was, err := g.root.Stat(".")
	if now, missing := os.Stat(g.path); err == nil && missing == nil && os.SameFile(was, now) {
		return false
	}
	found := 0
	return fs.WalkDir(g.root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && name != seal.TreeName {
			found++
		}
		return err
	}) != nil || found != g.files
}

// last returns the work on record, or none.
func (h *hook) last() (w work) {
	var record []byte
	if f, err := os.OpenFile(filepath.Join(h.versions.dir, hookedFile), syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0); err == nil {
		record, _ = io.ReadAll(io.NewSectionReader(f, 0, longestRecord)) // whatever somebody has put there
		f.Close()
	}
	lines := strings.Split(string(record), "\n")
	if v, ok := parseVersion(lines[0]); ok {
		for _, line := range lines[1:] {
			name, err := strconv.Unquote(line)
			if err != nil {
				return work{}
			}
			w.names = append(w.names, name)
		}
		return work{v, w.names}
	}
	// Earlier releases recorded only the data tag, and ran the command in the first folder that had it.
	all, _ := h.versions.list()
	for _, v := range all {
		if v.data == lines[0] {
			w.in = v
		} else if w.in != (version{}) {
			break
		}
	}
	if w.in != (version{}) {
		w, _ = h.survey(w.in)
	}
	return w
}

func (h *hook) record(w work) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.write(w)
}

// write replaces the record durably. With no work, it removes it.
func (h *hook) write(w work) (err error) {
	if err := h.versions.checkClaim(); err != nil { // and so the command is not started either
		return err
	}
	file, record := filepath.Join(h.versions.dir, hookedFile), w.in.String()
	for _, name := range w.names {
		record += "\n" + strconv.Quote(name)
	}
	if w.in != (version{}) {
		err = renameio.WriteFile(file, []byte(record), 0o600) // the copy may be private, and so its names
	} else if err = os.Remove(file); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return disk.OS.SyncDir(h.versions.dir)
}

// linkAll links from+name to to+name, for all the names or for none: a command that runs again expects a clean folder.
func linkAll(fsys disk.FS, from, to string, names []string) error {
	for _, name := range names {
		if err := disk.LinkTree(fsys, from+name, to+name); err != nil {
			for _, name := range names {
				unlinkShared(fsys, from+name, to+name)
			}
			return err
		}
	}
	return nil
}

// unlinkShared undoes disk.LinkTree, as far as it can. It removes only second names, and the folders that this empties.
func unlinkShared(fsys disk.FS, from, to string) {
	was, err1 := fsys.Stat(from)
	is, err2 := fsys.Stat(to)
	if err1 != nil || err2 != nil || was.ID != is.ID && !(was.Type.IsDir() && is.Type.IsDir()) {
		return
	}
	names, _ := fsys.ReadDir(to)
	for _, name := range names {
		unlinkShared(fsys, filepath.Join(from, name), filepath.Join(to, name))
	}
	defer fsys.Unprotect(filepath.Dir(to))()
	_ = fsys.Remove(to)
}
