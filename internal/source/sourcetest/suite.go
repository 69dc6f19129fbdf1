// Package sourcetest has the suite that every backend must pass, and the helpers that their tests share.
package sourcetest

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
)

// A Store is a running vault of some kind, which a test can fill.
type Store struct {
	URL     string // ends in "/"
	Options source.Options
	Put     func(name string, data []byte)
	Remove  func(name string)
	Mkdir   func(name string)                  // nil if it cannot hold an empty folder
	Digests bool                               // it publishes each file's SHA-256
	Sum     func(data []byte) dataset.Checksum // if not nil, the other sum that it publishes of each file
	Dated   bool                               // its versions may be Dated
	// Bare says that it lists only names. Each file is then a page, so the suite needs far fewer.
	Bare bool
	// NoBackslash says that no name can have one: the store makes it a slash when the file is put.
	NoBackslash bool
	// ChecksSignatures says that it refuses a request whose range was changed on the way.
	ChecksSignatures bool
}

// Suite holds every backend to the same behaviour. start returns an empty vault.
func Suite(t *testing.T, start func(*testing.T) Store) {
	checks := map[string]func(*testing.T, Store){
		"single file": conformSingleFile, "empty file": conformEmptyFile, "tree": conformTree,
		"many files": conformManyFiles, "seal": conformSeal, "change": conformChange,
		"missing": conformMissing, "concurrent reads": conformConcurrent,
		"hidden files": conformHidden, "empty folders": conformEmptyFolders, "pages": conformPages, "signs": conformSigns,
		"unpinned reads": conformUnpinned, "documents": conformDocument, "selections": conformSelection,
		"short answers": conformShortAnswers, "ignored ranges": conformIgnoredRanges, "announced limits": conformAnnouncedLimit,
		"kept connections": conformKeptConnections, "refused files": conformRefusedFile, "unchanged documents": conformUnchanged,
	}
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, start(t))
		})
	}
}

func conformSingleFile(t *testing.T, st Store) {
	data := bytes.Repeat([]byte("compressible "), 1000) // and nginx has gzip on
	st.Put("a.txt", data)
	src := MustNew(t, st.URL+"a.txt", st.Options)
	files := MustList(t, src)
	if len(files) != 1 {
		t.Fatalf("listed %+v", files)
	}
	checkFile(t, st, src, files[0], "", data)
	size := int64(len(data))
	for _, r := range [][2]int64{{0, 1}, {1, 4999}, {5000, size - 5000}, {size - 1, 1}} {
		if got := MustRead(t, src, files[0], r[0], r[1]); !bytes.Equal(got, data[r[0]:r[0]+r[1]]) {
			t.Errorf("%d bytes from %d are wrong", r[1], r[0])
		}
	}
}

func conformEmptyFile(t *testing.T, st Store) {
	st.Put("empty", nil)
	src := MustNew(t, st.URL+"empty", st.Options)
	checkFile(t, st, src, MustList(t, src)[0], "", nil)
}

func conformTree(t *testing.T, st Store) {
	want := map[string][]byte{"empty": nil}
	for i, name := range []string{
		"plain", "a/b/c/deep", "a.b", "a/b-c", "with space/and another", "100%", "%41", "a#b", "what?", "a+b", "a;b&c=d",
		"naïve/日本語", "line\nbreak", `quo"te`, `back\slash`, "co:lon", "plain.seal", "<xml>",
	} {
		if !st.NoBackslash || !strings.Contains(name, `\`) {
			want[name] = RandomBytes(100 + i)
		}
	}
	for name, data := range want {
		st.Put("tree/"+name, data)
	}
	st.Put("treehouse", []byte("beside the tree"))
	src := MustNew(t, st.URL+"tree/", st.Options)
	files := MustList(t, src)
	if len(files) != len(want) {
		t.Fatalf("listed %d files, want %d: %+v", len(files), len(want), files)
	}
	for i, name := range slices.Sorted(maps.Keys(want)) {
		checkFile(t, st, src, files[i], name, want[name])
	}
}

func conformHidden(t *testing.T, st Store) {
	st.Put("tree/a", []byte("a"))
	st.Put("tree/only/.zarray", []byte("{}"))
	src := MustNew(t, st.URL+"tree/", st.Options)
	files, missing, err := source.Unlisted(t.Context(), src, MustList(t, src), []string{"a", "only/.zarray", "only", "gone", "../tree/a"})
	slices.Sort(missing)
	if Must(t, err); len(files) != 2 || !slices.Equal(missing, []string{"../tree/a", "gone", "only"}) {
		t.Fatalf("found %+v, and not %q", files, missing)
	}
	checkFile(t, st, src, files[1], "only/.zarray", []byte("{}"))
}

func conformEmptyFolders(t *testing.T, st Store) {
	if st.Mkdir == nil {
		return
	}
	for _, name := range []string{"tree", "tree/full", "tree/spool", "tree/spool/in"} {
		st.Mkdir(name)
	}
	st.Put("tree/full/a", []byte("a"))
	files := MustList(t, MustNew(t, st.URL+"tree/", st.Options))
	if len(files) != 2 || files[0].Name != "full/a" || !files[1].EqualButTime(dataset.File{Name: "spool/in", Mode: fs.ModeDir}) {
		t.Errorf("listed %+v", files)
	}
}

func conformManyFiles(t *testing.T, st Store) {
	const count = 1010 // more than a page of S3's listing
	for i := range count {
		st.Put(fmt.Sprintf("%d/%d", i%3, i), []byte{byte(i)})
	}
	if files := MustList(t, MustNew(t, st.URL, st.Options)); len(files) != count {
		t.Errorf("listed %d files, want %d", len(files), count)
	}
}

func conformSeal(t *testing.T, st Store) {
	st.Put("file", []byte("data"))
	st.Put("tree/file", []byte("data"))
	for path, sealPath := range map[string]string{"file": "file.seal", "tree/": "tree/.mete.seal"} {
		src := MustNew(t, st.URL+path, st.Options)
		if _, found, err := src.Seal(t.Context()); found || err != nil {
			t.Fatalf("%s before sealing: found %v, error %v", path, found, err)
		}
		st.Put(sealPath, []byte("table|trailer"))
		f, found, err := src.Seal(t.Context())
		if !found || err != nil || !f.Seal || f.Size != 13 || f.Checksum.Known() {
			t.Fatalf("%s: seal %+v, found %v, error %v", path, f, found, err)
		}
		f.Size = 5 // as a peer does once it knows the table's length
		if got := MustRead(t, src, f, 0, 5); string(got) != "table" {
			t.Errorf("%s: the seal reads %q", path, got)
		}
		if files := MustList(t, src); len(files) != 1 {
			t.Errorf("%s lists %+v", path, files)
		}
	}
}

func conformChange(t *testing.T, st Store) {
	st.Put("file", []byte("monday"))
	src := MustNew(t, st.URL+"file", st.Options)
	old := MustList(t, src)[0]
	st.Put("file", []byte("friday"))
	if _, err := src.Open(t.Context(), old, 1, 3); !errors.Is(err, source.ErrChanged) {
		t.Errorf("reading a replaced version: %v", err)
	}
	fresh := MustList(t, src)[0]
	checkFile(t, st, src, fresh, "", []byte("friday"))
	st.Remove("file")
	if _, err := src.Open(t.Context(), fresh, 1, 3); !errors.Is(err, source.ErrChanged) {
		t.Errorf("reading a removed file: %v", err)
	}
}

func conformUnpinned(t *testing.T, st Store) {
	src, f := MustNew(t, st.URL+"tree/", st.Options), dataset.File{Name: "a/b", Size: 6}
	for _, day := range []string{"monday", "friday"} {
		st.Put("tree/a/b", []byte(day))
		if got := MustRead(t, src, f, 0, 3); string(got) != day[:3] {
			t.Errorf("%s reads %q", day, got)
		}
	}
	for _, other := range []string{"saturday", "sa", ""} {
		st.Put("tree/a/b", []byte(other))
		if _, err := src.Open(t.Context(), f, 0, 3); !errors.Is(err, source.ErrChanged) {
			t.Errorf("reading a file of %d bytes: %v", len(other), err)
		}
	}
	st.Remove("tree/a/b")
	if _, err := src.Open(t.Context(), f, 0, 3); !errors.Is(err, source.ErrChanged) {
		t.Errorf("reading a removed file: %v", err)
	}
}

func conformDocument(t *testing.T, st Store) {
	d, err := source.NewDocument(t.Context(), st.URL+"SUMS", st.URL+"tree/", st.Options)
	Must(t, err)
	if _, err := Fetch(t.Context(), d, 6); !errors.Is(err, source.ErrNotFound) {
		t.Errorf("before it is there: %v", err)
	}
	for _, day := range []string{"monday", "friday"} {
		st.Put("SUMS", []byte(day))
		if got, err := Fetch(t.Context(), d, 6); err != nil || string(got) != day {
			t.Errorf("%s reads %q: %v", day, got, err)
		}
	}
	st.Put("SUMS", []byte("saturday"))
	if _, err := Fetch(t.Context(), d, 6); !errors.Is(err, source.ErrUnsupported) {
		t.Errorf("over the limit: %v", err)
	}
}

// conformUnchanged rewrites a file at once with as many bytes, which may leave it its ETag.
func conformUnchanged(t *testing.T, st Store) {
	st.Options.Traffic = &backend.Traffic{ChunkSize: Chunk}
	src := MustNew(t, st.URL+"tree/", st.Options)
	d := source.DocumentIn(src, "day", time.Hour)
	for _, day := range []string{"monday", "friday", "sunday"} {
		st.Put("tree/day", []byte(day))
		text, err := d.Fetch(backend.Fresh(t.Context()), 6)
		Must(t, err)
		if got, _ := io.ReadAll(text); string(got) != day {
			t.Errorf("%s reads %q", day, got)
		}
	}
	first, err := src.Open(t.Context(), dataset.File{Name: "day"}, 0, backend.WholeFile)
	Must(t, err)
	first.Close()
	paid := st.Options.Traffic.Chunks.Load()
	again, err := src.Open(backend.Unless(t.Context(), first.Edition), dataset.File{Name: "day"}, 0, backend.WholeFile)
	if err == nil {
		again.Close()
	}
	if !errors.Is(err, backend.ErrUnchanged) || st.Options.Traffic.Chunks.Load() != paid {
		t.Errorf("the edition %+v is read again: %v", first.Edition, err)
	}
}

func conformMissing(t *testing.T, st Store) {
	for _, path := range []string{"nothing", "nothing/"} {
		_, err := MustNew(t, st.URL+path, st.Options).List(t.Context())
		if !errors.Is(err, source.ErrNotFound) || !strings.Contains(err.Error(), path) || strings.Contains(err.Error(), Secret) {
			t.Errorf("listing %s: %v", path, err)
		}
	}
}

func conformConcurrent(t *testing.T, st Store) {
	const piece = 7000
	data := RandomBytes(40*piece + 123)
	st.Put("file", data)
	src := MustNew(t, st.URL+"file", st.Options)
	f := MustList(t, src)[0]
	r, books := CountingReader(src)
	r.Bytes = new(atomic.Int64)
	got := make([]byte, len(data))
	var group errgroup.Group
	for off := 0; off < len(data); off += piece {
		group.Go(func() error { return r.Read(t.Context(), f, int64(off), got[off:min(off+piece, len(got))], nil) })
	}
	if err := group.Wait(); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("wrong bytes, or error %v", err)
	}
	if got, want := books.Load(), dataset.CountChunks([]dataset.File{f}, Chunk); got != want || r.Bytes.Load() != f.Size {
		t.Errorf("charged %d chunks and %d bytes, want %d and %d", got, r.Bytes.Load(), want, f.Size)
	}
}

func checkFile(t *testing.T, st Store, src source.Source, f dataset.File, name string, data []byte) {
	t.Helper()
	want := dataset.File{Name: name, Size: int64(len(data)), Object: f.Object, Version: f.Version, Mode: f.Mode.Perm(), Dated: f.Dated && st.Dated}
	if st.Digests {
		want.Checksum = dataset.NewChecksum(dataset.SHA256, fmt.Sprintf("%x", sha256.Sum256(data)))
	} else if st.Sum != nil {
		want.Checksum = st.Sum(data)
	} else if f.Checksum.Known() {
		want.Checksum = dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data))).WithPresumed(f.Checksum.Presumed())
	}
	if !f.EqualButTime(want) || f.Version == "" || !strings.HasSuffix(f.Object, name) {
		t.Fatalf("listed %+v, want %+v", f, want)
	}
	if !bytes.Equal(MustRead(t, src, f, 0, f.Size), data) {
		t.Errorf("%q has the wrong bytes", name)
	}
}
