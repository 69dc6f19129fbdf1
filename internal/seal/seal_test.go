package seal

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/digest"
)

func contents(f dataset.File) []byte {
	b := make([]byte, f.Size)
	rand.NewChaCha8(sha256.Sum256([]byte(f.Name))).Read(b)
	return b
}

func write(t testing.TB, s Subject) []byte {
	var b bytes.Buffer
	if err := Write(&b, s, func(f dataset.File) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(contents(f))), nil }); err != nil {
		t.Fatal(err)
	}
	return b.Bytes()
}

func sealOf(t testing.TB, files []dataset.File, chunkSize, pieceChunks int) ([]byte, *dataset.Layout) {
	layout, err := dataset.NewLayout(files, chunkSize, pieceChunks)
	if err != nil {
		t.Fatal(err)
	}
	return write(t, Subject{Listed: files, ChunkSize: chunkSize, PieceChunks: pieceChunks}), layout
}

// read does as a peer would, from memory. It also returns the chunks that would be billed.
func read(t testing.TB, seal []byte, chunkSize int, files []dataset.File) (fit *Fit, billed []int, err error) {
	b, _ := ReadTrailer(int64(len(seal)), chunkSize, func(off int64, buf []byte) error {
		if off%int64(chunkSize) != 0 || copy(buf, seal[off:]) != len(buf) {
			t.Fatalf("read %d bytes from %d of %d", len(buf), off, len(seal))
		}
		for at := int(off); at < int(off)+len(buf); at += chunkSize {
			if slices.Contains(billed, at/chunkSize) {
				t.Fatalf("chunk %d was read twice", at/chunkSize)
			}
			billed = append(billed, at/chunkSize)
		}
		return nil
	})
	trailer, err := Parse(b)
	if err == nil {
		fit, err = trailer.Fit(files, dataset.File{Object: "/latest.seal", Size: int64(len(seal))}, chunkSize)
	}
	return fit, billed, err
}

// trailerOf returns the end of a sound seal.
func trailerOf(seal []byte) []byte {
	foot, _ := parseFooter(seal)
	return seal[len(seal)-int(foot.TrailerSize):]
}

var tree = []dataset.File{{Name: "a", Size: 2501}, {Name: "b/empty"}, {Name: "c", Size: 700}}

func TestRoundTrip(t *testing.T) {
	for _, files := range [][]dataset.File{tree, {{Size: 1}}, {{Size: 0}}, nil} {
		for _, cut := range [][2]int{{3, 7}, {7, 3}, {32, 1}, {50, 2}, {100, 1}, {10000, 25}} {
			seal, layout := sealOf(t, files, cut[0], cut[1])
			h, billed, err := read(t, seal, cut[0], files)
			if err != nil || h.PieceChunks != cut[1] || h.Table.Size != int64(32*layout.Pieces()) {
				t.Fatalf("%v cut %v: header %+v, error %v", files, cut, h, err)
			}
			if int64(slices.Min(billed)*cut[0]) < h.Table.Size {
				t.Errorf("cut %v: billed for part of the table", cut)
			}
			for p := range layout.Pieces() {
				at := layout.Piece(p)
				if entry, _ := digest.Entry(files[at.File].Size, at.Offset, contents(files[at.File])[at.Offset:][:at.Size]); entry != [32]byte(seal[32*p:]) {
					t.Fatalf("cut %v: piece %d has the wrong hash", cut, p)
				}
			}
			var pages []dataset.Hash
			table, _ := dataset.NewLayout([]dataset.File{{Size: h.Table.Size}}, cut[0], cut[1])
			for p := range table.Pieces() {
				pages = append(pages, sha256.Sum256(seal[table.Piece(p).Offset:][:table.Piece(p).Size]))
			}
			if !slices.Equal(pages, h.Pages) {
				t.Errorf("cut %v: the pages' hashes are wrong", cut)
			}
		}
	}
}

func TestTrailerIsCheap(t *testing.T) {
	files := []dataset.File{{Size: 16000 * 2500}}
	seal, _ := sealOf(t, files, 500, 5)
	if _, billed, err := read(t, seal, 500, files); err != nil || len(billed) > 15 {
		t.Errorf("billed %d chunks, error %v", len(billed), err)
	}
}

func TestSealForSomethingElse(t *testing.T) {
	seal, _ := sealOf(t, tree, 50, 2)
	if _, _, err := read(t, seal, 30, tree); err == nil || !strings.Contains(err.Error(), "--chunk-size") {
		t.Errorf("chunks that do not fill a piece: %v", err)
	}
	if fit, _, err := read(t, seal, 20, tree); err != nil || fit.PieceChunks != 5 {
		t.Errorf("other chunks that do: %+v, %v", fit, err)
	}
	for _, last := range []dataset.File{{Name: "d", Size: 700}, {Name: "c", Size: 699}, {Name: "c", Size: 700, Version: "2"}, {Name: "c", Size: 700, Mode: 0o755}} {
		if _, _, err := read(t, seal, 50, append(tree[:2:2], last)); err == nil || !strings.Contains(err.Error(), "another version") {
			t.Errorf("with %+v: %v", last, err)
		}
	}
}

// The seal is served as /latest.seal throughout, and every object has the same ETag.
func TestSealFollowsItsObject(t *testing.T) {
	at := func(object string) []dataset.File { return []dataset.File{{Size: 100, Object: object, Version: "1"}} }
	seal, _ := sealOf(t, at("/soft.fa"), 50, 2)
	for object, fits := range map[string]bool{"/soft.fa": true, "/latest": true, "/hard.fa": false} {
		if _, _, err := read(t, seal, 50, at(object)); fits != (err == nil) {
			t.Errorf("with the data at %s: %v", object, err)
		}
	}
}

func TestNotesCannotLeadOutOfTheTree(t *testing.T) {
	for name, notes := range map[string]Notes{
		"link with no target": {Links: map[string]string{"l": ""}},
		"link below a link":   {Links: map[string]string{"b/up": "..", "b/up/l": "../.."}},
		"folder below a link": {Links: map[string]string{"l": "b"}, Folders: []string{"l/x"}},
		"folder outside":      {Folders: []string{"../x"}},
		"too few modes":       {Modes: []fs.FileMode{0o644}},
	} {
		if files, err := notes.Apply(tree); err == nil {
			t.Errorf("%s: %+v", name, files)
		}
	}
	files, err := Notes{Modes: []fs.FileMode{fs.ModeSetuid | 0o755, fs.ModeSymlink | 0o644, 0o600}}.Apply(tree)
	if err != nil || files[0].Mode != 0o755 || files[1].Mode != 0o644 {
		t.Errorf("more than permissions were taken: %+v, %v", files, err)
	}
}

func TestDamageIsFound(t *testing.T) {
	seal, _ := sealOf(t, tree, 50, 2)
	for i := range seal {
		if _, _, err := read(t, seal[:i], 50, tree); err == nil {
			t.Errorf("accepted a seal cut to %d bytes", i)
		}
		flipped := slices.Clone(seal)
		flipped[i] ^= 1
		if _, _, err := read(t, flipped, 50, tree); err == nil && i >= len(seal)-len(trailerOf(seal)) {
			t.Errorf("accepted a flipped bit in byte %d", i)
		}
	}
}

func TestVaultErrorsPassThrough(t *testing.T) {
	if _, err := ReadTrailer(1000, 50, func(int64, []byte) error { return io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

func TestFileChangesSize(t *testing.T) {
	subject := Subject{Listed: []dataset.File{{Size: 4}}, ChunkSize: 2, PieceChunks: 1}
	for _, text := range []string{"ab", "abc", "abcde"} {
		if Write(io.Discard, subject, func(dataset.File) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil }) == nil {
			t.Errorf("sealed %q as 4 bytes", text)
		}
	}
}

func TestPieceChunks(t *testing.T) {
	for _, c := range []struct {
		size               int64
		peers, chunk, want int
	}{
		{40e6, 500, 500, 4}, {1000, 1000, 500, 4}, {1000, 1000, 10000, 1},
		{2e9, 10, 10000, 96}, {3e9, 192, 10000, 48}, {40e9, 800, 10000, 64}, {1e15, 1, 1 << 20, 64},
	} {
		if got := PieceChunks(c.size, c.peers, c.chunk); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// FuzzTrailer zips and signs each index, to get past the checksum.
func FuzzTrailer(f *testing.F) {
	page := `"pages":"` + strings.Repeat("A", 43) + `="`
	f.Add([]byte(`{`+page+`}`), uint32(5000))
	f.Add([]byte(`{`+page+`,"links":{"b":"c"},"folders":["d/e"],"modes":[1,2,3,4]}`), uint32(5000))
	f.Fuzz(func(t *testing.T, text []byte, pieceSize uint32) {
		var x index
		if json.Unmarshal(text, &x) != nil {
			return
		}
		x.Objects = hashObjects(tree)
		fit, _, err := read(t, append(make([]byte, 5000), x.trailer(Format, int(pieceSize), Versions(tree))...), 50, tree)
		if err != nil {
			return
		}
		if _, err := dataset.Tree(fit.Files.Slice()); err != nil {
			t.Errorf("accepted %+v: %v", fit.Files, err)
		}
	})
}
