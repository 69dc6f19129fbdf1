package store

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"

	"mete/internal/disk"
	"mete/internal/state"
)

// A copy that a command is at work on must stay where it is. But if it is just what a job has
// staged, the job can have it as it stands: only the receipt changes, and the stage goes.

var errUnlike = errors.New("the output is not what is on the stage")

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
	shared := s.sharedFiles(r)
	err = s.files.move(func() error {
		if err := s.writeReceipt(state.Published, r); err != nil {
			return err
		}
		return s.folder().Remove(state.Stage)
	})
	if err != nil {
		s.broken = err // only Open can tell whose the output is
		return err
	}
	s.followSince(shared)
	return nil
}

// compareWithOutput demands that the output is as mete left it, and has what the stage has and no more.
func (s *Store) compareWithOutput(r *receipt) error {
	stage, standing := s.path(state.Stage), map[string]disk.Info{}
	err := disk.Walk(s.fs, s.out, func(name string, info disk.Info) error {
		if standing[name] = info; !r.vouches(name, info) {
			return errUnlike
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, f := range s.output() {
		if info, ok := standing[f.Name]; !ok || Mismatch(info, f) != "" {
			return errUnlike
		}
	}
	var twins []string // files that the stage has as a clone or a copy
	err = disk.Walk(s.fs, stage, func(name string, info disk.Info) error {
		if info.Type == 0 && info.ID != standing[name].ID {
			twins = append(twins, name)
		}
		delete(standing, name)
		return nil
	})
	if err == nil && len(standing) > 0 {
		err = errUnlike
	}
	buffers := [2][]byte{make([]byte, copyBytes), make([]byte, copyBytes)}
	for i := 0; i < len(twins) && err == nil; i++ {
		err = s.compareFiles(filepath.Join(stage, twins[i]), filepath.Join(s.out, twins[i]), buffers)
	}
	return err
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
