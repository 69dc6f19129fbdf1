package audit

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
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

const smallDisk = 16 << 20

// mountSmall gives a folder a disk that can be filled. That takes root, or a namespace of one's own.
func mountSmall(folder string) (unmount func(), err error) {
	err = exec.Command("mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", folder).Run()
	return func() { exec.Command("umount", "-l", folder).Run() }, err
}

// fill takes all the room that is left on a small disk.
func fill(folder string) (free func()) {
	path := filepath.Join(folder, "filler")
	os.WriteFile(path, make([]byte, smallDisk), 0o644)
	return func() { os.Remove(path) }
}
