package replica

import (
	"errors"
	"sync"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/store"
)

// A Lending reads a finished copy for other nodes. It takes no lock and writes nothing, so the copy may be pruned or repaired meanwhile.
type Lending struct {
	copy    *Replica
	damaged func()

	mu    sync.Mutex
	table []byte // nil until it has been read
}

// ErrDamaged says that the bytes on the disk are not those on record.
var ErrDamaged = errors.New("the copy differs from its record")

// OpenLending reads the record of the published copy at out. The Lending calls damaged each time that the disk cannot give an extent.
func OpenLending(out string, damaged func()) (*Lending, error) {
	r, err := Open(out)
	if err != nil {
		return nil, err
	} else if !r.Published() {
		return nil, errors.New("the copy is not finished")
	}
	return &Lending{copy: r, damaged: damaged}, nil
}

// Job is the one that made the copy.
func (l *Lending) Job() *job.Job { return l.copy.Job }

// Whole reports whether the job selected all the files of its seal.
func (l *Lending) Whole() bool { return len(l.copy.Job.TableGaps) == 0 }

// ReadExtent fills buf with one extent of a piece, and fails unless that has the root on record.
func (l *Lending) ReadExtent(piece int, e dataset.Extent, buf []byte) error {
	err := l.read(e, buf)
	if err == nil && l.copy.Job.ExtentRoot(e, buf) != l.copy.rootOf(e.File, piece) {
		err = ErrDamaged
	}
	if err != nil && !disk.Starved(err) {
		l.damaged()
	}
	return err
}

func (l *Lending) read(e dataset.Extent, buf []byte) error {
	file := l.copy.Job.Files.Ref(e.File)
	if file.Seal {
		table, err := l.readTable()
		copy(buf, table[min(e.Offset, int64(len(table))):])
		return err
	}
	f, err := disk.OpenPlain(l.copy.path(e.File), file.Size)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.ReadAt(buf, e.Offset)
	return err
}

func (l *Lending) readTable() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.table == nil {
		table, err := store.ReadTable(l.copy.out)
		if err != nil {
			return nil, err
		}
		l.table = table
	}
	return l.table, nil
}
