package seal

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// listingOf reads a seal as a peer that is given it does.
func listingOf(t testing.TB, seal []byte) (*Trailer, []byte) {
	trailer, err := Parse(trailerOf(seal))
	must(t, err)
	listing, _ := trailer.ReadListing(int64(len(seal)), 50, func(off int64, buf []byte) error { copy(buf, seal[off:]); return nil })
	return trailer, listing
}

func sealOffline(t *testing.T, root string, o ScanOptions) []byte {
	folder, err := Scan(root, o)
	must(t, err)
	s := Subject{Folder: folder, Offline: true, ChunkSize: 50, PieceChunks: 2}
	s.Notes, s.Listed, err = folder.OfflineNotes()
	must(t, err)
	var b bytes.Buffer
	must(t, Write(&b, s, func(f dataset.File) (io.ReadCloser, error) { return folder.Open(t.Context(), f.Name) }))
	return b.Bytes()
}

func TestASealHoldsTheWholeListing(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	at := func(name string) string { return filepath.Join(root, name) }
	written := time.Unix(1700000000, 123)
	must(t, errors.Join(os.Mkdir(at("private"), 0o700), os.Mkdir(at("empty"), 0o700), os.Chmod(at("empty"), 0o750),
		os.WriteFile(at("private/.key"), []byte("secret"), 0o600), os.Chtimes(at("private/.key"), written, written),
		os.WriteFile(at("run"), make([]byte, 250), 0o700), os.Symlink("run", at("go")), os.Symlink("/no/such/python3", at("python"))))
	seal := sealOffline(t, root, ScanOptions{})
	trailer, listing := listingOf(t, seal)
	if !trailer.IsListing(listing) {
		t.Fatal("the seal disowns its listing")
	}
	var got []string
	for e, err := range decodeListing(bytes.NewReader(listing)) {
		must(t, err)
		got = append(got, fmt.Sprintf("%s %v %d %s", e.Name, e.Mode, e.Size, e.Link.String()))
		if e.Modified == 0 || e.Name == "private/.key" && e.Modified != written.UnixNano() {
			t.Errorf("%s has the mtime %d", e.Name, e.Modified)
		}
	}
	want := []string{"empty drwxr-x--- 0 ", "go L--------- 0 run", "private drwx------ 0 ", "private/.key -rw------- 6 ",
		"python L--------- 0 /no/such/python3", "run -rwx------ 250 "}
	if !slices.Equal(got, want) {
		t.Errorf("the listing has\n%s", strings.Join(got, "\n"))
	}
	release, err := trailer.Release(listing, 50)
	if must(t, err); release.Files.Len() != len(want) || !release.Vouches(seal[:release.Table.Size], 50) {
		t.Errorf("the release is %+v", release)
	}

	if _, _, err := read(t, seal, 50, release.Files.Slice()); !errors.Is(err, errOffline) {
		t.Errorf("no listing can show that it is not stale, but: %v", err)
	}
}

func TestAFileKeepsItsVersionWhileItKeepsItsBytes(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "data")
	version := func(text string) string {
		must(t, os.WriteFile(file, []byte(text), 0o644))
		trailer, listing := listingOf(t, sealOffline(t, file, ScanOptions{}))
		release, err := trailer.Release(listing, 50)
		must(t, err)
		return release.Files.At(0).Version
	}
	if a, b, c := version("one"), version("two"), version("one"); a == b || a != c {
		t.Errorf("the versions are %s, %s and %s", a, b, c)
	}
}

// testdata/991d55c.seal is that release's seal of tree, with the notes below.
func TestASealOfAnEarlierReleaseFitsAndIsReused(t *testing.T) {
	t.Parallel()
	old, err := os.ReadFile("testdata/991d55c.seal")
	must(t, err)
	private := dataset.File{Name: "b", Mode: fs.ModeDir | 0o700} // which vaults did not list then
	fit, _, err := read(t, old, 50, slices.Insert(slices.Clone(tree), 1, private))
	if must(t, err); fit.Files.Len() != 5 || fit.Files.At(0).Mode != 0o755 || fit.Files.At(1) != private || fit.Files.At(4).Link.String() != "a" {
		t.Errorf("the files are %+v", fit.Files)
	}
	s := Subject{Listed: tree, ChunkSize: 50, PieceChunks: 2, Notes: Notes{Links: map[string]string{"l": "a"}, Modes: []fs.FileMode{0o755, 0o644, 0o600, 0}}}
	s.Last, err = ParseLast(old)
	must(t, err)
	var reused bytes.Buffer
	must(t, Write(&reused, s, func(f dataset.File) (io.ReadCloser, error) { return nil, fmt.Errorf("%s was read again", f.Name) }))
	again, _, err := read(t, reused.Bytes(), 50, tree)
	if must(t, err); fit.BLAKE3 || again.BLAKE3 || !slices.Equal(again.Pages, fit.Pages) {
		t.Error("reuse made another table")
	}
	s.Last.Unchanged = func(was, is Entry) bool { return false }
	if renewed, _, err := read(t, write(t, s), 50, tree); err != nil || !renewed.BLAKE3 {
		t.Errorf("a seal that reused nothing kept the old format (%v)", err)
	}
}

func manyEntries(n int) func(func(Entry) bool) {
	return func(yield func(Entry) bool) {
		for i := range n {
			name := fmt.Sprintf("shard-%04d/sample-%07d.json", i/1000, i)
			f := dataset.File{Name: name, Object: "/ref/" + name, Mode: 0o644, Size: int64(i * 7919 % 100000), Version: contentVersion([]byte(name))}
			if !yield(Entry{f, 17e17 + int64(i)*1e6 + int64(i*i%999983)}) {
				return
			}
		}
	}
}

func TestAListingIsCompact(t *testing.T) {
	t.Parallel()
	const n = 20000
	b, _ := encodeListing(manyEntries(n))
	if got, err := entriesIn(b); err != nil || !slices.Equal(got, slices.Collect(manyEntries(n))) || len(b) > 24*n {
		t.Errorf("%d entries came back, from %d bytes: %v", len(got), len(b), err)
	}
}

func TestAListingZippedInBlocksIsOneStream(t *testing.T) {
	t.Parallel()
	_, plain := encodeListing(manyEntries(20000))
	plain = bytes.Repeat(plain, 3<<20/len(plain)+1)
	for _, size := range []int{0, 1, 1<<20 - 1, 1 << 20, 1<<20 + 1, 3 << 20} {
		zipped := bytes.NewReader(deflate(plain[:size], flate.DefaultCompression))
		if got, err := io.ReadAll(flate.NewReader(zipped)); err != nil || !bytes.Equal(got, plain[:size]) || zipped.Len() > 0 {
			t.Errorf("%d bytes came back as %d, with %d left over: %v", size, len(got), zipped.Len(), err)
		}
	}
}

func BenchmarkAMillionEntries(b *testing.B) {
	listing, _ := encodeListing(manyEntries(1e6))
	for b.Loop() {
		for _, err := range decodeListing(bytes.NewReader(listing)) {
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(len(listing))/1e6, "bytes/entry")
}

// FuzzListing compresses each input and gives it its hash, to get past those checks.
func FuzzListing(f *testing.F) {
	for _, files := range [][]dataset.File{tree, {{Size: 5, Object: "/one"}}, {{Name: "d", Mode: fs.ModeDir | 0o700}, {Name: "d/l", Mode: fs.ModeSymlink, Link: dataset.LinkTo("/etc")}, {Name: "e", Size: 1, Object: "/e?1", Dated: true}}} {
		_, listing := listingOf(f, write(f, Subject{Listed: files, ChunkSize: 50, PieceChunks: 100}))
		plain, _ := io.ReadAll(flate.NewReader(bytes.NewReader(listing)))
		f.Add(plain)
	}
	f.Fuzz(func(t *testing.T, plain []byte) {
		var listing bytes.Buffer
		w, _ := flate.NewWriter(&listing, flate.NoCompression)
		w.Write(plain)
		w.Close()
		entries, err := entriesIn(listing.Bytes())
		if err != nil {
			return
		}
		// An object with a zero byte, or that long, is none that a vault could give.
		if !slices.ContainsFunc(entries, func(e Entry) bool { return strings.Contains(e.Object, nameMark) || len(e.Object) >= maxText }) {
			listing, _ := encodeListing(slices.Values(entries))
			if again, err := entriesIn(listing); err != nil || !slices.Equal(again, entries) {
				t.Fatalf("%+v came back as %+v: %v", entries, again, err)
			}
		}
		sum := sha256.Sum256(listing.Bytes())
		trailer := Trailer{footer{PieceSize: 5000}, index{Pages: sum[:], Listing: section{5000, int64(listing.Len()), sum[:]}}}
		release, err := trailer.Release(listing.Bytes(), 50)
		if err != nil {
			return
		}
		for file := range release.Files.Values() {
			single := release.Files.Len() == 1 && file.Name == "" && file.Mode.IsRegular()
			if !single && !dataset.ValidName(file.Name) || !file.Mode.IsDir() && dataset.HasBelow(release.Files, file.Name) {
				t.Fatalf("accepted %+v", release.Files)
			}
		}
	})
}

func entriesIn(listing []byte) (entries []Entry, err error) {
	files, err := collectListing(listing, nil)
	for f := range files.Values() {
		e := Entry{f, f.ModTime}
		e.ModTime = 0
		entries = append(entries, e)
	}
	return entries, err
}

func TestASealFitsTheSameFolderByItsPathAndThroughAVault(t *testing.T) {
	t.Parallel()
	listed := func(sum uint64) []dataset.File {
		files := slices.Clone(tree)
		for n := range files {
			if files[n].Version = `"aaaaaaaaaaaaaaaaaaaaaaaa"`; sum != 0 {
				files[n].Version = dataset.WithSum(files[n].Version, sum<<16)
			}
		}
		return files
	}
	for made := range uint64(2) {
		seal := write(t, Subject{Listed: listed(made), ChunkSize: 50, PieceChunks: 2})
		for now := range uint64(3) {
			if _, _, err := read(t, seal, 50, listed(now)); (err == nil) != (made == 0 || now <= made) {
				t.Errorf("made with the sum %d, and listed with %d: %v", made, now, err)
			}
		}
	}
}
