package pipeline

import (
	"context"
	"crypto/md5"
	"fmt"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/source"
	"mete/internal/store"
)

// A summingVault describes one file, with its real checksum.
type summingVault struct {
	memorySource
	file dataset.File
}

func (v *summingVault) With(source.StatOptions) source.Source { return v }

func (v *summingVault) Stat(context.Context, string) (dataset.File, error) { return v.file, nil }

func TestTheCoreIsToldWhichMatchesWereNotComputed(t *testing.T) {
	data := []byte("abcdefgh")
	sumOf := func(data []byte) dataset.Checksum {
		return dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data)))
	}
	right, other := sumOf(data), sumOf(nil).WithPresumed(true)
	for name, c := range map[string]struct {
		listed, actual dataset.Checksum
		pieceChunks    int
		untried        bool
	}{
		"a sum that is stated":       {right, right, 1, false},
		"one that is presumed":       {right.WithPresumed(true), right, 1, false},
		"one that the vault mends":   {other, right, 1, false},
		"one that turns out none":    {other, dataset.Checksum{}, 1, true},
		"one that is left to reader": {right.WithPresumed(true), right, 2, true},
	} {
		file := dataset.File{Size: int64(len(data)), Version: `"1"`, Checksum: c.listed}
		j, err := job.New(job.Spec{Peers: 1, Files: dataset.ListOf([]dataset.File{file}), ChunkSize: 4, PieceChunks: c.pieceChunks, Rule: job.Crash, Declaration: job.Declaration{Risk: 0.5}})
		must(t, err)
		file.Checksum = c.actual
		var cfg Config
		cfg.Source = &summingVault{file: file}
		r := newRig(t, j, cfg, nil)
		for piece := range j.Layout.Pieces() {
			at := j.Layout.Piece(piece)
			bytes := data[at.Offset:][:at.Size]
			must(t, r.depot.WritePiece(store.Piece{Index: piece, Root: j.Root(piece, bytes), Settled: true}, bytes))
		}
		got, err := r.disk.sum(step.Hash{To: j.Layout.Pieces()}, make([]byte, len(data)))
		if must(t, err); got.Sum != c.listed.Sum() || got.Untried != c.untried {
			t.Errorf("%s: the core is told %+v, want a match with Untried %t", name, got, c.untried)
		}
	}
}
