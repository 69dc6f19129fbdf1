package store

import (
	"errors"

	"golang.org/x/sys/unix"
)

func exchange(a, b string) error { return unix.RenamexNp(a, b, unix.RENAME_SWAP) }

func allocate(int, *unix.Statfs_t, int64) error { return errors.ErrUnsupported }

// SyncAll declines, because sync(2) may return here before the disk is written.
func (osFile) SyncAll() error { return errors.ErrUnsupported }

func (osFile) Advise(Advice, int64, int64) {}
