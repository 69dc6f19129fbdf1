package seal

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
)

func contents(f dataset.File) []byte {
	b := make([]byte, f.Size)
	rand.NewChaCha8(sha256.Sum256([]byte(f.Name))).Read(b)
	return b
}

func sealOf(t testing.TB, files []dataset.File, chunkSize, pieceChunks int) ([]byte, *dataset.Layout) {
	layout, err := dataset.NewLayout(files, chunkSize, pieceChunks)
	if err != nil {
		t.Fatal(err)
	}
	var b bytes.Buffer
	if err := Write(&b, layout, func(f dataset.File) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(contents(f))), nil }); err != nil {
		t.Fatal(err)
	}
	return b.Bytes(), layout
}

// read is ReadHeader from memory. It also returns the chunks that would be billed.
func read(t testing.TB, seal []byte, chunkSize int, files []dataset.File) (h *Header, billed []int, err error) {
	h, err = ReadHeader(int64(len(seal)), chunkSize, files, func(off int64, buf []byte) error {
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
	return h, billed, err
}

var tree = []dataset.File{{Name: "a", Size: 2501}, {Name: "b/empty"}, {Name: "c", Size: 700}}

func TestRoundTrip(t *testing.T) {
	for _, files := range [][]dataset.File{tree, {{Size: 1}}, {{Size: 0}}, nil} {
		for _, cut := range [][2]int{{3, 7}, {7, 3}, {32, 1}, {50, 2}, {100, 1}, {10000, 25}} {
			seal, layout := sealOf(t, files, cut[0], cut[1])
			h, billed, err := read(t, seal, cut[0], files)
			if err != nil || h.ChunkSize != cut[0] || h.PieceChunks != cut[1] || h.TableSize != int64(32*layout.Pieces()) {
				t.Fatalf("%v cut %v: header %+v, error %v", files, cut, h, err)
			}
			if int64(slices.Min(billed)*cut[0]) < h.TableSize {
				t.Errorf("cut %v: billed for part of the table", cut)
			}
			for p := range layout.Pieces() {
				at := layout.Piece(p)
				if sha256.Sum256(contents(files[at.File])[at.Offset:][:at.Size]) != [32]byte(seal[32*p:]) {
					t.Fatalf("cut %v: piece %d has the wrong hash", cut, p)
				}
			}
			var pages []dataset.Hash
			table, _ := dataset.NewLayout([]dataset.File{{Size: h.TableSize}}, cut[0], cut[1])
			for p := range table.Pieces() {
				pages = append(pages, sha256.Sum256(seal[table.Piece(p).Offset:][:table.Piece(p).Size]))
			}
			if !slices.Equal(pages, h.Pages) {
				t.Errorf("cut %v: the pages' hashes are wrong", cut)
			}
		}
	}
}

func TestHeaderIsCheap(t *testing.T) {
	files := []dataset.File{{Size: 16000 * 2500}}
	seal, _ := sealOf(t, files, 500, 5)
	if _, billed, err := read(t, seal, 500, files); err != nil || len(billed) != 14 {
		t.Errorf("billed %d chunks, error %v", len(billed), err)
	}
}

func TestSealForSomethingElse(t *testing.T) {
	seal, _ := sealOf(t, tree, 50, 2)
	if _, _, err := read(t, seal, 100, tree); err == nil || !strings.Contains(err.Error(), "--chunk-size 50") {
		t.Errorf("another chunk size: %v", err)
	}
	for _, last := range []dataset.File{{Name: "d", Size: 700}, {Name: "c", Size: 699}} {
		if _, _, err := read(t, seal, 50, append(tree[:2:2], last)); err == nil || !strings.Contains(err.Error(), "other files") {
			t.Errorf("with %+v: %v", last, err)
		}
	}
}

func TestDamageIsFound(t *testing.T) {
	seal, layout := sealOf(t, tree, 50, 2)
	for i := range seal {
		if _, _, err := read(t, seal[:i], 50, tree); err == nil {
			t.Errorf("accepted a seal cut to %d bytes", i)
		}
		flipped := slices.Clone(seal)
		flipped[i] ^= 1
		if _, _, err := read(t, flipped, 50, tree); err == nil && int64(i) >= shapeOf(layout).trailerStart {
			t.Errorf("accepted a flipped bit in byte %d", i)
		}
	}
}

func TestVaultErrorsPassThrough(t *testing.T) {
	if _, err := ReadHeader(1000, 50, tree, func(int64, []byte) error { return io.ErrClosedPipe }); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

func TestFileChangesSize(t *testing.T) {
	layout, _ := dataset.NewLayout([]dataset.File{{Size: 4}}, 2, 1)
	for _, text := range []string{"ab", "abc", "abcde"} {
		if Write(io.Discard, layout, func(dataset.File) (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(text)), nil }) == nil {
			t.Errorf("sealed %q as 4 bytes", text)
		}
	}
}

func TestPieceChunks(t *testing.T) {
	for _, c := range []struct {
		size               int64
		peers, chunk, want int
	}{
		{40e6, 500, 500, 5}, {1000, 1000, 500, 4}, {1000, 1000, 10000, 1},
		{2e9, 10, 10000, 26}, {40e9, 800, 10000, 61}, {1e15, 1, 1 << 20, 64},
	} {
		if got := PieceChunks(c.size, c.peers, c.chunk); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func FuzzReadHeader(f *testing.F) {
	for _, chunkSize := range []int{7, 50, 5000} {
		seal, _ := sealOf(f, tree, chunkSize, 20)
		f.Add(seal, chunkSize)
	}
	f.Fuzz(func(t *testing.T, seal []byte, chunkSize int) {
		if len(seal) >= footerSize { // mend the checksum where that is easy, to get past it
			seal = slices.Clone(seal)
			if _, billed, _ := read(t, seal, chunkSize, tree); len(billed) > 0 {
				sum := sha256.Sum256(seal[slices.Min(billed)*chunkSize : len(seal)-hashSize])
				copy(seal[len(seal)-hashSize:], sum[:])
			}
		}
		h, _, err := read(t, seal, chunkSize, tree)
		if err != nil {
			return
		}
		like, layout := sealOf(t, tree, h.ChunkSize, h.PieceChunks)
		if len(like) != len(seal) || h.TableSize != int64(32*layout.Pieces()) || int64(len(h.Pages)) != shapeOf(layout).pages {
			t.Errorf("accepted %d bytes as %+v, but such a seal has %d", len(seal), h, len(like))
		}
	})
}
