package spool

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/scratch"
)

type record struct {
	name, note string
	number     int64
	a, b       bool
}

func (r *record) fields(c *Coder) {
	c.Text(&r.name, &r.note)
	c.Int(&r.number)
	c.Flags(&r.a, &r.b)
}

// records do not compress, so a few thousand reach the file.
func records(n int) (all []record) {
	random := rand.NewChaCha8([32]byte{})
	for i := range n {
		name := make([]byte, i%200)
		random.Read(name)
		all = append(all, record{string(name), "\x00", int64(random.Uint64()), i%2 == 0, i%3 == 0})
	}
	return all
}

func filled(t *testing.T, want []record) *List[record] {
	t.Helper()
	l := New((*record).fields)
	for _, r := range want {
		l.Add(r)
	}
	for range 2 {
		var got []record
		if err := l.Each(func(r record) error { got = append(got, r); return nil }); err != nil || l.Len() != len(want) || !slices.Equal(got, want) {
			t.Fatalf("%d of %d records came back, or others: %v", len(got), len(want), err)
		}
	}
	return l
}

func TestAListOfAnyLengthComesBackAndStaysOutOfMemory(t *testing.T) {
	t.Parallel()
	for _, n := range []int{0, 1, 1000, 30000} {
		if l := filled(t, records(n)); l.inMemory > memoryBytes+2*blockBytes {
			t.Errorf("%d records keep %d bytes in memory", n, l.inMemory)
		}
	}
}

func TestAListStaysInMemoryIfThereIsNoTemporaryFolder(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if l := filled(t, records(10000)); l.file != nil {
		t.Error("it has a file")
	}
}

func TestAListMovesToAnotherFolderIfTheTemporaryOneFails(t *testing.T) {
	defer scratch.Offer(t.TempDir())()
	want := records(10000)
	failing := filled(t, want)
	failing.file, _ = os.Open(os.DevNull) // which takes no more
	defer failing.file.Close()
	for _, r := range want {
		failing.Add(r)
	}
	var got []record
	if err := failing.Each(func(r record) error { got = append(got, r); return nil }); err != nil || !slices.Equal(got, slices.Concat(want, want)) {
		t.Errorf("%d records came back: %v", len(got), err)
	}
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	if most := max(failing.inMemory, filled(t, want).inMemory); most > memoryBytes+2*blockBytes {
		t.Errorf("%d bytes are in memory", most)
	}
}

func TestAListThatFitsNowhereIsAnErrorAndStopsGrowing(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	l := New((*record).fields)
	l.inMemory = mostBytes - blockBytes
	for _, r := range records(10000) {
		l.Add(r)
	}
	if err := l.Each(func(record) error { return nil }); len(l.blocks) > 0 || err == nil || !strings.Contains(err.Error(), "set TMPDIR") {
		t.Errorf("it has %d blocks, and gives %v", len(l.blocks), err)
	}
}

func TestALostFileIsAnErrorAndNoShorterList(t *testing.T) {
	t.Parallel()
	l := filled(t, records(10000))
	if err := l.file.Truncate(100); err != nil {
		t.Fatal(err)
	}
	if l.Each(func(record) error { return nil }) == nil {
		t.Error("no error")
	}
}

func TestAStreamComesBackWholeOrFails(t *testing.T) {
	t.Parallel()
	for _, n := range []int{0, 3, 2000} {
		want, stream := records(n), new(bytes.Buffer)
		if err := Write(stream, (*record).fields, slices.Values(want)); err != nil {
			t.Fatal(err)
		}
		for _, size := range []int{0, stream.Len() / 2, stream.Len()} {
			var got []record
			err := Read(bytes.NewReader(stream.Bytes()[:size]), (*record).fields, func(r record) error { got = append(got, r); return nil })
			if whole := size == stream.Len(); (err == nil) != whole || whole && !slices.Equal(got, want) {
				t.Errorf("%d of %d bytes gave %d of %d records: %v", size, stream.Len(), len(got), n, err)
			}
		}
	}
}
