package state

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"mete/internal/disk"
	"mete/internal/disk/memfs"
)

type pageList [][]byte

func (p *pageList) Pages() int               { return len(*p) }
func (p *pageList) EncodedPage(n int) []byte { return (*p)[n] }
func (p *pageList) AppendPage(page []byte)   { *p = append(*p, bytes.Clone(page)) }

func TestATableSurvivesAnyOneBadBlockAndIsNeverTakenInPart(t *testing.T) {
	t.Parallel()
	var written pageList
	for i := range 12 {
		written = append(written, bytes.Repeat([]byte{byte(0xBA + i)}, 1000))
	}
	mem := memfs.New()
	if err := (Folder{FS: mem, Dir: "/"}).WriteTable(Published, Memo{Body: []byte("head")}, &written); err != nil {
		t.Fatal(err)
	}
	readWithout := func(from, size int64) (whole bool) {
		damaged, read := Folder{FS: mem.Clone(), Dir: "/"}, pageList{}
		f, _ := damaged.FS.OpenFile(damaged.Path(Published), os.O_RDWR)
		f.WriteAt(make([]byte, size), from)
		head, whole, err := damaged.ReadTable(Published, &read)
		if err != nil || whole && (string(head.Body) != "head" || !slices.EqualFunc(read, written, bytes.Equal)) {
			t.Errorf("without %d bytes at %d it reads %d other pages (%v)", size, from, len(read), err)
		}
		return whole
	}
	info, _ := mem.Stat("/" + string(Published))
	for at := int64(0); at < info.Size; at += disk.Block {
		if !readWithout(at, disk.Block) {
			t.Errorf("the block at %d took the table with it", at)
		}
	}
	if readWithout(info.Size/4, info.Size) {
		t.Error("a quarter of the file passed for the whole table")
	}
}
