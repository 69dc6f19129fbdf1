package readback

import (
	"bytes"
	"path/filepath"
	"testing"
)

func TestTheSpoolKeepsRecordsInBoundedMemory(t *testing.T) {
	t.Parallel()
	record := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 500+n%1000) }
	for folder, spills := range map[string]bool{t.TempDir(): true, filepath.Join(t.TempDir(), "missing"): false} {
		s := &spool{folder: folder}
		defer s.close()
		places := make([]place, 4000)
		for n := range places {
			places[n] = s.put(record(n))
		}
		for n, at := range places {
			if got, ok := s.get(at, nil); !ok || !bytes.Equal(got, record(n)) {
				t.Fatalf("record %d is wrong", n)
			}
		}
		if !spills {
			continue
		}
		held := 0
		for _, p := range s.pages {
			held += len(p.bytes)
		}
		if held > (spoolPages+2)*spoolPage {
			t.Errorf("%d bytes are in memory", held)
		}
		at := places[len(places)*3/4]
		_, err := s.file.WriteAt([]byte("rot"), int64(at>>sizeBits))
		if _, ok := s.get(at, nil); ok || err != nil {
			t.Errorf("a rotten record was returned (%v)", err)
		}
	}
}
