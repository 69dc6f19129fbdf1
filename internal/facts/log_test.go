package facts

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/state"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newLog(t testing.TB) *Log {
	folder, err := state.FolderOf(nil, filepath.Join(t.TempDir(), "out"))
	check(t, err)
	check(t, folder.Create())
	l, err := Open(folder)
	check(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

func scanAll(t testing.TB, l *Log) (all []Fact, s Summary) {
	s, err := Scan(l.Folder(), func(some []Fact) { all = append(all, some...) })
	check(t, err)
	return all, s
}

func manyFacts(n int) (all []Fact) {
	why := &Evidence{Kind: Voted, At: 3, Job: 1 << 63, Seal: 7, Origin: Origin{"vault", 1e9, 7, "/mirror/"}, Reader: Reader{"p0", 5}, Liars: 0.3, Risk: 1e-9, Guarded: true, Final: true}
	for i := range n {
		name := fmt.Sprint("folder/", i)
		file := Key(dataset.File{Name: name, Object: "/data/" + name, Size: 100, Version: fmt.Sprint(i * i), ModTime: int64(-i), Written: 4, Timed: true,
			Checksum: dataset.NewChecksum("md5", fmt.Sprintf("%032x", i))})
		for _, off := range []int64{50, 0} {
			all = append(all, Fact{file, off, 50, job.Hasher{Kind: job.ChunkTree, ChunkSize: 10}, dataset.Hash{0: byte(i), 31: 1}, why})
		}
	}
	return all
}

func TestALogGivesBackWhatItWasGiven(t *testing.T) {
	l, want := newLog(t), manyFacts(5000)
	retractions := []Retraction{{Why: Refuted, At: 8, Job: 2}, {Why: Misread, At: 4, Seal: 3, File: want[0].File, Off: 10, Len: 20}}
	check(t, l.Add(want...))
	l.Retract(retractions[0])
	l.Retract(retractions[1])
	check(t, l.Sync())
	got, summary := scanAll(t, l)
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(summary, Summary{Retractions: retractions, Clock: 9}) {
		t.Errorf("it has %d facts of %d, and %+v", len(got), len(want), summary)
	}
}

func TestNoDamageToOneFileOfTheLogLosesARecord(t *testing.T) {
	for _, name := range logNames {
		for what, damage := range map[string]func([]byte) []byte{
			"emptied":   func([]byte) []byte { return nil },
			"cut short": func(b []byte) []byte { return b[:len(b)/2] },
			"bad block": func(b []byte) []byte { clear(b[:4096]); return b },
		} {
			l, want := newLog(t), manyFacts(300)
			l.Retract(Retraction{Why: Refuted, Job: 2})
			check(t, l.Add(want...))
			check(t, l.Sync())
			data, err := os.ReadFile(l.Folder().Path(name))
			check(t, err)
			check(t, os.WriteFile(l.Folder().Path(name), damage(data), 0o600))
			got, summary := scanAll(t, l)
			lost := slices.ContainsFunc(want, func(f Fact) bool {
				return !slices.ContainsFunc(got, func(g Fact) bool { return *g.File == *f.File && g.Off == f.Off })
			})
			if lost || len(summary.Retractions) == 0 {
				t.Errorf("%s %s: a fact is lost: %t; retractions: %v", name, what, lost, summary.Retractions)
			}
		}
	}
}

func FuzzRecords(f *testing.F) {
	b := newBatch(manyFacts(1)[0].Why, job.Hasher{Kind: job.SHA256})
	for _, fact := range manyFacts(3) {
		b.add(fact)
	}
	f.Add(b.bytes[1:])
	f.Fuzz(func(t *testing.T, record []byte) {
		decodeRetraction(record)
		for _, fact := range decodeFacts(nil, record) {
			if fact.Off < 0 || fact.Len <= 0 || fact.End() > fact.File.Size {
				t.Fatalf("%+v lies outside its file", fact)
			}
		}
	})
}
