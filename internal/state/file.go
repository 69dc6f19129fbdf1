package state

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"mete/internal/disk"
)

// A File is a small file in each output's state folder that holds a T. It is replaced whole, atomically
// and durably. The catalog says how long it lives, and what its loss means.
type File[T any] struct {
	name   Name
	encode func(T) ([]byte, error)
	decode func([]byte) (T, error)
}

// Bytes returns the File with this name, for a caller who has its own encoding.
func Bytes(name Name) File[[]byte] {
	verbatim := func(b []byte) ([]byte, error) { return b, nil }
	return File[[]byte]{name, verbatim, verbatim}
}

// Gob returns the File with this name, which holds a T as encoding/gob writes it.
func Gob[T any](name Name) File[T] {
	encode := func(v T) ([]byte, error) {
		var body bytes.Buffer
		err := gob.NewEncoder(&body).Encode(v)
		return body.Bytes(), err
	}
	decode := func(body []byte) (v T, err error) {
		err = gob.NewDecoder(bytes.NewReader(body)).Decode(&v)
		return v, err
	}
	return File[T]{name, encode, decode}
}

// bare reports whether a file has its bytes as they are, and is no memo. Its reader checks them.
func (n Name) bare() bool { return n == SealTable || n == PendingReads || n == Checks }

// Read returns what the file holds beside an output. If it is missing or beyond repair, the
// error wraps fs.ErrNotExist. With any error the value is zero.
func (f File[T]) Read(out string) (zero T, err error) {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return zero, err
	}
	return f.ReadIn(s)
}

// ReadIn is Read for a state folder on any disk.
func (f File[T]) ReadIn(s Folder) (zero T, err error) {
	body, err := s.readBody(f.name)
	if err != nil {
		return zero, err
	}
	v, err := f.decode(body)
	if err != nil {
		return zero, s.errLost(f.name)
	}
	return v, nil
}

// ReadIfAny is Read, but a file that is missing or beyond repair holds the zero value.
func (f File[T]) ReadIfAny(out string) (T, error) {
	v, err := f.Read(out)
	if disk.Missing(err) {
		err = nil
	}
	return v, err
}

func (s Folder) readBody(name Name) ([]byte, error) {
	if name.bare() {
		return disk.ReadFile(s.FS, s.Path(name))
	}
	switch m, err := s.ReadMemo(name); {
	case m != nil:
		return m.Body, nil
	case err != nil:
		return nil, err
	case !strings.HasPrefix(string(name), notePrefix): // up to release 991d55c the parts of a seal were bare
		return disk.ReadFile(s.FS, s.Path(name))
	}
	return nil, s.errLost(name)
}

func (s Folder) errLost(name Name) error {
	return fmt.Errorf("%s is missing or damaged, so %s: %w", s.Path(name), cmp.Or(name.describe().ifLost, "it is not used"), fs.ErrNotExist)
}

// Write replaces the file. It does not make the state folder.
func (f File[T]) Write(out string, v T) error {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	return f.WriteIn(s, v)
}

// WriteIn is Write for a state folder on any disk.
func (f File[T]) WriteIn(s Folder, v T) error {
	body, err := f.encode(v)
	if err != nil {
		return err
	} else if f.name.bare() {
		return disk.Explain(disk.WriteFile(s.FS, s.Path(f.name), body))
	}
	return disk.Explain(s.WriteMemo(f.name, Memo{Body: body}))
}

// KeepAs comes before a Write. It keeps what the file holds under another name, by a link if it can, since the file may be large.
func (f File[T]) KeepAs(out string, name Name) error {
	s, err := FolderOf(disk.OS, out)
	if err != nil || s.FS.Link(s.Path(f.name), s.Path(name)) == nil {
		return err
	}
	v, err := f.Read(out)
	if f.name = name; err != nil {
		return err
	}
	return f.Write(out, v)
}

// WriteZeros replaces a bare file with so many zeros. They take no block, so a full disk mostly allows it.
func (f File[T]) WriteZeros(out string, count int64) error {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	path := s.Path(f.name)
	return disk.Replace(s.FS, path, path+disk.TempSuffix, func(to disk.File) error { return to.Truncate(count) })
}

// Remove removes the file, if it is there.
func (f File[T]) Remove(out string) error {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return err
	}
	if err := s.FS.Remove(s.Path(f.name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Written returns when the file was last written, in nanoseconds by the disk's clock.
func (f File[T]) Written(out string) (int64, error) {
	s, err := FolderOf(disk.OS, out)
	if err != nil {
		return 0, err
	}
	info, err := s.FS.Stat(s.Path(f.name))
	return info.Modified, err
}
