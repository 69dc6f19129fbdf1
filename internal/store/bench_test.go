package store_test

import (
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/store"
)

// These run on the disk that TMPDIR names.

func openSized(b *testing.B, pieces, size int) (site, *job, *store.Store) {
	layout, err := dataset.NewLayout([]dataset.File{{Size: int64(pieces) * int64(size)}}, size, 1)
	must(b, err)
	at, j := site{b, disk.OS, filepath.Join(b.TempDir(), "out")}, &job{layout: layout}
	s, _ := at.open(j)
	return at, j, s
}

func BenchmarkSmallPiece(b *testing.B) {
	const pieces, size = 16_000, 2500
	at, _, s := openSized(b, pieces, size)
	data := make([]byte, size)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		piece := i * 7919 % pieces
		if s.WritePiece(store.Piece{Index: piece, Settled: true}, data) != nil || s.ReadPiece(piece, data) != nil {
			b.Fatal("piece", piece)
		}
		if i%500 == 0 {
			at.sync(s)
		}
	}
}

// BenchmarkReopen has as many pieces and records as a full-sized job.
func BenchmarkReopen(b *testing.B) {
	const pieces = 65_536
	at, j, s := openSized(b, pieces, 16)
	record, rng := make([]byte, 763), seeded(1)
	for i := range pieces {
		for k := range record {
			record[k] = byte(rng.Uint32())
		}
		s.Record(store.Piece{Index: i, Root: dataset.Hash(record), Settled: true})
		s.Append(record)
	}
	at.sync(s)
	for b.Loop() {
		must(b, s.Close())
		s, _ = at.open(j)
	}
}

// BenchmarkSimulatedPeer is one peer's whole night on the disk in memory.
func BenchmarkSimulatedPeer(b *testing.B) {
	j := newJob("1", dataset.File{Size: 100 * 64})
	for b.Loop() {
		at, _ := inMemory(b)
		s, _, err := at.tryOpen(j)
		must(b, err)
		for i := 0; i < 100; i += 5 {
			at.write(s, j, i, i+1, i+2, i+3, i+4)
			at.sync(s)
		}
		must(b, s.Publish())
	}
}
