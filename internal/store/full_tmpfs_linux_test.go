package store_test

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
)

func TestAPieceThatWasGivenRoomOnTmpfsCanBeSaved(t *testing.T) {
	t.Parallel()
	if !mayMount(t) {
		return
	}
	top := t.TempDir()
	must(t, syscall.Mount("none", top, "tmpfs", 0, "size=16m"))
	t.Cleanup(func() { must(t, syscall.Unmount(top, syscall.MNT_DETACH)) })
	var files []dataset.File
	for n := range 40 {
		files = append(files, dataset.File{Name: fmt.Sprintf("%02d", n), Size: 2 << 20})
	}
	j := withPiecesOf(t, 1<<19, newJob("1", files...))
	s, _ := site{t, disk.OS, filepath.Join(top, "out")}.open(j)
	paid := 0
	for paid < j.layout.Pieces() && s.MakeRoom(paid) == nil { // all are asked of the vault before any has come
		paid++
	}
	for piece := range paid {
		must(t, s.WritePiece(j.piece(piece), j.data(piece)))
	}
	if paid < 28 {
		t.Errorf("only %d pieces of 512 KiB were given room in 16 MiB", paid)
	}
}
