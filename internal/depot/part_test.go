package depot

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
)

// The first file's request hangs, while later files arrive in any order.
func TestFilesOfAPackThatArriveOutOfOrderAreNotPaidForTwice(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: 4, PieceChunks: 64, Rule: job.Crash, Packed: true,
		Files: dataset.ListOf([]dataset.File{{Name: "a", Size: 3}, {Name: "b", Size: 9}, {Name: "c", Size: 2}, {Name: "d", Size: 5}})})
	if must(err); j.Layout.Pieces() != 1 {
		t.Fatalf("the files make %d pieces", j.Layout.Pieces())
	}
	const data = "aaa" + "bbbbBBBBb" + "cc" + "ddddD"
	open := func(from string) (*Depot, string) {
		dir := t.TempDir()
		must(os.CopyFS(dir, os.DirFS(from)))
		st, recovered, err := store.Open(store.Options{Out: filepath.Join(dir, "out"), Job: j.ID, Layout: j.Layout})
		must(err)
		t.Cleanup(func() { st.Close() })
		return New(st, recovered, &protocol.Config{Job: j}), dir
	}
	for way, keep := range map[string]func(*Depot){
		"a sync":           func(d *Depot) { _, err := d.Sync(); must(err) },
		"the unsynced log": (*Depot).LogParts,
	} {
		d, dir := open(t.TempDir())
		r := d.Begin(0)
		for _, step := range []struct {
			arrive     []int
			kept, gaps string
		}{
			{[]int{14, 7}, "\x00\x00\x00bbbb\x00\x00\x00\x00\x00cc\x00\x00\x00\x00\x00", "a 0+3, b 4+5, d 0+5, "},
			{[]int{19, 11, 12}, "\x00\x00\x00bbbbBBBBbccddddD", "a 0+3, "},
		} {
			copy(r.Data, data)
			for _, n := range step.arrive {
				r.Arrived(n)
				keep(d)
			}
			d, dir = open(dir)
			r = d.Begin(0)
			gaps := ""
			for gap := range d.Gaps(r) {
				gaps += fmt.Sprintf("%s %d+%d, ", j.Files.At(gap.File).Name, gap.Offset, gap.Size)
			}
			if string(r.Data) != step.kept || gaps != step.gaps {
				t.Errorf("%s kept %q, and leaves %sto be read", way, r.Data, gaps)
			}
			if chunk, once := d.KeptChunk(4); string(chunk) != "cc" || !once {
				t.Errorf("after %s a spot check of c gets %q, read once: %t", way, chunk, once)
			}
		}
	}
}
