package store_test

import (
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/knownbug"
	"mete/internal/store"
)

// sharedRot returns a job whose big file lacks its first piece, and is the last version's too, on a disk with no room for a copy of it.
func sharedRot(t *testing.T) (at site, s *store.Store, j *job, other string) {
	files := []dataset.File{{Name: "big", Size: 5000}, {Name: "small", Size: 10}}
	old, disk := inMemory(t)
	old.finish(newJob("1", files...))
	at, j, other = site{t, disk, old.out + "2"}, newJob("1", files...), old.out+"/big"
	s, _ = at.open(j)
	_, err := s.Adopt(0, other, true)
	must(t, err)
	for piece, end := j.layout.FilePieces(0); piece+1 < end; piece++ {
		s.Record(j.piece(piece + 1))
	}
	at.sync(s)
	disk.SetLimit(disk.Used() + 4000)
	return at, s, j, other
}

func TestASharedFileWithNoRoomForACopyNamesTheWayOn(t *testing.T) {
	t.Parallel()
	at, s, j, other := sharedRot(t)
	refused(t, s.MakeRoom(0), "as it has other names")
	must(t, s.Close())
	must(t, at.fs.Remove(other))
	equal(t, "fetched", at.finish(j), 2)
}

func TestASharedFileIsMendedWithNoRoomForACopy(t *testing.T) {
	t.Parallel()
	_, s, _, _ := sharedRot(t)
	knownbug.Expect(t, "shared-rot-jams-tight-disk", s.MakeRoom(0))
}

func TestARottenFileIsMendedInPlaceIfAQuotaLeavesNoRoomForACopy(t *testing.T) {
	t.Parallel()
	at, disk := inMemory(t)
	j := newJob("1", dataset.File{Name: "big", Size: 5000}, dataset.File{Name: "small", Size: 10})
	at.finish(j)
	must(t, disk.Rot(at.out+"/big", seeded(1)))
	failOn(disk, "write", "/0.tmp", syscall.EDQUOT)
	equal(t, "fetched", at.finish(j), 1)
	equal(t, "shown", at.shows(j), true)
}
