package seal

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"mete/internal/dataset"
)

func TestASealGivesThePublishersTimes(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, uploaded := t.TempDir(), time.Unix(1700000000, 0).UnixNano()
	must(os.Mkdir(filepath.Join(dir, "d"), 0o755))
	listed := []dataset.File{{Name: "d/a", Size: 1, Version: "1", ModTime: uploaded}, {Name: "d/b", Size: 1, Version: "1", ModTime: uploaded}}
	for _, f := range listed {
		must(os.WriteFile(filepath.Join(dir, f.Name), contents(f), 0o644))
	}
	own := map[string]time.Time{"d": time.Unix(1600000000, 5), "d/a": time.Unix(1500000000, 999999999), "d/b": time.Unix(-100, 7)}
	for name, at := range own {
		must(os.Chtimes(filepath.Join(dir, name), at, at))
	}
	folder, err := Scan(dir, ScanOptions{})
	must(err)
	notes, served, err := folder.Notes(listed, listed, func(tree []dataset.File, _ []string) ([]dataset.File, error) { return tree, nil })
	must(err)
	sealed := write(t, Subject{Listed: served, Notes: notes, Folder: folder, ChunkSize: 100, PieceChunks: 1})

	listed[0].ModTime += int64(time.Hour) // a mirror has its own times
	beside, _, err := read(t, sealed, 100, listed)
	must(err)
	alone, err := ParseLast(sealed)
	must(err)
	if beside.Files.Len() != len(own) || len(alone.files) != len(own) {
		t.Fatalf("it has %+v, and %+v", beside.Files, alone.files)
	}
	for i, f := range beside.Files.All() {
		if want := own[f.Name]; f.ModTime != time.Unix(want.Unix(), 0).UnixNano() || alone.files[i].ModTime != want.UnixNano() {
			t.Errorf("%q has the time %d by the trailer and %d by the listing, not %d", f.Name, f.ModTime, alone.files[i].ModTime, want.UnixNano())
		}
	}
}
