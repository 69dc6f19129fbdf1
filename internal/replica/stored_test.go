package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lukechampine.com/blake3"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/digest"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/store"
)

// The small files are enough to be read in batches, and the large one is read in several spans at once.
func TestVerifyNamesEachDamagedFileOfALargeTree(t *testing.T) {
	t.Parallel()
	files := []dataset.File{{Name: "large", Size: 3*storedSpanBytes + 1}}
	files[0].Checksum = dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256(content(files[0]))))
	for i := range disk.BatchFrom {
		files = append(files, dataset.File{Name: fmt.Sprintf("small/%04d", i), Size: int64(i % 50)})
	}
	j := newJob(t, func(s *job.Spec) {
		s.Files, s.Packed, s.ChunkSize, s.PieceChunks = dataset.ListOf(files), true, 10_000, 48
	})
	out := filepath.Join(t.TempDir(), "out")
	st, _, err := depot.OpenStore(out, j, depot.Policy{})
	check(t, err)
	for piece := range j.Layout.Pieces() {
		var data []byte
		for e := range j.Layout.Extents(piece) {
			data = append(data, content(files[e.File])[e.Offset:][:e.Size]...)
		}
		members := j.ExtentRoots(piece, data)
		depot.NotePack(st, job.JoinRoots(members), depot.EncodeMembers(j, members))
		check(t, st.WritePiece(store.Piece{Index: piece, Root: j.Root(piece, data), Settled: true}, data))
	}
	check(t, errors.Join(st.Publish(), st.Close()))

	want := digest.Of(files, func(file int) digest.Sum { return blake3.Sum256(content(files[file])) })
	if flaws, sum, err := open(t, out).Verify(t.Context()); err != nil || len(flaws) > 0 || sum != want {
		t.Fatalf("a sound copy has the digest %v and the flaws %v (%v), want %v", sum, flaws, err, want)
	}

	rot(t, out+"/large", 2_400_001)
	rot(t, out+"/small/0007", 0)
	check(t, os.Remove(out+"/small/1234"))
	flaws, _, err := open(t, out).Verify(t.Context())
	root := open(t, out).root
	if check(t, err); !slices.Equal(flaws, []Flaw{
		{root + "/large", "1 of 7 pieces differ from the record, the first at byte 2400000"},
		{root + "/small/0007", "1 of 1 pieces differ from the record, the first at byte 0"},
		{root + "/small/1234", "missing"},
	}) {
		t.Errorf("the flaws are %v", flaws)
	}
}
