package disk

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

var direntBuffers = sync.Pool{New: func() any { return new([16 << 10]byte) }}

// children lists a folder, in no order. A Keeping FS keeps that open for the calls that follow.
func (o osFS) children(folder string) (children []child, err error) {
	fd, err := osFS{}.openRaw(folder, unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer o.leave(fd)
	if o.kept != nil {
		o.kept.add(keptFolder{name: folder, fd: fd})
	}
	buf := direntBuffers.Get().(*[16 << 10]byte)
	defer direntBuffers.Put(buf)
	err = persist(func() error {
		for {
			n, err := unix.ReadDirent(fd, buf[:])
			if err != nil || n == 0 {
				return err
			}
			children = appendDirents(children, buf[:n])
		}
	})
	return children, rawFile{fd: fd, name: folder}.explain("list", err)
}

func appendDirents(children []child, dirents []byte) []child {
	const lengthAt, typeAt, nameAt = unsafe.Offsetof(unix.Dirent{}.Reclen), unsafe.Offsetof(unix.Dirent{}.Type), unsafe.Offsetof(unix.Dirent{}.Name)
	children = slices.Grow(children, len(dirents)/32)
	for text := string(dirents); len(text) > int(nameAt); { // all the names share that one string
		length := binary.NativeEndian.Uint16(dirents[lengthAt:])
		if name, _, _ := strings.Cut(text[nameAt:length], "\x00"); name != "." && name != ".." {
			children = append(children, child{name, text[typeAt] == unix.DT_REG})
		}
		text, dirents = text[length:], dirents[length:]
	}
	return children
}
