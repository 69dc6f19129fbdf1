package seal

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/flate"
	"github.com/zeebo/xxh3"

	"mete/internal/dataset"
	"mete/internal/recipe"
	"mete/internal/runs"
)

const historyChunk = 1000

// A night is a release, with its seal as a peer and as the next publisher see it.
type night struct {
	files   map[string][]byte
	seal    []byte
	trailer *Trailer
	listing []byte
	last    *Last
}

func noise(n int, seed byte) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func firstNight(t testing.TB, tracked bool) night {
	files := map[string][]byte{"big": noise(100_000, 0), "still": noise(50_000, 1)}
	for n := range 300 {
		files[fmt.Sprint("small", n)] = fmt.Append(nil, n)
	}
	return sealNight(t, files, nil, tracked)
}

// next inserts a few bytes in the large file, and adds a small one.
func (n night) next(t testing.TB) night {
	files := maps.Clone(n.files)
	files["big"] = slices.Insert(slices.Clone(files["big"]), len(files)*997%90_000, 1, 2, 3)
	files[fmt.Sprint("new", len(files))] = []byte("new")
	return sealNight(t, files, n.last, true)
}

func sealNight(t testing.TB, files map[string][]byte, last *Last, tracked bool) (n night) {
	s := Subject{ChunkSize: historyChunk, PieceChunks: 4, Last: last}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		s.Listed = append(s.Listed, dataset.File{Name: name, Size: int64(len(files[name])), Version: fmt.Sprint(xxh3.Hash(files[name])), Written: 7})
	}
	if tracked {
		s.Tracking = &Tracking{Peers: 1}
	}
	if last != nil {
		s.Tracking.Before = last.Before
	}
	var b bytes.Buffer
	err := Write(&b, s, func(f dataset.File) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files[f.Name])), nil })
	if n = (night{files: files, seal: b.Bytes()}); err == nil {
		n.last, err = ParseLast(n.seal)
	}
	if err != nil {
		t.Fatal(err)
	}
	tail, _ := ReadTrailer(int64(b.Len()), historyChunk, readerOf(n.seal))
	n.trailer, _ = Parse(tail)
	n.listing, _ = n.trailer.ReadListing(int64(b.Len()), historyChunk, readerOf(n.seal))
	return n
}

func (n night) pages() (pages []dataset.Hash) {
	for page := range slices.Chunk(n.last.pages, hashSize) {
		pages = append(pages, dataset.Hash(page))
	}
	return pages
}

func (n night) changes(count int) ([]byte, error) {
	return n.trailer.History().Read(count, int64(len(n.seal)), readerOf(n.seal))
}

func TestAHistoryLeadsFromEachEarlierSealThatItKeeps(t *testing.T) {
	t.Parallel()
	nights := []night{firstNight(t, true)}
	for range maxChanges + 1 {
		nights = append(nights, nights[len(nights)-1].next(t))
	}
	now := nights[len(nights)-1]
	h := now.trailer.History()
	if n := h.Since(nights[0].pages(), 0); n != 0 {
		t.Errorf("the first seal is too old to be known, but is said to be %d changes back", n)
	}
	for _, back := range []int{1, 2, maxChanges} {
		then := nights[len(nights)-1-back]
		n := h.Since(append(then.pages(), dataset.Hash{1}), then.trailer.Edition()) // as with a marker
		b, _ := now.changes(n)
		if n != back || !h.Holds(n, b) {
			t.Fatalf("a seal %d changes back is taken for %d, or the changes are damaged", back, n)
		}
		if !bytes.Equal(h.Table(n, b, then.last.table, int64(len(now.last.table))), now.last.table) {
			t.Errorf("%d back: the patched table is wrong", back)
		}
		big, copied := now.files["big"], 0
		for _, r := range h.Runs(n, b)[runs.File{Name: "big", Size: int64(len(big))}] {
			if copied += int(r.Size); !bytes.Equal(big[r.To:][:r.Size], then.files["big"][r.From:][:r.Size]) {
				t.Fatalf("%d back: the run %+v is wrong", back, r)
			}
		}
		if copied < len(big)-3*back*historyChunk || copied == 0 {
			t.Errorf("%d back: the runs give %d of %d bytes", back, copied, len(big))
		}
	}

	listing := nights[len(nights)-4].listing
	for _, n := range []night{nights[len(nights)-3], now} { // so a patched listing is patched again
		listing, _ = n.trailer.NextListing(listing, int64(len(n.seal)), historyChunk, n.changes)
		got, err := n.trailer.Release(listing, historyChunk)
		if want, _ := n.trailer.Release(n.listing, historyChunk); err != nil || !slices.Equal(got.Files.Slice(), want.Files.Slice()) {
			t.Fatalf("the patched listing differs (%v)", err)
		}
	}
}

func TestSealingTheSameReleaseAgainChangesNothing(t *testing.T) {
	t.Parallel()
	n := firstNight(t, true).next(t)
	if again := sealNight(t, n.files, n.last, true); !bytes.Equal(again.seal, n.seal) {
		t.Error("the seals differ")
	}
}

func TestASealThatTakesHashesFromTheLastIsTheSameAsOneThatReadsEveryFile(t *testing.T) {
	t.Parallel()
	first := firstNight(t, true)
	reused := first.next(t)
	first.last.Unchanged = func(Entry, Entry) bool { return false }
	if !bytes.Equal(reused.seal, first.next(t).seal) {
		t.Error("the seals differ")
	}
}

func TestAFileKeepsItsFingerprintsWhileItIsNotRead(t *testing.T) {
	t.Parallel()
	for _, tracked := range []bool{true, false} { // a seal of an earlier release is like one that is not tracked
		n := firstNight(t, tracked).next(t)
		files := maps.Clone(n.files)
		files["still"] = files["still"][1:]
		n = sealNight(t, files, n.last, true)
		b, _ := n.changes(1)
		if got := n.trailer.History().Runs(1, b)[runs.File{Name: "still", Size: 49_999}]; len(got) > 0 != tracked {
			t.Errorf("after a first seal that was tracked (%t), the file has the runs %v", tracked, got)
		}
	}
}

// withChange returns the trailer with another newest change, and that change's bytes.
func (n night) withChange(plain [streams][]byte) (*Trailer, []byte) {
	t, c := *n.trailer, n.trailer.index.History.Changes[0]
	var b []byte
	for i, stream := range plain {
		zipped := deflate(stream, flate.BestSpeed)
		b, c.Sizes[i] = append(b, zipped...), uint32(len(zipped))
	}
	c.XXH3, c.SHA256 = uint32(xxh3.Hash(b)), hashChange(b)
	t.index.History = History{Changes: []Change{c}, Head: b}
	return &t, b
}

func TestAPatchThatGivesAnotherListingIsNotBelieved(t *testing.T) {
	t.Parallel()
	then := firstNight(t, true)
	now := then.next(t)
	other := now.next(t)
	trailer, b := now.withChange([streams][]byte{recipe.Diff(inflate(then.listing, maxTextBytes), inflate(other.listing, maxTextBytes))})
	if got, _ := trailer.NextListing(then.listing, int64(len(now.seal)), historyChunk, func(int) ([]byte, error) { return b, nil }); got != nil {
		t.Error("the patch was believed")
	}
	files := maps.Clone(now.files)
	files["small1"] = []byte("other") // so the times of writing are the same
	if now.trailer.IsListing(sealNight(t, files, nil, true).listing) {
		t.Error("another listing was believed")
	}
	zipped, writes := now.trailer.splitListing(now.listing)
	if now.trailer.IsListing(slices.Concat(zipped, []byte("junk"), writes)) {
		t.Error("a listing with junk after it was believed")
	}
}

func FuzzHistory(f *testing.F) {
	then := firstNight(f, true)
	now := then.next(f)
	h := now.trailer.History()
	b, _ := now.changes(1)
	f.Add(h.stream(b, 0, namesStream, 1e6), h.stream(b, 0, entriesStream, 1e6), h.stream(b, 0, runsStream, 1e6), []byte{3, 4})
	f.Fuzz(func(t *testing.T, names, entries, encodedRuns, zeros []byte) {
		trailer, b := now.withChange([streams][]byte{names, entries, encodedRuns})
		got, _ := trailer.NextListing(then.listing, int64(len(now.seal)), historyChunk, func(int) ([]byte, error) { return b, nil })
		if got != nil && !bytes.Equal(inflate(got, maxTextBytes), inflate(now.listing, maxTextBytes)) {
			t.Fatal("a wrong listing was believed")
		}
		h := trailer.History()
		h.Runs(1, b)
		if table := h.Table(1, b, then.last.table, int64(len(now.last.table))); len(table) > 2*len(now.last.table) {
			t.Fatalf("the table has %d bytes", len(table))
		}
		for at := range Zeros(zeros).Offsets(320) {
			if at < 0 || at >= 320 || at%hashSize != 0 {
				t.Fatalf("an entry of zeros is said to lie at %d", at)
			}
		}
	})
}
