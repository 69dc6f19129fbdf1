package stage

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
)

// A Task is what every host is to do. It may hold secrets, so it travels only on standard input.
type Task struct {
	URL, Out string
	Flags    map[string][]string // the values of each flag of 'mete get'
	Files    map[string]File     // by the flag that names each
	Env      map[string]string   // an empty variable is to be unset
}

// A File is one of the coordinator's that every host needs.
type File struct {
	Path string // on the coordinator
	Data []byte // likewise

	Size     int64    // on a host
	received *os.File // likewise
}

// encode returns the task as it is sent. JSON would change each byte of a path or a password that is not UTF-8.
// The files' bytes follow it as they are, since a decoder would hold them several times over.
func (t Task) encode() []byte {
	parts, files := [][]byte{nil}, t.Files
	t.Files = map[string]File{}
	for _, flag := range slices.Sorted(maps.Keys(files)) {
		f := files[flag]
		parts, t.Files[flag] = append(parts, f.Data), File{Path: f.Path, Size: int64(len(f.Data))}
	}
	var head bytes.Buffer
	if err := gob.NewEncoder(&head).Encode(t); err != nil {
		panic(err) // it is plain data
	}
	parts[0] = head.Bytes()
	return slices.Concat(parts...)
}

var errNoRoom = errors.New("it cannot hold a file that it was sent")

// receive reads what encode wrote, and no more.
func (t *Task) receive(in *bufio.Reader) (err error) {
	if err := gob.NewDecoder(in).Decode(t); err != nil {
		return err
	}
	for _, flag := range slices.Sorted(maps.Keys(t.Files)) {
		f := t.Files[flag]
		if f.received, err = namelessCopy(in, f.Size); err == io.EOF {
			return err
		} else if err != nil {
			return fmt.Errorf("%w, %s: %w", errNoRoom, f.Path, err)
		}
		t.Files[flag] = f
	}
	return nil
}

// Open returns a copy that has no name, and so cannot outlive this process.
func (f File) Open() (file *os.File, err error) {
	if f.received == nil {
		file, err = namelessCopy(bytes.NewReader(f.Data), int64(len(f.Data)))
	} else {
		file, err = os.Open(fmt.Sprint("/dev/fd/", f.received.Fd()))
	}
	if err != nil {
		return nil, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil { // outside Linux, /dev/fd shares the offset
		file.Close()
		return nil, err
	}
	return file, nil
}

func namelessCopy(r io.Reader, size int64) (*os.File, error) {
	file, err := namelessFile()
	if err != nil {
		return nil, err
	}
	if _, err := io.CopyN(file, r, size); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
