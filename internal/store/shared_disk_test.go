package store_test

import (
	"cmp"
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/knownbug"
	"mete/internal/store"
)

// Two processes copy a tree each, at the same pace, to a disk that has room for one and a half. One of them should finish.
func TestOneOfTwoCopiesFinishesOnADiskWithRoomForOne(t *testing.T) {
	t.Parallel()
	const files, size = 20, 50_000
	var list []dataset.File
	for n := range files {
		list = append(list, dataset.File{Name: fmt.Sprint("f", n), Size: size})
	}
	j := newJob("1", list...)
	first, disk := inMemory(t)
	a, _ := first.open(j)
	b, _ := site{t, disk, first.out + "2"}.open(j)
	disk.SetLimit(disk.Used() + files*size*3/2)

	var stopped [2]error
	for file := range files {
		piece, _ := j.layout.FilePieces(file)
		for n, s := range []*store.Store{a, b} {
			if stopped[n] == nil {
				stopped[n] = cmp.Or(s.MakeRoom(piece), s.WritePiece(j.piece(piece), j.data(piece)))
			}
		}
	}
	var broken error
	if stopped[0] != nil && stopped[1] != nil {
		broken = fmt.Errorf("neither copy has room for all its files: %w", stopped[0])
	}
	knownbug.Expect(t, "processes-share-room-and-jam", broken)
}
