package store_test

import (
	"strings"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
)

// failReads has the disk fail to read every file with one of these endings.
func failReads(disk *memfs.FS, endings ...string) {
	disk.SetHook(func(op, name string) error {
		for _, ending := range endings {
			if strings.HasPrefix(op, "read") && op != "readdir" && strings.HasSuffix(name, ending) {
				return syscall.EIO
			}
		}
		return nil
	})
}

func TestAJournalIsGivenUpOnlyIfItStaysUnreadableOnADiskThatAnswers(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	j := oneFile("1")
	s, _ := at.open(j)
	at.write(s, j, 0, 1, 2)
	at.sync(s)
	must(t, s.Close())

	failReads(disk, "/journal", ".unreadable")
	for range 3 {
		_, _, err := at.tryOpen(j)
		refused(t, err, "input/output error")
	}
	disk.SetHook(nil)
	s, r := at.open(j)
	equal(t, "pieces after an outage", len(r.Pieces), 3)
	must(t, s.Close())

	failReads(disk, "/journal", "/jottings")
	_, _, err := at.tryOpen(j)
	refused(t, err, "the next run")
	_, r = at.open(j)
	equal(t, "pieces after a bad block", len(r.Pieces), 0)
}

func TestAnOutageCostsNoPieceOfAFileThatIsBeingCopied(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	j := oneFile("1")
	at.finish(j)
	s, _ := at.open(j)
	s.Drop(1)
	failReads(disk, "")
	refused(t, s.MakeRoom(1), "kept for the next try")
	disk.SetHook(nil)
	at.sync(s)
	must(t, s.Close())
	equal(t, "fetched", at.finish(j), 1)
}

func TestOpeningAJobTakesNoRoomForItsFile(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	disk.SetLimit(10_000)
	s, _ := at.open(newJob("1", dataset.File{Size: 60_000}))
	refused(t, s.MakeRoom(0), "disk is full")
}

// A write of part of a block fails if the rest cannot be read. One of a whole block needs no read.
func TestAWriteInAnOutageZeroesNoSavedPiece(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	j := oneFile("1")
	s, _ := at.open(j)
	at.write(s, j, 0)
	at.sync(s)
	writes := 0
	disk.SetHook(func(op, name string) error {
		if strings.HasPrefix(op, "write") {
			if writes++; writes == 1 {
				return syscall.EIO
			}
		} else if strings.HasPrefix(op, "read") {
			return syscall.EIO
		}
		return nil
	})
	err := s.WriteRemnant(1, 0, j.data(1))
	disk.SetHook(nil)
	saved := make([]byte, len(j.data(0)))
	must(t, s.ReadPiece(0, saved))
	equal(t, "the saved piece", string(saved), string(j.data(0)))
	refused(t, err, "input/output error")
}
