package store

import "mete/internal/disk"

//go:fix inline
type FS = disk.FS

//go:fix inline
type File = disk.File

//go:fix inline
type Advice = disk.Advice

//go:fix inline
type Info = disk.Info

//go:fix inline
type Access = disk.Access

//go:fix inline
const NoReadAhead = disk.NoReadAhead

//go:fix inline
const WriteBack = disk.WriteBack

//go:fix inline
const Evict = disk.Evict

var OS = disk.OS

var ErrLocked = disk.ErrLocked

var ErrForeign = disk.ErrForeign

var ErrBroken = disk.ErrBroken

//go:fix inline
func Full(err error) bool { return disk.Full(err) }

//go:fix inline
func Missing(err error) bool { return disk.Missing(err) }

//go:fix inline
func StoredBuffer(size int) []byte { return disk.StoredBuffer(size) }

//go:fix inline
func MountPoint(path string) string { return disk.MountPoint(path) }

//go:fix inline
func ReadStored(fsys disk.FS, name string, offset int64, size int, buf []byte) ([]byte, error) {
	return disk.ReadStored(fsys, name, offset, size, buf)
}
