package audit

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// empty leaves the folder itself, which may be a mount point.
func empty(folder string) error {
	names, err := os.ReadDir(folder)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder, name.Name())))
	}
	return err
}

// copyFolder makes to as from is, with its modes and times.
func copyFolder(from, to string) error {
	if err := errors.Join(os.MkdirAll(to, 0o755), empty(to)); err != nil {
		return err
	}
	return exec.Command("cp", "-a", from+"/.", to).Run()
}

// rot flips bits in, zeroes part of, truncates or removes about half of the files.
func rot(folder string, r *rand.Rand) error {
	for _, path := range filesIn(folder) {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if len(data) == 0 || r.IntN(2) == 0 {
			continue
		}
		switch at := r.IntN(len(data)); r.IntN(6) {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, int64(at))
		case 2:
			clear(data[at:min(at+4096, len(data))])
			err = overwrite(path, data)
		default:
			for range 1 + r.IntN(8) {
				data[r.IntN(len(data))] ^= 1 << r.IntN(8)
			}
			err = overwrite(path, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// overwrite keeps the modification time, as rot would.
func overwrite(path string, data []byte) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(path, data, 0o644), os.Chtimes(path, info.ModTime(), info.ModTime()))
}

// flipUnseen flips a bit through a mapping. On a tmpfs that changes none of the file's times, as
// rot beneath the file system would not. Elsewhere the inode's time of change tells of it.
func flipUnseen(path string, r *rand.Rand) (unseen bool, err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer f.Close()
	before, err := f.Stat()
	if err != nil {
		return false, err
	}
	data, err := syscall.Mmap(int(f.Fd()), 0, int(before.Size()), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		return false, err
	}
	at := r.IntN(len(data))
	copy(data[at:], []byte{bytes.Clone(data)[at] ^ 1}) // a page that was read first is written without a fault
	if err := syscall.Munmap(data); err != nil {
		return false, err
	}
	after, err := f.Stat()
	if err != nil || after.ModTime().Equal(before.ModTime()) {
		return err == nil, err
	}
	return false, os.Chtimes(path, before.ModTime(), before.ModTime())
}

const smallDisk = 16 << 20

// mountSmall gives a folder a disk that can be filled. That takes root, or a namespace of one's own.
func mountSmall(folder string) (unmount func(), err error) {
	err = exec.Command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", folder).Run()
	return func() { exec.Command("umount", "-l", folder).Run() }, err
}

// mountOverlay hides that a folder is on a tmpfs, whose files' times a program may know not to trust.
func mountOverlay(folder string) (unmount func(), err error) {
	options := []string{"userxattr"}
	for _, layer := range []string{"lowerdir", "upperdir", "workdir"} {
		options = append(options, layer+"="+folder+"."+layer)
		if err := os.Mkdir(folder+"."+layer, 0o755); err != nil {
			return nil, err
		}
	}
	if err := exec.Command("mount", "-t", "overlay", "-o", strings.Join(options, ","), "overlay", folder).Run(); err != nil {
		return nil, err
	}
	unmount = func() { exec.Command("umount", "-l", folder).Run() }
	// Where the tmpfs has no extended attributes, the overlay cannot move a folder.
	from, to := filepath.Join(folder, "from"), filepath.Join(folder, "to")
	if err = errors.Join(os.MkdirAll(from+"/a/b", 0o755), os.Rename(from+"/a", to), empty(folder)); err != nil {
		unmount()
	}
	return unmount, err
}

// fill takes all the room that is left on a small disk.
func fill(folder string) (free func()) {
	path := filepath.Join(folder, "filler")
	os.WriteFile(path, make([]byte, smallDisk), 0o644)
	return func() { os.Remove(path) }
}
