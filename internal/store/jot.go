package store

import (
	"bytes"
	"encoding/binary"
	"os"
	"sync"
)

// A sync may take many seconds, and the journal must wait for it. A kill, unlike a power cut, leaves the page
// cache as it was. So what was paid for is also jotted down at once, in a log that is never synced.

// A Jotting is what Jot was given.
type Jotting struct {
	Piece int
	Note  []byte
}

type jotter struct {
	mu   sync.Mutex
	file File // nil until the first jotting
	size int64
}

// Jot keeps a note on a piece, of at most its size and 64 bytes, for Recovered.Jotted. It fails silently.
func (s *Store) Jot(piece int, note []byte) {
	j := &s.jotter
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.file == nil {
		if unshare(s.fs, s.path(jottingsName)) != nil {
			return
		}
		file, err := s.fs.OpenFile(s.path(jottingsName), os.O_RDWR|os.O_CREATE)
		if err != nil {
			return
		}
		j.file = file
	}
	n, _ := j.file.WriteAt(s.framer.append(nil, binary.BigEndian.AppendUint32(nil, uint32(piece)), note), j.size)
	j.size += int64(n)
}

// readJottings returns those on pieces that are not saved.
func (s *Store) readJottings() (jotted []Jotting) {
	const head = 4
	s.jotter.size, _ = s.framer.scanFile(s.fs, s.path(jottingsName), head+s.layout.PieceSize()+64, func(entry []byte) {
		if len(entry) <= head {
			return
		}
		if piece := binary.BigEndian.Uint32(entry); piece < uint32(len(s.pieces)) && !s.pieces[piece].saved {
			jotted = append(jotted, Jotting{int(piece), bytes.Clone(entry[head:])})
		}
	})
	return jotted
}

// dropJottings follows a sync after which nothing more is read.
func (s *Store) dropJottings() error {
	s.jotter.close()
	return removeAll(s.fs, s.path(jottingsName))
}

func (j *jotter) close() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.file != nil {
		j.file.Close()
	}
	j.file, j.size = nil, 0
}
