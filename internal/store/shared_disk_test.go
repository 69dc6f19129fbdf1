package store_test

import (
	"cmp"
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/knownbug"
	"mete/internal/store"
)

func TestOneOfTwoCopiesFinishesOnADiskWithRoomForOne(t *testing.T) {
	t.Parallel()
	must(t, raceTwoCopies(t, func(fsys disk.FS) disk.FS { return fsys }))
}

// A quota does not show in the disk's free room, so neither job knows that it needs a pledge.
func TestOneOfTwoCopiesFinishesUnderAQuotaWithRoomForOne(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "processes-share-room-and-jam", raceTwoCopies(t, func(fsys disk.FS) disk.FS { return struct{ disk.FS }{fsys} }))
}

func TestAKilledJobGivesBackItsPledge(t *testing.T) {
	t.Parallel()
	const size = 1_000_000
	at, shared := inMemory(t)
	s, _ := at.open(newJob("1", dataset.File{Name: "f", Size: size}))
	before := shared.Used()
	shared.SetLimit(before + 2*size)
	if s.Pledge(); shared.Used() < before+size {
		t.Fatalf("the job has pledged only %d bytes", shared.Used()-before)
	}
	if shared.Kill(); shared.Used() != before {
		t.Errorf("it has left %d bytes taken", shared.Used()-before)
	}
}

// The piece has been paid for once MakeRoom has passed.
func TestAPieceKeepsItsRoomThoughAnotherProgramTakesAllThatIsFree(t *testing.T) {
	t.Parallel()
	j := newJob("1", dataset.File{Name: "a", Size: 100}, dataset.File{Name: "b", Size: 100})
	at, shared := inMemory(t)
	s, _ := at.open(j)
	must(t, s.MakeRoom(0))
	shared.SetHook(func(_, _ string) error {
		shared.SetLimit(shared.Used())
		return nil
	})
	err := s.WritePiece(j.piece(0), j.data(0))
	if err == nil {
		_, err = s.Sync()
	}
	knownbug.Expect(t, "taken-room-rebuys-small-files", err)
}

// raceTwoCopies has two jobs copy a tree each, at the same pace, to a disk that has room for one and a half. One of them should finish.
func raceTwoCopies(t *testing.T, seenAs func(disk.FS) disk.FS) error {
	const files, size = 20, 50_000
	var list []dataset.File
	for n := range files {
		list = append(list, dataset.File{Name: fmt.Sprint("f", n), Size: size})
	}
	j := newJob("1", list...)
	first, shared := inMemory(t)
	a, _ := site{t, seenAs(shared), first.out}.open(j)
	b, _ := site{t, seenAs(shared), first.out + "2"}.open(j)
	shared.SetLimit(shared.Used() + files*size*3/2)

	var stopped [2]error
	for file := range files {
		piece, _ := j.layout.FilePieces(file)
		for n, s := range []*store.Store{a, b} {
			if stopped[n] == nil {
				stopped[n] = cmp.Or(s.MakeRoom(piece), s.WritePiece(j.piece(piece), j.data(piece)))
			}
		}
	}
	if stopped[0] != nil && stopped[1] != nil {
		return fmt.Errorf("neither copy has room for all its files: %w", stopped[0])
	}
	return nil
}
