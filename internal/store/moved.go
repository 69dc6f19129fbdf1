package store

import (
	"io"

	"mete/internal/disk"
	"mete/internal/state"
)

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

//go:fix inline
type Pinned = state.Pinned

//go:fix inline
func StateDir(out string) string { return state.Dir(out) }

//go:fix inline
func StagePath(out string) string { return state.StagePath(out) }

//go:fix inline
func ServingPath(out string) string { return state.ServingPath(out) }

//go:fix inline
func RemoveServing(out string) { state.RemoveServing(out) }

//go:fix inline
func Locate(out string) (string, error) { return state.Locate(out) }

//go:fix inline
func InUse(out string) bool { return state.InUse(out) }

//go:fix inline
func OwnsState(out string) bool { return state.Owned(out) }

//go:fix inline
func Pin(dir string) (*state.Pinned, error) { return state.Pin(dir) }

//go:fix inline
func Lock(fsys disk.FS, out string) (io.Closer, error) { return state.Lock(fsys, out) }

//go:fix inline
func WritePrivate(dir, name string, data []byte, durable bool) error {
	return state.WritePrivate(dir, name, data, durable)
}

//go:fix inline
type Jotting = UnsyncedEntry

var ScanJottings = ScanUnsynced

var Earlier = Archived
