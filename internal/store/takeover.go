package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"sync"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// A command may be at work on a copy, and its user may have added files to it. So if it is just what a
// job has staged, the job has it as it stands: only the receipt changes, and the stage goes.

var errUnlike = errors.New("the output is not what is on the stage")

// refuseEarly is checkReplaceable before any read. A user's files are no obstacle if the copy is likely to be taken over.
func (s *Store) refuseEarly() error {
	err := s.checkReplaceable()
	if errors.As(err, new(ObstacleError)) && s.unchanged() {
		return nil
	}
	return err
}

// takeOver makes the output this job's, or returns errUnlike and changes nothing. If it
// is cut short, what is left on the stage passes for a repair.
func (s *Store) takeOver() error {
	r, err := s.readReceipt(state.Published)
	if err != nil {
		return err
	}
	if err := s.compareWithOutput(r); err != nil {
		return err
	}
	r.job = s.job
	err = s.files.move(func() error {
		if err := s.writeReceipt(state.Published, r); err != nil {
			return err
		}
		s.unlinking(func() { err = s.folder().Remove(state.Stage) })
		return err
	})
	if err != nil {
		s.broken = err // only Open can tell whose the output is
		return err
	}
	s.files.misfitting.Store(true) // the source may have new times
	return nil
}

// compareWithOutput demands that mete's part of the output is as mete left it, and is just what the stage has.
func (s *Store) compareWithOutput(r *receipt) error {
	if top, exists, err := disk.Stat(s.fs, s.out); !exists || !r.vouches("", top) {
		return cmp.Or(err, errUnlike)
	}
	for name := range r.entries.All() {
		if name != "" && !s.files.index.Has(name) && !s.files.index.HasBelow(name) {
			return errUnlike
		}
	}
	pool := sync.Pool{New: func() any { return &[2][]byte{make([]byte, copyBytes), make([]byte, copyBytes)} }}
	return s.eachOutput(func(fsys disk.FS, _ int, f dataset.File) error {
		standing, exists, _ := disk.StatIn(fsys, s.out, f.Name)
		if !exists || !r.vouches(f.Name, standing) || Mismatch(standing, f) != "" {
			return errUnlike
		}
		if staged, _, err := disk.StatIn(fsys, s.files.stage, f.Name); err != nil || !regular(f) || staged.ID == standing.ID {
			return err
		}
		buffers := pool.Get().(*[2][]byte)
		defer pool.Put(buffers)
		if s.compareFiles(disk.Join(s.files.stage, f.Name), disk.Join(s.out, f.Name), *buffers) != nil {
			return errUnlike // one that cannot be read must be replaced too
		}
		return nil
	})
}

func (s *Store) compareFiles(a, b string, buffers [2][]byte) error {
	var files [2]disk.File
	for i, name := range []string{a, b} {
		f, err := s.fs.OpenFile(name, os.O_RDONLY)
		if err != nil {
			return err
		}
		defer f.Close()
		files[i] = f
	}
	for offset := int64(0); ; offset += copyBytes {
		var blocks [2][]byte
		for i, f := range files {
			n, err := f.ReadAt(buffers[i], offset)
			if err != nil && err != io.EOF {
				return err
			}
			blocks[i] = buffers[i][:n]
		}
		if !bytes.Equal(blocks[0], blocks[1]) {
			return errUnlike
		} else if len(blocks[0]) < copyBytes {
			return nil
		}
	}
}
