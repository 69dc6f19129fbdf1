package state

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
)

func TestASpareIsWrittenOnAFullDiskAndServesOnlyItsJob(t *testing.T) {
	fsys := memfs.New()
	folder, monday, tuesday := At(fsys, "/out"), dataset.Hash{1}, dataset.Hash{2}
	if err := fsys.Mkdir(folder.Dir); err != nil || fsys.SyncDir("/") != nil {
		t.Fatal(err)
	}
	open := func(job dataset.Hash, want [][]byte) *Spare {
		t.Helper()
		spare, records := folder.OpenSpare(Farewells, job, disk.Block)
		if !reflect.DeepEqual(records, want) {
			t.Fatalf("it has %q, want %q", records, want)
		}
		return spare
	}
	open(monday, nil)
	fsys.SetLimit(fsys.Used())
	records := [][]byte{[]byte("one"), {delimiter, escape}, make([]byte, disk.Block)}
	if err := open(tuesday, nil).Save(records); err != nil {
		t.Fatal(err)
	}
	fsys.Crash(rand.New(rand.NewPCG(1, 1)))
	open(tuesday, records[:2])
	open(monday, nil)
	open(tuesday, nil)
}
