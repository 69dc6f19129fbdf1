package audit

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// Each script plays a peer that called chunks 0 to 3 saved, and is restarted alone.
// Their bytes stay in its folder, so it is judged by what it says.
func TestAPeerThatIsAloneMustNameAllThatItSaved(t *testing.T) {
	const prologue = `
saved() { echo '{"event":"saved","ranges":[['$1,$2']]}'; }
reports() { for n in 1 2 3 4 5 6 7 8; do echo '{"event":"progress"}'; done; }
asked() { until [ -e "$0/asked" ]; do sleep 0.01; done; rm "$0/asked"; }
`
	const short = 300 * time.Millisecond
	for name, c := range map[string]struct {
		script  string
		silence time.Duration
		kept    bool
	}{
		"prompt":                 {`saved 0 4; reports; exec sleep 600`, 0, true},
		"slow":                   {`saved 0 1; reports; asked; saved 1 2; reports; asked; saved 2 4; exec sleep 600`, 0, true},
		"has lost one":           {`saved 0 3; reports; exec sleep 600`, short, false},
		"names others instead":   {`saved 1 8; reports; exec sleep 600`, short, false},
		"repeats itself":         {`while reports; do saved 0 3; sleep 0.01; done`, short, false},
		"reports only progress":  {`while reports; do sleep 0.01; done`, short, false},
		"says nothing":           {`exec sleep 600`, short, false},
		"exits before it speaks": {`exit 1`, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			record, folder, data := NewRecord(), t.TempDir(), NewDataset(1, 8, 10)
			if err := os.WriteFile(filepath.Join(folder, "staged"), data.Bytes, 0o644); err != nil {
				t.Fatal(err)
			}
			w := &Watcher{Name: "a", Command: []string{"sh", "-c", prologue + c.script, folder}, Folder: folder, Data: data,
				Log: os.DevNull, Note: record.Add, silence: c.silence}
			w.Unsaid = func() int {
				defer os.WriteFile(filepath.Join(folder, "asked"), nil, 0o644)
				return record.Unsaid("a")
			}
			w.note(Entry{Kind: Launched})
			w.note(Entry{Kind: Saved, Ranges: Ranges{{0, 4}}})
			if err := w.LaunchAlone(); err != nil {
				t.Fatal(err)
			}
			if w.overtime < c.silence {
				t.Errorf("it was waited for %v, but only %v would be taken off the deadline", c.silence, w.overtime)
			}
			broken := Check(terms, record.Entries()).Violations
			if lost := slices.ContainsFunc(broken, func(v Violation) bool { return v.Promise == SavedIsKept }); lost == c.kept {
				t.Errorf("found %v", broken)
			}
		})
	}
}
