package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const openDirect = unix.O_DIRECT

// A meteredFolder is a vault that peers read as plain files. The kernel holds each read of those files until the Vault
// has allowed it, and tells its range and its process. That takes root, Linux 6.14, and ext4, XFS or btrfs.
// Ranges are rounded to pages, so chunks must be whole pages.
type meteredFolder struct {
	vault  *Vault
	data   Dataset
	path   string
	fd     int      // of the fanotify group
	events *os.File // the same
	files  sync.Map // by inode
	ends   sync.Map // has a readEnd for each read that stopped inside a chunk, until the rest of that chunk is read
	ctx    context.Context
	stop   context.CancelFunc
}

type readEnd struct {
	pid    int32
	inode  uint64
	offset int
}

func meterFolder(v *Vault, path string) (*meteredFolder, error) {
	if v.Data.ChunkSize%os.Getpagesize() != 0 {
		return nil, errors.ErrUnsupported
	}
	fd, err := unix.FanotifyInit(unix.FAN_CLASS_PRE_CONTENT|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK, unix.O_RDONLY|unix.O_CLOEXEC)
	if err != nil {
		return nil, err
	}
	m := &meteredFolder{vault: v, data: v.Data, path: path, fd: fd, events: os.NewFile(uintptr(fd), "fanotify")}
	m.ctx, m.stop = context.WithCancel(context.Background())
	go m.listen()
	for _, f := range v.Data.files {
		if err := m.add(f); err != nil {
			m.close()
			return nil, err
		}
	}
	return m, nil
}

func (m *meteredFolder) add(f *file) error {
	path := filepath.Join(m.path, f.name)
	var info unix.Stat_t
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, f.bytes, 0o644), unix.Stat(path, &info)); err != nil {
		return err
	}
	m.files.Store(info.Ino, f)
	return unix.FanotifyMark(m.fd, unix.FAN_MARK_ADD, unix.FAN_PRE_ACCESS, unix.AT_FDCWD, path)
}

func (m *meteredFolder) close() {
	m.stop()
	m.events.Close()
}

// A heldRead is the kernel's event, with its record of the range.
type heldRead struct {
	unix.FanotifyEventMetadata
	_             [8]byte
	Offset, Count int64
}

func (m *meteredFolder) listen() {
	for buffer := make([]byte, 4096); ; {
		n, err := m.events.Read(buffer)
		if err != nil {
			return
		}
		asked := m.vault.Record.now()
		for events := bytes.NewReader(buffer[:n]); ; {
			var r heldRead
			if binary.Read(events, binary.NativeEndian, &r) != nil {
				break
			}
			go func() {
				defer unix.Close(int(r.Fd))
				answer := unix.FanotifyResponse{Fd: r.Fd, Response: unix.FAN_ALLOW}
				if !m.allow(r, asked) {
					answer.Response = unix.FAN_DENY | uint32(unix.EIO)<<unix.FAN_ERRNO_SHIFT
				}
				binary.Write(m.events, binary.NativeEndian, answer)
			}()
		}
	}
}

// allow meters a read, which gives all its chunks or none. A process with no name reads freely.
// A chunk counts once if one process reads it in two parts that do not overlap, as it would from one answer of a web server.
func (m *meteredFolder) allow(r heldRead, asked time.Duration) bool {
	var info unix.Stat_t
	unix.Fstat(int(r.Fd), &info)
	known, _ := m.files.Load(info.Ino)
	f, reader, size := known.(*file), readerOf(r.Pid), m.data.ChunkSize
	if reader == "" {
		return true
	}
	var chunks []int
	from, end := int(r.Offset)/size*size, min(int(r.Offset+r.Count), len(f.bytes))
	if _, goesOn := m.ends.LoadAndDelete(readEnd{r.Pid, info.Ino, int(r.Offset)}); goesOn {
		from += size
	}
	for ; from < end; from += size {
		chunks = append(chunks, f.firstChunk+from/size)
		if _, barred := m.vault.admit(reader); barred || !m.vault.await(m.ctx, reader, m.data, f.firstChunk+from/size) {
			return false
		}
	}
	if readerOf(r.Pid) == "" { // it was killed meanwhile
		return false
	}
	if end%size != 0 {
		m.ends.Store(readEnd{r.Pid, info.Ino, end}, true)
	}
	for _, chunk := range chunks {
		m.vault.noteServed(m.data, Entry{Peer: reader, Kind: Served, N: chunk, Asked: asked})
	}
	return true
}

func readerOf(pid int32) string {
	environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
	_, rest, _ := strings.Cut(string(environment), readerEnv)
	name, _, _ := strings.Cut(rest, "\x00")
	return name
}
