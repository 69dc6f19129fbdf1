package cli

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/rest"
	"mete/internal/tripwire"
)

func TestALaterSealReadsOnlyTheFilesThatWereWrittenTo(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	write := func(name string, b byte) {
		name = filepath.Join(dir, name)
		if err := os.WriteFile(name, bytes.Repeat([]byte{b}, 50_000), 0o644); err != nil {
			t.Fatal(err)
		}
		os.Chtimes(name, time.Time{}, time.Unix(1e9, 0))
	}
	write("kept", 1)
	write("edited", 2)
	f, _ := os.Open(filepath.Join(dir, "kept"))
	defer f.Close()
	if !tripwire.TimesWillShow(int(f.Fd())) {
		t.Skip("change times prove nothing on this file system")
	}
	time.Sleep(200 * time.Millisecond) // a file that has only just changed does not go in the memo
	last := filepath.Join(t.TempDir(), "last.seal")
	seal := func(out string) (sealed []byte, read int64) {
		s := sealer{cut: sealFlags{chunkSize: 1000, peers: 3}, from: dir, out: out, reuse: last, log: slog.New(slog.DiscardHandler)}
		if err := s.write(t.Context(), new(bytes.Buffer)); err != nil {
			t.Fatal(err)
		}
		sealed, _ = os.ReadFile(out)
		return sealed, s.read.Load()
	}
	seal(last)
	write("edited", 3)
	spared, read := seal(last + ".next")
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	if afresh, _ := seal(last + ".afresh"); read != 50_000 || !bytes.Equal(spared, afresh) {
		t.Errorf("it read %d bytes, or the seal differs from one that was made with no memo", read)
	}
}

func TestASealKeepsAHashOnlyIfSomethingThatFollowsTheBytesIsEqual(t *testing.T) {
	for name, c := range map[string]struct {
		version string
		was, is int64
		keeps   bool
	}{
		"an ETag":                         {`"7c1e"`, 1, 2, true},
		"no ETag, and the same mtime":     {rest.AnyETag, 1, 1, true},
		"no ETag, and another mtime":      {rest.AnyETag, 1, 2, false},
		"no ETag, and no mtime to go by ": {rest.AnyETag, 0, 0, false},
	} {
		f := dataset.File{Name: "a", Size: 5, Version: c.version, Dated: c.version == rest.AnyETag}
		if s := (sealer{trustMtime: true}); s.unchanged(seal.Entry{File: f, Modified: c.was}, seal.Entry{File: f, Modified: c.is}) != c.keeps {
			t.Errorf("with %s, the file keeps its hashes: %t", name, !c.keeps)
		}
	}
}
