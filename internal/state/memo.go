package state

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"

	"mete/internal/dataset"
	"mete/internal/disk"
)

// A Memo is a small file that is replaced whole. It is two copies of one frame
// that holds the job and the body, so that one bad block loses nothing.
type Memo struct {
	Job  dataset.Hash
	Body []byte
}

// maxMemo is no limit: whatever was written must be read back.
const maxMemo = math.MaxInt / 4

// memos frames every job's memos. Its seed names the format of the state folder.
var memos = NewFramer(sha256.Sum256([]byte("mete state 1")))

func (m Memo) frame() []byte { return memos.Append(nil, m.Job[:], m.Body) }

// secondCopyAt is where the second copy of a frame begins, so that the two share no block.
func secondCopyAt(frame []byte) int64 {
	return int64(len(frame)+disk.Block-1) / disk.Block * disk.Block
}

func (s Folder) WriteMemo(name Name, m Memo) error {
	frame := m.frame()
	write := func(second int64) error {
		return disk.Replace(s.FS, s.Path(name), s.Path(name)+disk.TempSuffix, func(f disk.File) error {
			_, err := f.WriteAt(frame, 0)
			if err == nil {
				_, err = f.WriteAt(frame, second)
			}
			return err
		})
	}
	err := write(secondCopyAt(frame))
	if disk.Full(err) && !errors.Is(err, disk.ErrBroken) { // one bad block can then take both, but the run goes on
		err = write(int64(len(frame)))
	}
	return err
}

// SpreadMemo writes a memo again if its two copies share a block, and there is room.
func (s Folder) SpreadMemo(name Name, m Memo) error {
	frame := m.frame()
	if info, err := s.FS.Stat(s.Path(name)); err != nil || info.Size == secondCopyAt(frame)+int64(len(frame)) {
		return err
	}
	return disk.UnlessFull(s.WriteMemo(name, m))
}

// memoIn returns nil if a frame holds no Memo.
func memoIn(payload []byte) *Memo {
	size := len(dataset.Hash{})
	if len(payload) < size || bytes.HasPrefix(payload, []byte(pageMark)) {
		return nil
	}
	return &Memo{Job: dataset.Hash(payload), Body: bytes.Clone(payload[size:])}
}

// ReadMemo returns nil for a memo that is missing or beyond repair. Of a table it reads only the head.
func (s Folder) ReadMemo(name Name) (m *Memo, err error) {
	_, err = memos.scanFile(s.FS, s.Path(name), maxMemo, func(payload []byte) (more bool) {
		m = memoIn(payload)
		return m == nil
	})
	if m != nil { // one copy is enough
		return m, nil
	}
	return nil, err
}
