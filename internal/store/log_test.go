package store

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
)

var testFramer = newFramer(dataset.Hash{1})

func payloads(t *testing.T, f framer, data []byte, maxPayload int) (all [][]byte, end int64) {
	end, err := f.scan(bytes.NewReader(data), maxPayload, func(p []byte) { all = append(all, bytes.Clone(p)) })
	if err != nil {
		t.Fatal(err)
	}
	return all, end
}

// A peer chooses what is in some records, and knows the job.
func TestRecordCannotSmuggleAnEntry(t *testing.T) {
	t.Parallel()
	forged := testFramer.appendPiece(nil, 0, &pieceState{held: true, settled: true})
	frame := testFramer.append(nil, []byte{entryRecord}, bytes.Repeat(forged, 2))
	for from := range frame {
		for end := from; end <= len(frame); end++ {
			torn := bytes.Clone(frame)
			clear(torn[from:end])
			if all, _ := payloads(t, testFramer, torn, 1000); len(all) > 0 && all[0][0] != entryRecord {
				t.Fatalf("losing bytes %d to %d exposed %q", from, end, all)
			}
		}
	}
}

func TestFramesAreBoundToTheirJobAndSize(t *testing.T) {
	t.Parallel()
	data := testFramer.append(nil, []byte("r"), make([]byte, 100_000))
	data = testFramer.append(data, []byte("small"), nil)
	if all, _ := payloads(t, newFramer(dataset.Hash{2}), data, 1<<20); all != nil {
		t.Errorf("another job read %d frames", len(all))
	}
	if all, _ := payloads(t, testFramer, data, 10); len(all) != 1 || string(all[0]) != "small" {
		t.Errorf("got %d frames, want the small one", len(all))
	}
}

// FuzzScan checks that garbage hides no frame, and that whatever is accepted
// encodes back to bytes that were there.
func FuzzScan(f *testing.F) {
	f.Add([]byte{delimiter, escape}, []byte{delimiter, escape, escape ^ flip})
	f.Add(testFramer.appendReads(nil, 7), []byte("record"))
	f.Fuzz(func(t *testing.T, garbage, body []byte) {
		data := testFramer.append(bytes.Clone(garbage), []byte{entryRecord}, body)
		all, end := payloads(t, testFramer, data, len(data))
		if end != int64(len(data)) || !bytes.Equal(all[len(all)-1][1:], body) {
			t.Fatalf("the last frame was lost: %q", all)
		}
		for _, payload := range all {
			if !bytes.Contains(data, testFramer.append(nil, payload, nil)[1:]) {
				t.Fatalf("%q is not in the input", payload)
			}
		}
	})
}

// FuzzEntries gets past the checksum, to what replays the journal and the parts.
func FuzzEntries(f *testing.F) {
	layout, err := dataset.NewLayout([]dataset.File{{Size: 100}}, 8, 2)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(append([]byte("s\x00\x00\x00\x06"), make([]byte, 32)...), []byte("d\x00\x00\x00\x06"))
	f.Add([]byte("\x00\x00\x00\x06\x00\x00\x00\x00ab"), []byte("\x00\x00\x00\x06\x00\x00\x00\x02cde"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		h, ps := history{pieces: map[int]Piece{}}, parts{live: map[int]*part{}}
		for _, entry := range [][]byte{first, second} {
			if len(entry) > 0 {
				h.apply(entry[0], entry[1:], layout.Pieces())
				ps.apply(entry, layout)
			}
		}
		for piece, p := range ps.live {
			if piece >= layout.Pieces() || len(p.data) > layout.Piece(piece).Size {
				t.Fatalf("a part of %d bytes for piece %d", len(p.data), piece)
			}
		}
		for i, p := range h.pieces {
			frame := testFramer.appendPiece(nil, i, &pieceState{root: p.Root, held: true, settled: p.Settled})
			all, _ := payloads(t, testFramer, frame, 100)
			if i >= layout.Pieces() || !reflect.DeepEqual(all[0], first) && !reflect.DeepEqual(all[0], second) {
				t.Fatalf("recovered %v", p)
			}
		}
	})
}

// A restlessDisk lets something happen just after a file has been opened.
type restlessDisk struct {
	disk.FS
	then func(name string)
}

func (d restlessDisk) OpenFile(name string, flag int) (disk.File, error) {
	defer d.then(name)
	return d.FS.OpenFile(name, flag)
}

// Verify reads the record with no lock, while the next sync may be putting it by.
func TestARecordIsReadWholeThoughItsNameGoesToAnother(t *testing.T) {
	t.Parallel()
	for what, then := range map[string]func(string){
		"moved":    func(name string) { os.Rename(name, name+".old") },
		"replaced": func(name string) { os.Rename(name, name+".old"); os.WriteFile(name, nil, 0o600) },
	} {
		h, err := newHome(disk.OS, filepath.Join(t.TempDir(), "out"))
		if err == nil {
			err = cmp.Or(h.create(), h.writeMemo(jobName, memo{body: []byte("body")}))
		}
		if err != nil {
			t.Fatal(err)
		}
		h.fs = restlessDisk{disk.OS, then}
		if m, err := h.readMemo(jobName); m == nil || string(m.body) != "body" {
			t.Errorf("%s: read %v (%v)", what, m, err)
		}
	}
}
