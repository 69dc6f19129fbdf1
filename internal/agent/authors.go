package agent

// This file says which files in a version may be deleted after a run of --prepare or the hook has filled the disk.
// Anybody may write there during a run, and a file does not say who made it. So a file goes only if the command
// was seen writing it, or if its bytes have been set aside already.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"mete/internal/backoff"
	"mete/internal/disk"
	"mete/internal/guard"
	"mete/internal/state"
	"mete/internal/store"
)

// A commandRun is what is known of one run's effect on a version.
type commandRun struct {
	in      version
	before  extras
	written map[fileID]bool // the files that the command has made, as far as was seen
}

// A fileID tells a file from a later one that has its inode.
type fileID struct {
	inode uint64
	born  int64
}

// beginRun comes just before a command is started in a version.
func (h *hook) beginRun(v version) (*commandRun, error) {
	before, err := h.extrasOf(v)
	if err != nil {
		return nil, err
	}
	return &commandRun{in: v, before: before, written: map[fileID]bool{}}, nil
}

// watch notes the files that the descendants of a process write, until ctx ends. It looks often enough to see a file that takes a good part of the free room.
// It passes over a file that is not known to have been born since the start, as the command may only have moved that here.
func (r *commandRun) watch(ctx context.Context, pid int, start time.Time, log *slog.Logger) {
	const (
		shortest, longest = 200 * time.Microsecond, 100 * time.Millisecond
		bytesPerMicro     = 32 << 10 // an eighth of the free room, at 4 GiB a second
	)
	for pause := time.Duration(0); backoff.Sleep(ctx, pause) == nil; {
		began := time.Now()
		for path, inode := range guard.WrittenBelow(pid, r.before.Out) {
			info, _ := disk.OS.Stat(path)
			if id := (fileID{info.ID, info.Born}); info.ID == inode && info.Born >= start.UnixNano() && !r.written[id] {
				r.written[id] = true
				log.Debug("the command is writing a file", "path", path)
			}
		}
		free, _ := disk.FreeSpace(filepath.Dir(r.before.Out))
		pause = max(min(time.Duration(free.Bytes/bytesPerMicro)*time.Microsecond, longest), shortest, 2*time.Since(began))
	}
}

// deleteOutput comes after a run has found the disk full, since its files hold the room that the next run needs.
// Under a policy that deletes foreign files, it needs no proof of who made them. It returns what is left, but for other users' entries and the files that a process is writing.
func (h *hook) deleteOutput(r *commandRun, p store.Policy) (extras, error) {
	e, err := h.extrasOf(r.in)
	if err != nil {
		return e, err
	}
	for path := range guard.Written(e.Out) {
		e.leave(path[len(e.Out):])
	}
	for name, info := range e.entries {
		if user := os.Geteuid(); user != 0 && info.Owner != user { // root's tar keeps an archive's owners
			e.leave(name)
		}
	}
	changed := map[string]bool{}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(e.entries))) { // a folder comes after its content
		path, info := e.Out+name, e.entries[name]
		if _, old := r.before.entries[name]; old {
			continue
		} else if emptied := changed[path]; !p.DeleteForeign && !emptied && !r.written[fileID{info.ID, info.Born}] && !e.isSetAside(name) {
			continue
		}
		restore := e.FS.Unprotect(filepath.Dir(path))
		if e.FS.Remove(path) == nil {
			delete(e.entries, name)
			changed[filepath.Dir(path)] = true
		}
		restore()
	}
	return e, e.sync(changed) // or else a power cut may bring them back
}

// isSetAside reports whether an entry holds nothing that its namesake from an earlier run lacks. Without this, every run would set the same files aside again.
func (e extras) isSetAside(name string) bool {
	is := e.entries[name]
	for n := 1; ; n++ {
		aside := state.Sibling(e.Out, "", fmt.Sprint(store.AsideInfix, n))
		if gone(aside) {
			return false
		}
		kept := filepath.Join(aside, e.asideName(name))
		was, err := e.FS.Stat(kept)
		if err == nil && was.Type == is.Type && was.Link == is.Link && (is.Type != 0 || was.Size >= is.Size && beginsWith(kept, e.Out+name)) {
			return true
		}
	}
}

// beginsWith reports whether one file begins with all the bytes of another.
func beginsWith(whole, part string) bool {
	var files [2]*os.File
	for i, path := range []string{whole, part} {
		f, err := os.OpenFile(path, syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
		if err != nil {
			return false
		}
		defer f.Close()
		files[i] = f
	}
	has, wanted := make([]byte, 32<<10), make([]byte, 32<<10)
	for {
		n, err := files[1].Read(wanted)
		if _, short := io.ReadFull(files[0], has[:n]); short != nil || !bytes.Equal(has[:n], wanted[:n]) {
			return false
		} else if err != nil {
			return err == io.EOF
		}
	}
}
