package state

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/disk"
)

func newOutput(t *testing.T) string {
	t.Parallel()
	out := filepath.Join(t.TempDir(), "out")
	if err := os.Mkdir(Dir(out), 0o700); err != nil {
		t.Fatal(err)
	}
	return out
}

func TestAFileOutlastsAnyOneBadBlock(t *testing.T) {
	out, file := newOutput(t), Gob[[]string](Period)
	for _, size := range []int{0, 10, disk.Block - 60, disk.Block, 3 * disk.Block} {
		want := []string{strings.Repeat("x", size)}
		if err := file.Write(out, want); err != nil {
			t.Fatal(err)
		}
		sound, _ := os.ReadFile(Period.In(Dir(out)))
		for at := 0; at < len(sound); at += disk.Block {
			damaged := bytes.Clone(sound)
			clear(damaged[at:min(at+disk.Block, len(sound))])
			os.WriteFile(Period.In(Dir(out)), damaged, 0o600)
			if got, err := file.Read(out); !slices.Equal(got, want) {
				t.Errorf("%d bytes are lost with the block at %d: %v", size, at, err)
			}
		}
	}
}

func TestAFileThatIsBeyondRepairCountsAsMissing(t *testing.T) {
	out, file := newOutput(t), Gob[int](Period)
	for what, spoil := range map[string]func() error{
		"removed":      func() error { return file.Remove(out) },
		"overwritten":  func() error { return os.WriteFile(Period.In(Dir(out)), []byte("rot"), 0o600) },
		"another type": func() error { return Bytes(Period).Write(out, []byte("seven")) },
	} {
		if err := cmp.Or(file.Write(out, 7), spoil()); err != nil {
			t.Fatal(err)
		}
		if got, err := file.Read(out); got != 0 || !disk.Missing(err) {
			t.Errorf("%s: read %d, %v", what, got, err)
		}
	}
}

func TestATrailerThatRelease991d55cKeptIsRead(t *testing.T) {
	out := newOutput(t)
	os.WriteFile(Trailer.In(Dir(out)), []byte("bare"), 0o600)
	if got, err := Bytes(Trailer).Read(out); string(got) != "bare" {
		t.Errorf("read %q, %v", got, err)
	}
}
