package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"mete/internal/dataset"
)

// A receipt says what mete put at the output path. It outlives its job: it is
// what allows a later job to replace a folder.
type receipt struct {
	job   dataset.Hash // zero once that job's state is gone
	id    uint64       // of the stage, to tell after a crash whether it was moved
	names []string     // of the files
}

func (h home) writeReceipt(name string, r *receipt) error {
	body := binary.BigEndian.AppendUint64(nil, r.id)
	for _, name := range r.names {
		body = append(append(body, name...), 0)
	}
	return h.writeMemo(name, memo{r.job, body})
}

// readReceipt returns nil for a receipt that is missing or damaged.
func (h home) readReceipt(name string) (*receipt, error) {
	n, err := h.readMemo(name)
	if err != nil || n == nil || len(n.body) < 8 {
		return nil, err
	}
	names := strings.Split(string(n.body[8:]), "\x00")
	return &receipt{job: n.job, id: binary.BigEndian.Uint64(n.body), names: names[:len(names)-1]}, nil
}

// standing returns the receipt for what stands at the output, if there is one,
// and whether the Publish that put it there was cut short.
func (h home) standing() (r *receipt, unfinished bool, err error) {
	out, exists, err := stat(h.fs, h.out)
	if !exists {
		return nil, false, err
	}
	_, staged, err := stat(h.fs, h.path(stageName))
	if err != nil {
		return nil, false, err
	}
	if r, err = h.readReceipt(publishingName); err != nil || r != nil && (r.id == out.ID || !staged) {
		return r, true, err
	}
	if r, err = h.readReceipt(publishedName); r != nil && staged {
		r.job = dataset.Hash{} // a job that has a stage is not published
	}
	if r == nil && err == nil {
		var rotted bool
		if _, rotted, err = stat(h.fs, h.path(publishedName)); rotted {
			r = h.presumed
		}
	}
	return r, false, err
}

// finishMove completes a move to or from the output that was cut short, or
// forgets one that never took place.
func (h home) finishMove() error {
	_, exists, err := stat(h.fs, h.out)
	if err != nil {
		return err
	}
	if _, aside, err := stat(h.fs, h.path(asideName)); err != nil {
		return err
	} else if aside && !exists {
		if err := h.fs.Rename(h.path(asideName), h.out); err != nil {
			return err
		}
		if err := h.syncNames(); err != nil {
			return err
		}
	}
	r, unfinished, err := h.standing()
	switch {
	case err != nil:
		return err
	case r == nil:
		return h.remove(publishingName, publishedName, asideName)
	case !unfinished:
		return h.remove(publishingName, asideName)
	}
	if err := h.remove(stageName, asideName); err != nil { // the older output
		return err
	}
	if err := h.fs.Rename(h.path(publishingName), h.path(publishedName)); err != nil {
		return err
	}
	return fatal(h.fs.SyncDir(h.dir))
}

// disown notes that the output, though mete's, belongs to no job any more.
func (h home) disown() error {
	r, err := h.readReceipt(publishedName)
	if r == nil || r.job == (dataset.Hash{}) {
		return err
	}
	r.job = dataset.Hash{}
	return h.writeReceipt(publishedName, r)
}

// checkReplaceable refuses an output path whose replacement would destroy
// anything but a file that was asked to be overwritten, or files of mete's.
func (s *Store) checkReplaceable() error {
	out, exists, err := stat(s.fs, s.out)
	if !exists {
		return err
	}
	r, _, err := s.standing()
	if err != nil {
		return err
	}
	refuse := func(name string) error {
		return fmt.Errorf("won't replace %s, because mete did not put %s there; move it away, or choose another output",
			s.out, filepath.Join(s.out, name))
	}
	if out.Type.IsDir() {
		if state, err := s.fs.Stat(s.dir); err == nil && state.Device != out.Device {
			return fmt.Errorf("%s is a mount point, which can't be replaced; choose an output inside it", s.out)
		}
		if children, _ := s.fs.ReadDir(s.out); r == nil && len(children) > 0 {
			return refuse(children[0])
		}
	}
	ours := map[string]bool{"": singleFile(s.layout)}
	if r != nil {
		for _, name := range r.names {
			ours[name] = true
		}
	}
	return walk(s.fs, s.out, func(name string, info Info) error {
		if !ours[name] || info.Type != 0 {
			return refuse(name)
		}
		return nil
	})
}

// checkSizes compares the files' sizes with the dataset's, and returns them. It
// forgets pieces that can't be there, and spoils an output that is wrong.
func (s *Store) checkSizes() ([]int64, error) {
	sizes, err := s.files.survey()
	for file, size := range sizes {
		if size != s.layout.Files[file].Size {
			s.files.install(file, nil) // an open descriptor would hide a deletion
			s.shrunk(file, size)
			s.mu.Lock()
			s.spoil(file)
			s.mu.Unlock()
		}
	}
	return sizes, err
}

// Publish makes the output appear, atomically and durably, in place of any
// older one. Every piece of it must be settled. If some are missing, because a
// file was deleted or cut short, the error is a *LostError that names them.
func (s *Store) Publish() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	return s.guard(s.publish)
}

func (s *Store) publish() error {
	sizes, err := s.checkSizes()
	if err != nil {
		return err
	}
	if err := s.sync(); err != nil {
		return err
	}
	if already, err := s.freeze(); already || err != nil {
		return err
	}
	err = s.prepare(sizes)
	if err == nil {
		err = s.files.move(s.out, s.swap)
	}
	if err != nil {
		s.thaw()
		return errors.Join(err, fatal(s.finishMove()))
	}
	if err := s.syncNames(); err != nil {
		return err
	}
	return fatal(s.finishMove())
}

// freeze stops writes to the output's files, if all their pieces are saved.
func (s *Store) freeze() (already bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var lost []int
	for piece, p := range s.pieces {
		switch {
		case p.saved || s.layout.Files[s.layout.Piece(piece).File].Seal:
		case p.held || p.writing:
			err = fmt.Errorf("can't publish %s: piece %d is not settled and saved", s.out, piece)
		default:
			lost = append(lost, piece)
		}
	}
	if lost != nil {
		err = fmt.Errorf("can't publish %s: %w", s.out, &LostError{lost})
	}
	if err != nil {
		return false, err
	}
	already, s.frozen = s.frozen, true
	return already, nil
}

func (s *Store) thaw() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.frozen, s.spoiled = false, false
}

// prepare completes the stage with what no piece creates, and writes its receipt.
func (s *Store) prepare(sizes []int64) error {
	if err := s.checkReplaceable(); err != nil {
		return err
	}
	if err := s.disown(); err != nil {
		return err
	}
	if !singleFile(s.layout) {
		if err := makeFolders(s.fs, s.path(stageName)); err != nil {
			return err
		}
		if err := s.fs.SyncDir(s.dir); err != nil {
			return fatal(err)
		}
	}
	r := &receipt{job: s.job}
	for file, f := range s.layout.Files {
		if f.Seal {
			continue
		}
		r.names = append(r.names, f.Name)
		if sizes[file] != f.Size || f.Size == 0 {
			h, err := s.files.acquire(file, sizes[file] != f.Size) // which sets its size
			if err != nil {
				return err
			}
			s.files.release(h)
			s.files.changed(file)
		}
	}
	if err := s.files.sync(s.journal.file); err != nil {
		return err
	}
	if err := s.parts.compact(0); err != nil {
		return err
	}
	stage, err := s.fs.Stat(s.path(stageName))
	if err != nil {
		return err
	}
	r.id = stage.ID
	return s.writeReceipt(publishingName, r)
}

// swap moves the stage to the output. An older output ends up in the state folder.
func (s *Store) swap() error {
	stage := s.path(stageName)
	old, exists, err := stat(s.fs, s.out)
	if err != nil {
		return err
	}
	if exists && (old.Type.IsDir() || !singleFile(s.layout)) {
		if err := s.fs.Exchange(stage, s.out); !errors.Is(err, errors.ErrUnsupported) {
			return err
		}
		// For a moment there is no output, but there is never a mixed one.
		if err := s.fs.Rename(s.out, s.path(asideName)); err != nil {
			return err
		}
	}
	return s.fs.Rename(stage, s.out)
}

// spoil notes that a file is about to change or has gone bad, and reports
// whether the output must be withdrawn for that. The caller holds mu.
func (s *Store) spoil(file int) bool {
	if !s.frozen || s.layout.Files[file].Seal {
		return false
	}
	s.spoiled = true
	return true
}

func (s *Store) withdrawNow() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	return s.guard(s.withdraw)
}

// withdraw moves a spoiled output back to the stage. The caller holds syncing.
func (s *Store) withdraw() error {
	s.mu.Lock()
	spoiled := s.spoiled
	s.mu.Unlock()
	if !spoiled {
		return nil
	}
	stage := s.path(stageName)
	err := s.files.move(stage, func() error {
		if err := s.fs.Rename(s.out, stage); !missing(err) {
			return err
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("%s is damaged, and could not be taken back for repair: %w", s.out, err)
	}
	if err := s.syncNames(); err != nil {
		return err
	}
	if err := s.remove(publishedName); err != nil {
		return fatal(err)
	}
	if _, err := s.checkSizes(); err != nil {
		return fatal(err)
	}
	s.thaw()
	return nil
}
