package replica

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestALendingGivesNoBytesThatDifferFromItsRecord(t *testing.T) {
	t.Parallel()
	j := newJob(t, nil)
	out := save(t, j, j.Layout.Pieces(), true)
	rot(t, filepath.Join(out, "a"), 0)
	reports := 0
	l, err := OpenLending(out, func() { reports++ })
	check(t, err)
	for piece, want := range []error{ErrDamaged, nil} {
		for e := range j.Layout.Extents(piece) {
			if err := l.ReadExtent(piece, e, make([]byte, e.Size)); !errors.Is(err, want) || reports != 1 {
				t.Errorf("with rot in piece 0, a loan of piece %d gives the error %v, after %d reports of damage", piece, err, reports)
			}
		}
	}
}
