package state

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
)

var testFramer = NewFramer(dataset.Hash{1})

func payloads(t *testing.T, f Framer, data []byte, maxPayload int) (all [][]byte, end int64) {
	end, err := f.Scan(bytes.NewReader(data), maxPayload, func(p []byte) { all = append(all, bytes.Clone(p)) })
	if err != nil {
		t.Fatal(err)
	}
	return all, end
}

// A peer chooses what is in some records, and knows the job.
func TestRecordCannotSmuggleAnEntry(t *testing.T) {
	t.Parallel()
	forged := testFramer.Append(nil, []byte("s"), make([]byte, 36))
	frame := testFramer.Append(nil, []byte{'r'}, bytes.Repeat(forged, 2))
	for from := range frame {
		for end := from; end <= len(frame); end++ {
			torn := bytes.Clone(frame)
			clear(torn[from:end])
			if all, _ := payloads(t, testFramer, torn, 1000); len(all) > 0 && all[0][0] != 'r' {
				t.Fatalf("losing bytes %d to %d exposed %q", from, end, all)
			}
		}
	}
}

func TestFramesAreBoundToTheirJobAndSize(t *testing.T) {
	t.Parallel()
	data := testFramer.Append(nil, []byte("r"), make([]byte, 100_000))
	data = testFramer.Append(data, []byte("small"), nil)
	if all, _ := payloads(t, NewFramer(dataset.Hash{2}), data, 1<<20); all != nil {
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
	f.Add(testFramer.Append(nil, []byte("n"), make([]byte, 8)), []byte("record"))
	f.Fuzz(func(t *testing.T, garbage, body []byte) {
		data := testFramer.Append(bytes.Clone(garbage), []byte{'r'}, body)
		all, end := payloads(t, testFramer, data, len(data))
		if end != int64(len(data)) || !bytes.Equal(all[len(all)-1][1:], body) {
			t.Fatalf("the last frame was lost: %q", all)
		}
		for _, payload := range all {
			if !bytes.Contains(data, testFramer.Append(nil, payload, nil)[1:]) {
				t.Fatalf("%q is not in the input", payload)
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
		s, err := FolderOf(disk.OS, filepath.Join(t.TempDir(), "out"))
		if err == nil {
			err = cmp.Or(s.Create(), s.WriteMemo(Job, Memo{Body: []byte("body")}))
		}
		if err != nil {
			t.Fatal(err)
		}
		s.FS = restlessDisk{disk.OS, then}
		if m, err := s.ReadMemo(Job); m == nil || string(m.Body) != "body" {
			t.Errorf("%s: read %v (%v)", what, m, err)
		}
	}
}
