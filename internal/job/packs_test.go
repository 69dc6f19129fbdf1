package job

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"mete/internal/dataset"
)

func packedJob(t *testing.T, rule Rule) *Job {
	files := make([]dataset.File, 200)
	for n := range files {
		if files[n] = (dataset.File{Name: fmt.Sprintf("f%03d", n), Size: int64(n * 7 % 55)}); n/7%2 == 0 {
			files[n].Checksum = dataset.NewChecksum(dataset.SHA256, "00")
		}
	}
	j, err := New(Spec{Peers: 5, Files: dataset.ListOf(files), ChunkSize: 10, PieceChunks: 32, Packed: true, Rule: rule, Declaration: Declaration{Byzantine: true, Beta: 0.3, Liars: 0.3}})
	if err != nil || j.Layout.Pieces() > len(files)/3 {
		t.Fatalf("the files were not packed (%v)", err)
	}
	return j
}

// A pack is settled as a whole. A checksum that vouched for some of its files must not settle the others.
func TestFilesThatNeedAQuorumShareNoPackWithOthers(t *testing.T) {
	t.Parallel()
	j := packedJob(t, Checksum)
	for piece := range j.Layout.Pieces() {
		for e := range j.Layout.Extents(piece) {
			if j.ByQuorum(e.File) != j.ByQuorum(j.Layout.Piece(piece).File) {
				t.Fatalf("pack %d is mixed", piece)
			}
		}
	}
}

func TestAPackOpensAtEachChunkAndAtNoOther(t *testing.T) {
	t.Parallel()
	j := packedJob(t, Quorum)
	for piece := range j.Layout.Pieces() {
		at := j.Layout.Piece(piece)
		data := make([]byte, at.Size)
		rand.NewChaCha8([32]byte{byte(piece)}).Read(data)
		root, leaves := j.Root(piece, data), j.Leaves(piece, data)
		if j.RootOfLeaves(piece, leaves) != root {
			t.Fatalf("the leaves of piece %d give another root", piece)
		}
		for c := range j.Layout.ChunksOf(piece) {
			leaf, proof := j.Leaf(c.FirstChunk, c.Of(data)), j.Prove(c.FirstChunk, leaves)
			for other := range j.Layout.ChunksOf(piece) {
				if got := j.Proves(root, other.FirstChunk, leaf, proof); got != (other == c) {
					t.Fatalf("the proof of chunk %d holds for chunk %d: %t", c.FirstChunk, other.FirstChunk, got)
				}
			}
		}
	}
}

// A seal's pieces may suit its whole tree, or a smaller fleet. Packs as large would leave all the reading to a few peers.
func TestPacksUnderACoarseSealStillFitTheFleet(t *testing.T) {
	t.Parallel()
	files := make([]dataset.File, 1000)
	for n := range files {
		files[n] = dataset.File{Name: fmt.Sprintf("f%03d", n), Size: 100}
	}
	j, err := New(Spec{Peers: 100, Files: dataset.ListOf(append(files, dataset.File{Size: 32 * 1000, Seal: true})), ChunkSize: 10000, PieceChunks: 96,
		Packed: true, Rule: Seal, SealPages: make([]dataset.Hash, 1)})
	if err != nil {
		t.Fatal(err)
	}
	for piece := range j.Layout.Pieces() {
		if chunks := j.Layout.Piece(piece).Chunks; float64(chunks) > j.Share() {
			t.Fatalf("piece %d has %d chunks, and a share is %.0f", piece, chunks, j.Share())
		}
	}
}
