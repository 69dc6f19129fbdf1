package chmodwatch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"mete/internal/disk"
)

// A process has one inotify instance, since a user may have few. It is opened on demand, and mu guards all of this.
var (
	instance int
	folders  map[int32]folder // by watch descriptor; nil until the instance is open
	events   []byte
)

type folder struct {
	watch *Watch
	name  string
}

// opened hands the instance to the goroutine that reads it. That goroutine belongs to the process, and not to the first caller, which may run on a fake clock.
var opened = make(chan *os.File, 1)

func init() {
	go func() {
		if conn, err := (<-opened).SyscallConn(); err == nil {
			_ = conn.Read(func(uintptr) (done bool) { // if this fails, News still reads the queue
				for more := true; more; {
					mu.Lock()
					more = readSome()
					mu.Unlock()
				}
				return false
			})
		}
	}()
}

// mostFolders leaves half of the user's watches to other programs.
var mostFolders = sync.OnceValue(func() int {
	text, _ := os.ReadFile("/proc/sys/fs/inotify/max_user_watches")
	limit, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return max(limit, 8192) / 2
})

var errTooMany = errors.New("there are too many folders to watch; raise fs.inotify.max_user_watches")

// add skips a folder that is gone, or closed to this user.
func add(w *Watch, name string) error {
	if folders == nil {
		fd, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
		if err != nil {
			return fmt.Errorf("no folder can be watched; raise fs.inotify.max_user_instances: %w", err)
		}
		instance, folders, events = fd, map[int32]folder{}, make([]byte, 16<<10)
		opened <- os.NewFile(uintptr(fd), "inotify")
	}
	id, err := unix.InotifyAddWatch(instance, disk.Join(w.top, name), unix.IN_ATTRIB|unix.IN_DONT_FOLLOW)
	if errors.Is(err, unix.ENOSPC) {
		return errTooMany
	} else if err != nil {
		return nil
	} else if _, had := folders[int32(id)]; !had && len(folders) >= mostFolders() {
		_, _ = unix.InotifyRmWatch(instance, uint32(id))
		return errTooMany
	}
	folders[int32(id)] = folder{w, strings.Clone(name)}
	return nil
}

func remove(w *Watch) {
	for id, f := range folders {
		if f.watch == w {
			delete(folders, id)
			_, _ = unix.InotifyRmWatch(instance, uint32(id)) // fails if the folder has just gone
		}
	}
}

// drain reads what is queued, but ends even if changes keep coming.
func drain() {
	for n := 0; n < 256 && readSome(); n++ {
	}
}

// readSome reports whether the queue had anything.
func readSome() bool {
	if folders == nil {
		return false
	}
	n, err := unix.Read(instance, events)
	for rest := events[:max(n, 0)]; len(rest) > 0; {
		id, mask := int32(binary.NativeEndian.Uint32(rest)), binary.NativeEndian.Uint32(rest[4:])
		end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(rest[12:])
		name := string(bytes.TrimRight(rest[unix.SizeofInotifyEvent:end], "\x00"))
		rest = rest[end:]
		switch f, watched := folders[id]; {
		case mask&unix.IN_Q_OVERFLOW != 0:
			for _, f := range folders {
				f.watch.miss()
			}
		case mask&unix.IN_IGNORED != 0:
			delete(folders, id)
		case watched && mask&unix.IN_ATTRIB != 0:
			f.watch.look(path.Join(f.name, name))
		}
	}
	return n > 0 || errors.Is(err, unix.EINTR)
}
