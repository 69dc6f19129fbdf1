package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

var (
	// ErrLocked means that another process is working on the output.
	ErrLocked = errors.New("in use by another mete process")
	// ErrForeign means that the name of one of mete's own folders is taken.
	ErrForeign = errors.New("not a folder that mete made as this user")
	// ErrBroken means that the disk failed to make something durable. The
	// kernel may have thrown those bytes away and would let a second try
	// succeed, so nothing more is saved until the store is opened again.
	ErrBroken = errors.New("the disk failed to save data; check it, then run mete again to resume")
)

// Missing reports whether an error says only that there is no such file.
func Missing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Damaged reports whether an error is how some filesystem names a block that fails its own check.
func Damaged(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, syscall.EILSEQ)
}

// Full reports whether an error is for lack of room.
func Full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Starved reports whether a call failed for want of descriptors or memory, and so has shown nothing about the disk.
func Starved(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// Fatal marks an error after which the caller can't know what is durable.
func Fatal(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBroken, err)
}

// Explain adds what to do about an error, where that is known.
func Explain(err error) error {
	switch {
	case errors.Is(err, syscall.EMFILE):
		return fmt.Errorf("%w; raise the hard limit, as with ulimit -n, and run mete again", err)
	case errors.Is(err, syscall.ENAMETOOLONG):
		return fmt.Errorf("a path in the copy is too long for this system; choose an output with a shorter one: %w", err)
	case errors.Is(err, syscall.ETXTBSY):
		return fmt.Errorf("a file that must be repaired in place is running; stop that program and run mete again: %w", err)
	case Full(err):
		return fmt.Errorf("the disk is full; free some space and run mete again, which resumes from what is saved: %w", err)
	}
	return err
}

// UnlessFull is for a write that only adds safety, and that a full disk may go without.
func UnlessFull(err error) error {
	if Full(err) && !errors.Is(err, ErrBroken) {
		return nil
	}
	return err
}
