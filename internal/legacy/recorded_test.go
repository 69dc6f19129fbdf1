package legacy

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/facts"
	"mete/internal/state"
	"mete/internal/testsize"
)

// These tests convert the states that the real earlier releases left. cmd/mete records those, and syncs on from each.

const (
	recorded  = "../../cmd/mete/testdata"
	chunkSize = 1000
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// unpack returns a folder with an archive's files, and the outputs that have state there.
func unpack(t *testing.T, archive string) (dir string, outputs []string) {
	dir, err := disk.OS.Resolve(t.TempDir())
	check(t, err)
	packed, err := os.ReadFile(archive)
	check(t, err)
	plain, err := gzip.NewReader(bytes.NewReader(packed))
	check(t, err)
	for entries := tar.NewReader(plain); ; {
		entry, err := entries.Next()
		if err == io.EOF {
			return dir, outputs
		}
		check(t, err)
		path := filepath.Join(dir, entry.Name)
		switch entry.Typeflag {
		case tar.TypeDir:
			check(t, os.MkdirAll(path, 0o700))
			if name, hidden := strings.CutSuffix(filepath.Base(path), ".mete"); hidden && !strings.Contains(filepath.Dir(path), ".mete") {
				outputs = append(outputs, filepath.Join(filepath.Dir(path), name[1:]))
			}
		case tar.TypeLink:
			check(t, os.Link(filepath.Join(dir, entry.Linkname), path))
		case tar.TypeReg:
			data, err := io.ReadAll(entries)
			check(t, errors.Join(err, os.WriteFile(path, data, 0o600)))
		}
	}
}

func contents(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			files[path] = string(data)
		}
		return err
	}))
	return files
}

func scan(t testing.TB, folder state.Folder) (all []facts.Fact, retractions []facts.Retraction) {
	summary, err := facts.Scan(folder, func(some []facts.Fact) { all = append(all, some...) })
	check(t, err)
	return all, summary.Retractions
}

// chunkOf returns the true bytes of a chunk of the first and largest file in every archive.
func chunkOf(file string, n int64) []byte {
	return fmt.Appendf(nil, "%-*s", chunkSize, fmt.Sprint(file, n))
}

func TestEveryChunkThatAnEarlierReleaseSavedGetsATrueFact(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob(recorded + "/*/*.tgz")
	if len(archives) < 100 {
		t.Fatalf("there are only %d archives", len(archives))
	}
	for _, archive := range archives {
		t.Run(strings.TrimPrefix(archive, recorded+"/"), func(t *testing.T) {
			t.Parallel()
			dir, outputs := unpack(t, archive)
			before, sure, chunks := contents(t, dir), map[int64]bool{}, int64(0)
			for _, out := range outputs {
				check(t, Convert(out))
				all, retractions := scan(t, state.At(disk.OS, out))
				if len(retractions) > 0 {
					t.Errorf("an honest job has the retractions %+v", retractions)
				}
				for _, f := range all {
					if f.File.Name != "big" && f.File.Name != "large" {
						continue
					}
					var truth []byte
					for n := f.Off / chunkSize; n*chunkSize < f.End(); n++ {
						truth = append(truth, chunkOf(f.File.Name, n)...)
						sure[n] = sure[n] || !f.Why.Guessed && strings.Contains(out, "/out/p0")
					}
					if chunks = f.File.Size / chunkSize; !f.Names(truth) {
						t.Fatalf("%+v, for %+v, names other bytes than the vault's", f, *f.Why)
					}
				}
			}
			if chunks == 0 {
				t.Fatal("the large file has no facts")
			}
			for line := range strings.Lines(before[filepath.Join(dir, "p0.log")]) {
				var saved struct{ Ranges [][2]int64 }
				check(t, json.Unmarshal([]byte(line), &saved))
				for _, r := range saved.Ranges {
					for n := r[0]; n < min(r[1], chunks); n++ {
						if !sure[n] {
							t.Fatalf("chunk %d was saved, and has no fact", n)
						}
					}
				}
			}
			after := contents(t, dir)
			for path, data := range before {
				if after[path] != data {
					t.Errorf("%s was changed", path)
				}
			}
			for _, out := range outputs {
				check(t, Convert(out))
			}
			if !maps.Equal(after, contents(t, dir)) {
				t.Error("a second conversion wrote again")
			}
		})
	}
}

// distinct returns a log's facts and retractions, whatever their order, and however often each is there.
func distinct(t *testing.T, folder state.Folder) map[any]bool {
	type value struct {
		facts.Fact
		file dataset.File
		why  facts.Evidence
	}
	set := map[any]bool{}
	all, retractions := scan(t, folder)
	for _, f := range all {
		v := value{f, *f.File, *f.Why}
		v.File, v.Why = nil, nil
		set[v] = true
	}
	for _, r := range retractions {
		r.File = nil
		set[r] = true
	}
	return set
}

// The old records are only read, as the test above shows. So it is the disk of the new log that is stopped at each of its operations.
func TestAKillOrAPowerCutAtAnyStepOfAConversionLosesNothing(t *testing.T) {
	t.Parallel()
	t.Run("a failed job", func(t *testing.T) { stopAtEachStep(t, failedJob(t)) })
	for _, name := range []string{"a45b5564/get-archived", "a45b5564/get-second-half", "a45b5564/get-killed", "0790001/get-seal-second-half"} {
		t.Run(name, func(t *testing.T) {
			_, outputs := unpack(t, filepath.Join(recorded, name+".tgz"))
			stopAtEachStep(t, outputs[0])
		})
	}
}

func stopAtEachStep(t *testing.T, out string) {
	t.Parallel()
	from := state.At(disk.OS, out)
	newLog := func() (*memfs.FS, state.Folder) {
		mem := memfs.New()
		to := state.At(mem, "/out")
		check(t, errors.Join(to.Create(), to.SyncNames()))
		return mem, to
	}
	_, to := newLog()
	check(t, convert(from, to))
	want := distinct(t, to)
	for ops, stopped := 0, true; stopped; ops++ {
		for seed := range uint64(testsize.Pick(2, 8)) {
			mem, to := newLog()
			mem.CrashAfter(ops)
			err := convert(from, to)
			if stopped = mem.Stopped(); seed == 0 {
				mem.Kill()
			} else {
				mem.Crash(rand.New(rand.NewPCG(uint64(ops), seed)))
			}
			if err != nil { // otherwise the caller may have removed the old records
				check(t, convert(from, to))
				mem.Crash(rand.New(rand.NewPCG(seed, uint64(ops))))
			}
			if got := distinct(t, to); !maps.Equal(got, want) {
				t.Fatalf("stopped after %d operations with seed %d, the log has %d of %d records", ops, seed, len(got), len(want))
			}
		}
	}
}
