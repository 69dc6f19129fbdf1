package audit

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A device is a real file system in an image file, mounted through a loop device. That takes root.
type device struct {
	image, folder string
	mu            sync.Mutex
}

const blockSize = 4096

// mountDevice gives a folder a disk with room for several copies of some bytes.
func mountDevice(folder, kind string, bytes int) (*device, error) {
	d := &device{image: folder + ".img", folder: folder}
	format := map[string][]string{"ext4": {"-b", fmt.Sprint(blockSize), "-E", "lazy_journal_init"}}[kind]
	err := errors.Join(os.WriteFile(d.image, nil, 0o600), os.Truncate(d.image, int64(320<<20+3*bytes)))
	if err == nil {
		err = run("mkfs."+kind, append(format, "-q", d.image)...)
	}
	if err == nil {
		err = d.mount()
	}
	return d, err
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

func (d *device) mount() error { return run("mount", "-o", "loop", d.image, d.folder) }

func (d *device) detach() { run("umount", "-l", d.folder) }

// hold keeps a look at the folder apart from a power cut. The device may be nil.
func (d *device) hold() (release func()) {
	if d == nil {
		return func() {}
	}
	d.mu.Lock()
	return d.mu.Unlock
}

// halt stops the file system without flushing its cache or its journal. What has reached the device stays, flushed or not.
func (d *device) halt() error {
	const shutdown, noLogFlush = 0x8004587d, 2 // the same for ext4 and XFS
	folder, err := os.Open(d.folder)
	if err != nil {
		return err
	}
	defer folder.Close()
	return unix.IoctlSetPointerInt(int(folder.Fd()), shutdown, noLogFlush)
}

// remount waits for a killed process to let go of the disk, and calls between, if any, while it is not mounted.
func (d *device) remount(between func() error) error {
	err := unix.Unmount(d.folder, 0)
	for began := time.Now(); errors.Is(err, unix.EBUSY) && time.Since(began) < time.Minute; err = unix.Unmount(d.folder, 0) {
		time.Sleep(20 * time.Millisecond)
	}
	if err == nil && between != nil {
		err = between()
	}
	if err != nil {
		return fmt.Errorf("remounting %s: %w", d.folder, err)
	}
	return d.mount()
}

// rot flips bits in a few of the device's blocks that hold data, so that the file system knows nothing of it.
func (d *device) rot(data Dataset, r *rand.Rand) (flipped bool, err error) {
	type start [16]byte
	starts := map[start]bool{}
	for _, f := range data.files {
		for from := 0; from+len(start{}) <= len(f.bytes); from += blockSize {
			starts[start(f.bytes[from:])] = true
		}
	}
	err = d.remount(func() error {
		image, err := os.OpenFile(d.image, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer image.Close()
		var found []int64
		blocks, block := bufio.NewReaderSize(image, 1<<20), make([]byte, blockSize)
		for at := int64(0); ; at += blockSize {
			if _, err := io.ReadFull(blocks, block); err != nil {
				break
			} else if starts[start(block)] {
				found = append(found, at)
			}
		}
		for _, i := range r.Perm(len(found))[:min(len(found), 1+r.IntN(8))] {
			at := found[i] + r.Int64N(int64(len(start{})))
			if _, err := image.ReadAt(block[:1], at); err != nil {
				return err
			} else if _, err := image.WriteAt([]byte{block[0] ^ 1<<r.IntN(8)}, at); err != nil {
				return err
			}
			flipped = true
		}
		return nil
	})
	return flipped, err
}

// writesDirectly reports whether a process has a file open to write past the page cache.
func writesDirectly(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", pid))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		_, rest, _ := strings.Cut(string(text), "flags:")
		var flags int
		if fmt.Sscanf(rest, "%o", &flags); flags&openDirect != 0 && flags&unix.O_ACCMODE != unix.O_RDONLY {
			return true
		}
	}
	return false
}
