package agent

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/seal"
	"mete/internal/state"
)

// A tree is a finished version with its list of files.
type tree struct {
	root   string
	files  dataset.List
	sealed bool
}

func (s *versions) tree(v version) (t tree, err error) {
	if t.root, err = state.Locate(s.path(v)); err != nil {
		return tree{}, err
	}
	j, _, _, err := depot.Stored(t.root)
	if err != nil {
		return tree{}, err
	}
	t.files, t.sealed = j.Files.WithoutSeal(), len(j.SealPages) > 0
	return t, nil
}

// listChanges writes a line to a new file for each file or link that v adds, removes, or changes in more than its time.
// If the previous version cannot be read, everything counts as added.
func (s *versions) listChanges(ctx context.Context, previous, v version, path string) error {
	now, err := s.tree(v)
	if err != nil {
		return err
	}
	var was tree
	if previous != v && s.leadsTo(previous) {
		was, _ = s.tree(previous)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	lines := bufio.NewWriter(f)
	list := func(name string) {
		if strings.ContainsAny(name, "\r\n") || strings.HasPrefix(name, `"`) {
			name = strconv.Quote(name)
		}
		lines.WriteString(cmp.Or(name, ".") + "\n") // Flush reports any error
	}
	findOld, findNew := dataset.NewIndex(was.files).Finder(), dataset.NewIndex(now.files).Finder()
	for i := 0; i < now.files.Len() && ctx.Err() == nil; i++ {
		file := now.files.At(i)
		if at, had := findOld(file.Name); !file.Mode.IsDir() && (!had || !sameEntry(was, now, was.files.At(at), file)) {
			list(file.Name)
		}
	}
	for file := range was.files.Values() {
		if at, has := findNew(file.Name); !file.Mode.IsDir() && (!has || now.files.At(at).Mode.IsDir()) {
			list(file.Name)
		}
	}
	return errors.Join(lines.Flush(), f.Close(), ctx.Err())
}

// sameEntry reports whether a file or link is the same in two trees. It reads the files only where the lists cannot tell,
// since a file may get a new ETag with no change, and a seal may find a change under the old one.
func sameEntry(was, now tree, a, b dataset.File) bool {
	switch {
	case a.Size != b.Size || a.Link != b.Link || a.Mode.Type() != b.Mode.Type() || a.Mode.Perm() != 0 && b.Mode.Perm() != 0 && a.Mode != b.Mode:
		return false
	case a.Size == 0, a.Checksum.Trusted() && a.Checksum == b.Checksum, seal.NamedVersion(a) && a.Version == b.Version:
		return true
	case !was.sealed && !now.sealed && a.Same(b) && a.Checksum == b.Checksum:
		return true
	}
	return sameBytes(disk.Join(was.root, a.Name), disk.Join(now.root, b.Name), a.Size)
}

// sameBytes reports false for a file that cannot be read.
func sameBytes(one, other string, size int64) bool {
	var readers [2]io.Reader
	for i, path := range []string{one, other} {
		f, err := disk.OS.OpenFile(path, os.O_RDONLY)
		if err != nil {
			return false
		}
		defer f.Close()
		readers[i] = io.NewSectionReader(f, 0, size)
	}
	a, b := make([]byte, min(size, 1<<20)), make([]byte, min(size, 1<<20))
	for ; size > 0; size -= int64(len(a)) {
		a, b = a[:min(size, int64(len(a)))], b[:min(size, int64(len(b)))]
		_, err1 := io.ReadFull(readers[0], a)
		_, err2 := io.ReadFull(readers[1], b)
		if err1 != nil || err2 != nil || !bytes.Equal(a, b) {
			return false
		}
	}
	return true
}
