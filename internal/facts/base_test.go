package facts

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"testing"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/disk/memfs"
	"mete/internal/job"
	"mete/internal/state"
)

// Each night changes a twentieth of the files. Its compaction is first cut short by a power cut, at each of its steps in turn.
func TestALargeLogIsRewrittenSeldomAndNoCrashLosesAFact(t *testing.T) {
	const files, changed, nights = 2000, 100, 12
	mem, versions := memfs.New(), make([]int, files)
	check(t, state.At(mem, "/out").Create())
	check(t, state.At(mem, "/out").SyncParents())
	hashOf := func(file int) dataset.Hash { return dataset.Hash{1, byte(file), byte(versions[file])} }
	bases := map[uint64]bool{}
	for night := range nights {
		spec := job.Spec{Peers: 1, ChunkSize: 10, PieceChunks: 1, Rule: job.Crash}
		for file := range files {
			if night == 0 || file/changed == night {
				versions[file] = night + 1
			}
			spec.Files = dataset.ListOf(append(spec.Files.Slice(), dataset.File{Name: fmt.Sprintf("%04d", file), Size: 10, Version: fmt.Sprint(file, "-of-night-", versions[file])}))
		}
		j, err := job.New(spec)
		check(t, err)
		l, err := Open(state.At(mem, "/out"))
		check(t, err)
		for file, f := range j.Files.All() {
			if versions[file] == night+1 {
				check(t, l.Add(Fact{Key(f), 0, 10, j.HasherOf(file), hashOf(file), &Evidence{Kind: Told, Job: IDOf(j.ID)}}))
			}
		}
		check(t, l.Sync())
		check(t, l.Close())
		for steps, finished := 0, false; !finished; steps++ {
			cut := mem.Clone()
			folder := state.At(cut, "/out")
			l, err := Open(folder)
			check(t, err)
			if night%2 == 1 { // as an import would
				census, err := NewJudge(j, Terms{}, nil).ScanBase(folder, func([]Fact) {})
				check(t, err)
				l.UseCensus(census)
			}
			cut.CrashAfter(steps)
			finished = l.Compact(j, Terms{}, nil, nil) == nil && !cut.Stopped()
			cut.Crash(rand.New(rand.NewPCG(1, uint64(steps))))
			named, all := map[string]bool{}, 0
			_, err = Scan(folder, func(some []Fact) {
				for _, f := range some {
					file, _ := strconv.Atoi(f.File.Name)
					if all++; f.Hash == hashOf(file) && (f.Why.Final || !finished) {
						named[f.File.Name] = true
					}
				}
			})
			if check(t, err); len(named) != files || finished && all > files*4/3 {
				t.Fatalf("night %d, cut after %d steps: %d facts name %d files of %d", night, steps, all, len(named), files)
			} else if finished {
				mem, bases[BaseID(folder)] = cut, true
			}
		}
	}
	if len(bases) < 2 || len(bases) > nights/3 || bases[0] {
		t.Errorf("%d nights had the bases %v", nights, bases)
	}
}

// A baseReads counts the openings of a log's base.
type baseReads struct {
	disk.FS
	count int
}

func (d *baseReads) OpenFile(name string, flag int) (disk.File, error) {
	if filepath.Base(name) == string(state.FactsBase) {
		d.count++
	}
	return d.FS.OpenFile(name, flag)
}

func TestACensusSparesTheBaseUnlessAFileHasFactsOnBothSides(t *testing.T) {
	t.Parallel()
	fsys, versions := &baseReads{FS: memfs.New()}, make([]int, 2000)
	folder := state.At(fsys, "/out")
	check(t, folder.Create())
	// sync adds a fact about each file that is chosen, and returns how often its compaction read the base.
	sync := func(chosen func(file int) bool) int {
		var files []dataset.File
		for file, version := range versions {
			files = append(files, dataset.File{Name: fmt.Sprintf("%04d", file), Size: 10, Version: fmt.Sprint(file, "-of-night-", version)})
		}
		j, err := job.New(job.Spec{Peers: 1, ChunkSize: 10, PieceChunks: 1, Rule: job.Crash, Files: dataset.ListOf(files)})
		check(t, err)
		census, err := NewJudge(j, Terms{}, nil).ScanBase(folder, func([]Fact) {})
		check(t, err)
		l, err := Open(folder)
		check(t, err)
		defer l.Close()
		for file, f := range files {
			if chosen(file) {
				check(t, l.Add(Fact{Key(f), 0, 10, j.HasherOf(file), dataset.Hash{1, byte(file), byte(versions[file])}, &Evidence{Kind: Told, Job: IDOf(j.ID)}}))
			}
		}
		l.UseCensus(census)
		fsys.count = 0
		check(t, l.Compact(j, Terms{}, nil, nil))
		return fsys.count
	}
	sync(func(int) bool { return true })
	versions[7]++
	if reads := sync(func(file int) bool { return file == 7 }); reads != 0 {
		t.Errorf("a new version of one file had the base read %d times", reads)
	}
	if reads := sync(func(file int) bool { return file == 8 }); reads != 1 {
		t.Errorf("a new fact about a file of the base had that read %d times", reads)
	}
}

// A peer gets the pieces of one large file in no order, and then publishes it.
func BenchmarkTheFactsOfAFirstCopy(b *testing.B) {
	const pieces, size = 20_000, 2000
	j, err := job.New(job.Spec{Peers: 1, ChunkSize: size, PieceChunks: 1, Rule: job.Crash, Files: dataset.ListOf([]dataset.File{{Size: pieces * size, Object: "/data/archive", Version: `"5f3a1c-2625a00"`}})})
	check(b, err)
	order, key, why := rand.Perm(pieces), Key(j.Files.At(0)), &Evidence{Kind: Told, Job: IDOf(j.ID)}
	for b.Loop() {
		folder := state.At(memfs.New(), "/out")
		check(b, folder.Create())
		l, err := Open(folder)
		check(b, err)
		for _, piece := range order {
			check(b, l.Add(Fact{key, int64(piece) * size, size, j.HasherOf(0), dataset.Hash{1, byte(piece)}, why}))
		}
		check(b, l.Compact(j, Terms{}, nil, nil))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*pieces), "ns/piece")
}
