package vault

import (
	"bytes"
	"slices"
	"testing"
)

func TestChange(t *testing.T) {
	const size = 1000 * stretch
	read := func(data Data, from int64) (string, []byte) {
		o, err := data.Open(GeneratedName)
		if err != nil {
			t.Fatal(err)
		}
		b := make([]byte, size-from)
		o.ReadAt(b, from)
		return o.Version, b
	}
	oldTag, old := read(Generate(size, 1), 0)
	newTag, changed := read(Change(Generate(size, 1), 10), 0)
	differ := 0
	for i := range old {
		if old[i] != changed[i] {
			differ++
		}
	}
	if oldTag == newTag || differ < size*7/100 || differ > size*13/100 {
		t.Errorf("versions %s and %s differ in %d bytes of %d; want a tenth", oldTag, newTag, differ, size)
	}
	if _, tail := read(Change(Generate(size, 1), 10), 12345); !bytes.Equal(tail, changed[12345:]) {
		t.Error("the bytes depend on where a read begins")
	}
}

func TestInsert(t *testing.T) {
	const size, every, fresh = 999_999, 1000, 100
	old, changed := make([]byte, size), make([]byte, size)
	for data, into := range map[*Data][]byte{new(Generate(size, 1)): old, new(Insert(Generate(size, 1), 10)): changed} {
		o, _ := (*data).Open(GeneratedName)
		o.ReadAt(into[:1234], 0)
		o.ReadAt(into[1234:], 1234)
	}
	var kept []byte
	for part := range slices.Chunk(changed, every) {
		kept = append(kept, part[fresh:]...)
	}
	if !bytes.HasPrefix(old, kept) || bytes.Contains(old, changed[:fresh]) {
		t.Error("the old bytes are not all there, in order, between new ones")
	}
}
