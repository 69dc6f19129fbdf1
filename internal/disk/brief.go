package disk

import (
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A Brief is a file that one goroutine opens, uses and closes at once.
type Brief interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// OpenBriefly is FS.OpenFile for such a use. On a real disk it saves two system calls and an os.File, which cost a small file as much as its bytes do.
func OpenBriefly(fsys FS, name string, flag int) (Brief, error) {
	o, real := fsys.(osFS)
	if !real {
		return fsys.OpenFile(name, flag)
	}
	fd, err := o.openRaw(name, flag)
	if err != nil {
		return nil, err
	}
	return rawFile{fd, name, o.fence}, nil
}

// OpenPlain opens one of the machine's files for reading. Anything but a plain file of this size counts as missing.
func OpenPlain(name string, size int64) (Brief, error) {
	var st unix.Stat_t
	if unix.Lstat(name, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG || st.Size != size {
		return nil, os.ErrNotExist
	}
	f, err := OpenBriefly(OS, name, os.O_RDONLY)
	if Missing(err) { // it lies behind a link
		err = os.ErrNotExist
	}
	return f, err
}

// A rawFile is a bare descriptor.
type rawFile struct {
	fd    int
	name  string
	fence Fence
}

func (f rawFile) ReadAt(buf []byte, offset int64) (int, error) {
	return retryHiccups(func() (int, error) { return f.transfer("read", unix.Pread, buf, offset) })
}

func (f rawFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := ask(f.fence); err != nil {
		return 0, err
	}
	return f.transfer("write", unix.Pwrite, data, offset)
}

// transfer repeats a read or write until all of buf has been moved.
func (f rawFile) transfer(op string, move func(int, []byte, int64) (int, error), buf []byte, offset int64) (n int, err error) {
	for n < len(buf) {
		switch more, err := move(f.fd, buf[n:], offset+int64(n)); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return n, f.explain(op, err)
		case more == 0:
			return n, io.EOF
		default:
			n += more
		}
	}
	return n, nil
}

func (f rawFile) Close() error { return f.explain("close", unix.Close(f.fd)) }

func (f rawFile) explain(op string, err error) error {
	if err == nil {
		return nil
	}
	return &os.PathError{Op: op, Path: f.name, Err: err}
}

// retryHiccups reads again after an error of the device, so that a passing one is not taken for a loss.
func retryHiccups(read func() (int, error)) (n int, err error) {
	for wait := time.Millisecond; ; wait *= 10 {
		if n, err = read(); !errors.Is(err, unix.EIO) || wait == time.Second {
			return n, err
		}
		time.Sleep(wait)
	}
}
