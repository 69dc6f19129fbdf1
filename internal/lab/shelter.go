package lab

import "golang.org/x/sys/unix"

// disksFolder returns the folder in which the peers' disks are made, or "" for the usual temporary one.
func (r *run) disksFolder() string {
	const memory, leastRoom = "/dev/shm", 2 << 30
	var disk unix.Statfs_t
	if r.Sheltered && unix.Access(memory, unix.W_OK) == nil && unix.Statfs(memory, &disk) == nil && disk.Bavail*uint64(disk.Bsize) >= leastRoom {
		return memory
	}
	return ""
}
