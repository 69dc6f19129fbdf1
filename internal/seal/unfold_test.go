package seal

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
)

// readRelease does what a peer does with a seal that it is given.
func readRelease(seal []byte) (*Fit, error) {
	const chunk = 1000
	readAt := func(off int64, buf []byte) error { copy(buf, seal[off:]); return nil }
	b, _ := ReadTrailer(int64(len(seal)), chunk, readAt)
	trailer, err := Parse(b)
	if err != nil {
		return nil, err
	}
	listing, _ := trailer.ReadListing(int64(len(seal)), chunk, readAt)
	return trailer.Release(listing, chunk)
}

func emptyFiles(count int, suffix string) (files []dataset.File) {
	for n := range count {
		files = append(files, dataset.File{Name: fmt.Sprintf("%07d%s", n, suffix)})
	}
	return files
}

func longVersions() []dataset.File {
	files, version := emptyFiles(12_000, ""), strings.Repeat("v", 16_000)
	for n := range files {
		files[n].Version = version
	}
	return files
}

func TestASmallSealCannotUnfoldToMuchMemory(t *testing.T) {
	t.Parallel()
	links := map[string]string{}
	for n := range 100_000 {
		links[fmt.Sprintf("folds/%d/train/images/%06d.png", n%10, n)] = fmt.Sprintf("../../../../images/%06d.png", n)
	}
	for name, c := range map[string]struct {
		notes Notes
		files []dataset.File
		fits  bool
	}{
		"a few empty files": {files: emptyFiles(1000, ""), fits: true},
		"many links":        {notes: Notes{Links: links}, fits: true},
		"empty names":       {notes: Notes{Hidden: make([]string, 2e6)}},
		"times":             {notes: Notes{Times: make([]int64, 5e6)}},
		"deep names":        {files: emptyFiles(2000, strings.Repeat("/a", 1000))},
		"long versions":     {files: longVersions()},
	} {
		listing, _ := encodeListing(func(yield func(Entry) bool) {
			for _, f := range c.files {
				yield(Entry{File: f})
			}
		})
		sum := sha256.Sum256(listing)
		x := index{Listing: section{0, int64(len(listing)), sum[:]}, Notes: c.notes}
		seal := slices.Concat(listing, x.trailer(Format, 1000, dataset.Hash{}))
		if _, err := readRelease(seal); (err == nil) != c.fits {
			t.Errorf("%s: a seal of %d bytes gave %v", name, len(seal), err)
		}
	}
}

func TestASealOfATreeWithNoBytesIsPaddedToItsWeight(t *testing.T) {
	t.Parallel()
	var seal bytes.Buffer
	files := longVersions()
	if err := Write(&seal, Subject{Listed: files, ChunkSize: 1000, PieceChunks: 1}, nil); err != nil {
		t.Fatal(err)
	}
	if fit, err := readRelease(seal.Bytes()); err != nil || fit.Files.Len() != len(files) {
		t.Fatal(err)
	}
}
