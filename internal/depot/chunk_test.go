package depot

import (
	"bytes"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/store"
)

func TestASpotCheckOfALargeChunkIsKept(t *testing.T) {
	const size = 9 << 20
	j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{{Size: size}}), ChunkSize: size, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
	if err != nil {
		t.Fatal(err)
	}
	disk, chunk := memfs.New(), bytes.Repeat([]byte{7}, size)
	for run := range 2 {
		s, recovered, err := store.Open(store.Options{FS: disk, Out: "/out", Job: j.ID, Layout: j.Layout})
		if err != nil {
			t.Fatal(err)
		}
		d := New(s, recovered, &protocol.Config{Job: j})
		if run == 0 {
			d.KeepChunk(0, chunk)
		} else if !bytes.Equal(d.Chunk(0), chunk) {
			t.Error("the next run would pay for it again")
		}
		if _, err := d.Sync(); err != nil {
			t.Fatal(err)
		}
		d.Close()
	}
}
