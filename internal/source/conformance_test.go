package source

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
)

// A store is a running vault of some kind, which a test can fill.
type store struct {
	url     string // ends in "/"
	put     func(name string, data []byte)
	remove  func(name string)
	mkdir   func(name string)
	digests bool // it publishes each file's SHA-256
}

// TestConformance holds every kind of source to the same behaviour.
func TestConformance(t *testing.T) {
	stores := map[string]func(*testing.T) store{"vault": startVault, "nginx": startNginx, "s3": startS3}
	checks := map[string]func(*testing.T, store){
		"single file": conformSingleFile, "empty file": conformEmptyFile, "tree": conformTree,
		"many files": conformManyFiles, "seal": conformSeal, "change": conformChange,
		"missing": conformMissing, "concurrent reads": conformConcurrent,
		"hidden files": conformHidden, "empty folders": conformEmptyFolders, "pages": conformPages, "signs": conformSigns,
		"unpinned reads": conformUnpinned, "documents": conformDocument,
	}
	for kind, start := range stores {
		for name, check := range checks {
			t.Run(kind+"/"+name, func(t *testing.T) { check(t, start(t)) })
		}
	}
}

func conformSingleFile(t *testing.T, st store) {
	data := bytes.Repeat([]byte("compressible "), 1000) // and nginx has gzip on
	st.put("a.txt", data)
	src := mustNew(t, st.url+"a.txt")
	files := mustList(t, src)
	if len(files) != 1 {
		t.Fatalf("listed %+v", files)
	}
	checkFile(t, st, src, files[0], "", data)
	size := int64(len(data))
	for _, r := range [][2]int64{{0, 1}, {1, 4999}, {5000, size - 5000}, {size - 1, 1}} {
		if got := mustRead(t, src, files[0], r[0], r[1]); !bytes.Equal(got, data[r[0]:r[0]+r[1]]) {
			t.Errorf("%d bytes from %d are wrong", r[1], r[0])
		}
	}
}

func conformEmptyFile(t *testing.T, st store) {
	st.put("empty", nil)
	src := mustNew(t, st.url+"empty")
	checkFile(t, st, src, mustList(t, src)[0], "", nil)
}

func conformTree(t *testing.T, st store) {
	want := map[string][]byte{"empty": nil}
	for i, name := range []string{
		"plain", "a/b/c/deep", "a.b", "a/b-c", "with space/and another", "100%", "%41", "a#b", "what?", "a+b", "a;b&c=d",
		"naïve/日本語", "line\nbreak", `quo"te`, `back\slash`, "co:lon", "plain.seal", "<xml>",
	} {
		want[name] = randomBytes(100 + i)
	}
	for name, data := range want {
		st.put("tree/"+name, data)
	}
	st.put("treehouse", []byte("beside the tree"))
	src := mustNew(t, st.url+"tree/")
	files := mustList(t, src)
	if len(files) != len(want) {
		t.Fatalf("listed %d files, want %d: %+v", len(files), len(want), files)
	}
	for i, name := range slices.Sorted(maps.Keys(want)) {
		checkFile(t, st, src, files[i], name, want[name])
	}
}

func conformHidden(t *testing.T, st store) {
	st.put("tree/a", []byte("a"))
	st.put("tree/only/.zarray", []byte("{}"))
	src := mustNew(t, st.url+"tree/")
	files, missing, err := Unlisted(t.Context(), src, mustList(t, src), []string{"a", "only/.zarray", "only", "gone", "../tree/a"})
	slices.Sort(missing)
	if must(t, err); len(files) != 2 || !slices.Equal(missing, []string{"../tree/a", "gone", "only"}) {
		t.Fatalf("found %+v, and not %q", files, missing)
	}
	checkFile(t, st, src, files[1], "only/.zarray", []byte("{}"))
}

func conformEmptyFolders(t *testing.T, st store) {
	for _, name := range []string{"tree", "tree/full", "tree/spool", "tree/spool/in"} {
		st.mkdir(name)
	}
	st.put("tree/full/a", []byte("a"))
	files := mustList(t, mustNew(t, st.url+"tree/"))
	if len(files) != 2 || files[0].Name != "full/a" || files[1] != (dataset.File{Name: "spool/in", Mode: fs.ModeDir}) {
		t.Errorf("listed %+v", files)
	}
}

func conformManyFiles(t *testing.T, st store) {
	const count = 1010 // more than a page of S3's listing
	for i := range count {
		st.put(fmt.Sprintf("%d/%d", i%3, i), []byte{byte(i)})
	}
	if files := mustList(t, mustNew(t, st.url)); len(files) != count {
		t.Errorf("listed %d files, want %d", len(files), count)
	}
}

func conformSeal(t *testing.T, st store) {
	st.put("file", []byte("data"))
	st.put("tree/file", []byte("data"))
	for path, sealPath := range map[string]string{"file": "file.seal", "tree/": "tree/.mete.seal"} {
		src := mustNew(t, st.url+path)
		if _, found, err := src.Seal(t.Context()); found || err != nil {
			t.Fatalf("%s before sealing: found %v, error %v", path, found, err)
		}
		st.put(sealPath, []byte("table|trailer"))
		f, found, err := src.Seal(t.Context())
		if !found || err != nil || !f.Seal || f.Size != 13 || f.Checksum.Known() {
			t.Fatalf("%s: seal %+v, found %v, error %v", path, f, found, err)
		}
		f.Size = 5 // as a peer does once it knows the table's length
		if got := mustRead(t, src, f, 0, 5); string(got) != "table" {
			t.Errorf("%s: the seal reads %q", path, got)
		}
		if files := mustList(t, src); len(files) != 1 {
			t.Errorf("%s lists %+v", path, files)
		}
	}
}

func conformChange(t *testing.T, st store) {
	st.put("file", []byte("monday"))
	src := mustNew(t, st.url+"file")
	old := mustList(t, src)[0]
	st.put("file", []byte("friday"))
	if _, err := src.Open(t.Context(), old, 1, 3); !errors.Is(err, ErrChanged) {
		t.Errorf("reading a replaced version: %v", err)
	}
	fresh := mustList(t, src)[0]
	checkFile(t, st, src, fresh, "", []byte("friday"))
	st.remove("file")
	if _, err := src.Open(t.Context(), fresh, 1, 3); !errors.Is(err, ErrChanged) {
		t.Errorf("reading a removed file: %v", err)
	}
}

func conformUnpinned(t *testing.T, st store) {
	src, f := mustNew(t, st.url+"tree/"), dataset.File{Name: "a/b", Size: 6}
	for _, day := range []string{"monday", "friday"} {
		st.put("tree/a/b", []byte(day))
		if got := mustRead(t, src, f, 0, 3); string(got) != day[:3] {
			t.Errorf("%s reads %q", day, got)
		}
	}
	st.put("tree/a/b", []byte("saturday"))
	if _, err := src.Open(t.Context(), f, 0, 3); !errors.Is(err, ErrChanged) {
		t.Errorf("reading a file of another size: %v", err)
	}
	st.remove("tree/a/b")
	if _, err := src.Open(t.Context(), f, 0, 3); !errors.Is(err, ErrChanged) {
		t.Errorf("reading a removed file: %v", err)
	}
}

func conformDocument(t *testing.T, st store) {
	d, err := NewDocument(t.Context(), st.url+"SUMS", st.url+"tree/", Options{})
	must(t, err)
	if _, err := d.Fetch(t.Context(), 6); !errors.Is(err, ErrNotFound) {
		t.Errorf("before it is there: %v", err)
	}
	for _, day := range []string{"monday", "friday"} {
		st.put("SUMS", []byte(day))
		if got, err := d.Fetch(t.Context(), 6); err != nil || string(got) != day {
			t.Errorf("%s reads %q: %v", day, got, err)
		}
	}
	st.put("SUMS", []byte("saturday"))
	if _, err := d.Fetch(t.Context(), 6); !errors.Is(err, ErrUnsupported) {
		t.Errorf("over the limit: %v", err)
	}
}

func conformMissing(t *testing.T, st store) {
	for _, path := range []string{"nothing", "nothing/"} {
		_, err := mustNew(t, st.url+path).List(t.Context())
		if !errors.Is(err, ErrNotFound) || !strings.Contains(err.Error(), path) || strings.Contains(err.Error(), secret) {
			t.Errorf("listing %s: %v", path, err)
		}
	}
}

func conformConcurrent(t *testing.T, st store) {
	const piece = 7000
	data := randomBytes(40*piece + 123)
	st.put("file", data)
	src := mustNew(t, st.url+"file")
	f := mustList(t, src)[0]
	r, books := countingReader(src)
	r.Bytes = new(atomic.Int64)
	got := make([]byte, len(data))
	var group errgroup.Group
	for off := 0; off < len(data); off += piece {
		group.Go(func() error { return r.Read(t.Context(), f, int64(off), got[off:min(off+piece, len(got))], nil) })
	}
	if err := group.Wait(); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("wrong bytes, or error %v", err)
	}
	if got, want := books.Load(), dataset.CountChunks([]dataset.File{f}, chunk); got != want || r.Bytes.Load() != f.Size {
		t.Errorf("charged %d chunks and %d bytes, want %d and %d", got, r.Bytes.Load(), want, f.Size)
	}
}

func checkFile(t *testing.T, st store, src Source, f dataset.File, name string, data []byte) {
	t.Helper()
	want := dataset.File{Name: name, Size: int64(len(data)), Object: f.Object, Version: f.Version, Mode: f.Mode.Perm()}
	if st.digests {
		want.Checksum = dataset.Checksum{Algorithm: dataset.SHA256, Sum: fmt.Sprintf("%x", sha256.Sum256(data))}
	} else if strings.HasPrefix(st.url, "s3:") && f.Checksum.Known() {
		want.Checksum = dataset.Checksum{Algorithm: dataset.VaultMD5, Sum: fmt.Sprintf("%x", md5.Sum(data)), Presumed: f.Checksum.Presumed}
	}
	if f != want || f.Version == "" || !strings.HasSuffix(f.Object, name) {
		t.Fatalf("listed %+v, want %+v", f, want)
	}
	if !bytes.Equal(mustRead(t, src, f, 0, f.Size), data) {
		t.Errorf("%q has the wrong bytes", name)
	}
}

func mustNew(t *testing.T, url string) Source {
	t.Helper()
	src, err := New(t.Context(), url, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return src
}

func mustList(t *testing.T, src Source) []dataset.File {
	t.Helper()
	listing, err := src.List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return dataset.WithoutFolderModes(listing.Files)
}

func mustRead(t *testing.T, src Source, f dataset.File, off, n int64) []byte {
	t.Helper()
	body, err := src.Open(t.Context(), f, off, n)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	b, err := io.ReadAll(body)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}
