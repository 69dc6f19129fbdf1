// Package memfs has moved to mete/internal/disk/memfs.
package memfs

import "mete/internal/disk/memfs"

type FS = memfs.FS

type Rand = memfs.Rand

var ErrStopped = memfs.ErrStopped

func New() *FS { return memfs.New() }
