package store

import (
	"bytes"
	"encoding/binary"
	"os"
	"sync"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/state"
)

// A sync may take many seconds, and the journal must wait for it. A kill, unlike a power cut, leaves the page
// cache as it was. So what was paid for is also logged at once, in a log that is never synced.

// An UnsyncedEntry is one entry of that log.
type UnsyncedEntry struct {
	Piece int
	Note  []byte
	Was   dataset.Hash // in Recovered, the root that the piece was last settled with, if any
}

type unsyncedLog struct {
	mu   sync.Mutex
	file disk.File // nil until the first entry
	size int64
}

// jotSlack is how much longer than its piece a note may be. The facts about a pack of tiny files are far larger than the pack.
const jotSlack = 4 << 20

// Jot keeps a note on a piece, for Recovered.Jotted. It fails silently.
func (s *Store) Jot(piece int, note []byte) {
	s.logUnsynced(s.framer.Append(nil, binary.BigEndian.AppendUint32(nil, uint32(piece)), note))
}

func (s *Store) logUnsynced(frames []byte) {
	j := &s.unsyncedLog
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.file == nil {
		if disk.Unshare(s.fs, s.path(state.Unsynced)) != nil {
			return
		}
		file, err := s.fs.OpenFile(s.path(state.Unsynced), os.O_RDWR|os.O_CREATE)
		if err != nil {
			return
		}
		j.file = file
	}
	n, _ := j.file.WriteAt(frames, j.size)
	j.size += int64(n)
}

// readUnsynced returns the entries on pieces that are not saved.
func (s *Store) readUnsynced(past *history) (unsynced []UnsyncedEntry) {
	s.unsyncedLog.size, _ = s.scanUnsynced(s.framer, s.layout, func(j UnsyncedEntry) {
		if !s.pieces[j.Piece].saved {
			if j.Note, j.Was = bytes.Clone(j.Note), past.lost[j.Piece]; past.pieces[j.Piece].Settled {
				j.Was = past.pieces[j.Piece].Root
			}
			unsynced = append(unsynced, j)
		}
	})
	return unsynced
}

// ScanUnsynced gives each entry that a job left beside an output, in order. A Note is valid only during the call. It changes nothing.
func ScanUnsynced(out string, job dataset.Hash, layout *dataset.Layout, each func(UnsyncedEntry)) error {
	h, err := newHome(disk.OS, out)
	if err == nil {
		_, err = h.scanUnsynced(state.NewFramer(job), layout, each)
	}
	return err
}

func (h home) scanUnsynced(f state.Framer, layout *dataset.Layout, each func(UnsyncedEntry)) (end int64, err error) {
	const head = 4
	return f.ScanFile(h.fs, h.path(state.Unsynced), head+layout.PieceSize()+jotSlack, func(entry []byte) {
		if len(entry) > head && binary.BigEndian.Uint32(entry) < uint32(layout.Pieces()) {
			each(UnsyncedEntry{Piece: int(binary.BigEndian.Uint32(entry)), Note: entry[head:]})
		}
	})
}

// dropUnsynced removes the log. It follows a sync after which nothing more is read.
func (s *Store) dropUnsynced() error {
	s.unsyncedLog.close()
	return disk.RemoveAll(s.fs, s.path(state.Unsynced))
}

func (j *unsyncedLog) close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.file != nil {
		j.file.Close()
	}
	j.file, j.size = nil, 0
}
