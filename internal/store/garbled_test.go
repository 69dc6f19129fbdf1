package store_test

import (
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/state"
)

func TestAReceiptThatAnEarlierReleaseGarbledCountsAsLost(t *testing.T) {
	t.Parallel()
	at, _ := inMemory(t)
	at.finish(newJob("1", dataset.File{Name: "a", Size: 100}))
	topFolder := append([]byte{0x80}, make([]byte, 27+2)...) // its stamp, and an empty name and link
	must(t, state.Folder{FS: at.fs, Dir: state.Dir(at.out)}.WriteMemo(state.Published, state.Memo{Body: slices.Concat([]byte("receipt 2\nreceipt "), make([]byte, 8), topFolder)}))
	s, _, err := at.tryOpen(newJob("2", dataset.File{Name: "a", Size: 100}))
	must(t, err)
	must(t, s.Close())
}
