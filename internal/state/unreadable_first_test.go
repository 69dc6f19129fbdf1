package state

import (
	"errors"
	"io"
	"syscall"
	"testing"
)

type deadFile struct{ furthest int64 }

func (f *deadFile) ReadAt(_ []byte, offset int64) (int, error) {
	f.furthest = max(f.furthest, offset)
	return 0, syscall.EIO
}

func TestTheFirstRunStopsAtALogsFirstBadBlock(t *testing.T) {
	t.Parallel()
	var f deadFile
	log := io.NewSectionReader(&forgiving{ReaderAt: &f, mayGiveUp: func() bool { return false }}, 0, 1<<20)
	if _, err := io.ReadAll(log); !errors.Is(err, syscall.EIO) || f.furthest > 0 {
		t.Errorf("it read as far as %d, and gave %v", f.furthest, err)
	}
}
