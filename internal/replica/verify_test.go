package replica

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/intact"
	"mete/internal/job"
	"mete/internal/store"
)

// publishOver puts a whole job at an output.
func publishOver(t *testing.T, out string, j *job.Job) {
	st, _, err := depot.OpenStore(out, j, depot.Policy{})
	check(t, err)
	defer st.Close()
	for piece := range j.Layout.Pieces() {
		at := j.Layout.Piece(piece)
		data := content(j.Files.At(at.File))[at.Offset:][:at.Size]
		check(t, st.WritePiece(store.Piece{Index: piece, Root: j.Root(piece, data), Settled: true}, data))
	}
	_, err = st.Sync()
	check(t, errors.Join(err, st.Publish()))
}

func TestVerifyBlamesNoCopyForASyncThatOvertookIt(t *testing.T) {
	t.Parallel()
	for name, sync := range map[string]func(t *testing.T, out string){
		"a file changed": func(t *testing.T, out string) {
			publishOver(t, out, newJob(t, func(s *job.Spec) { s.Files.Slice()[0].Version = "2" }))
		},
		"a file added": func(t *testing.T, out string) {
			publishOver(t, out, newJob(t, func(s *job.Spec) {
				s.Files = dataset.ListOf(append(s.Files.Slice(), s.Files.At(0)))
				s.Files.Slice()[3].Name = "new"
			}))
		},
		"pruned": func(t *testing.T, out string) { check(t, store.Discard(nil, out, store.Policy{})) },
	} {
		t.Run(name, func(t *testing.T) {
			out := save(t, newJob(t, nil), 21, true)
			r := open(t, out)
			sync(t, out)
			if flaws, _, err := r.Verify(t.Context()); len(flaws) > 0 || !errors.Is(err, ErrChanged) {
				t.Errorf("got %v, and the flaws %v", err, flaws)
			}
		})
	}
}

// hashedAs records, as a node would, that the first file was hashed and had a digest of zeros.
func hashedAs(t *testing.T, out string) {
	roots := open(t, out).pieceRoots(0)
	check(t, intact.Update(out, func(r intact.Record) { r.Set("a", intact.File{Roots: roots}) }))
}

// A sync may be at work on the same notes, and verify holds no lock.
func TestVerifyWritesNothing(t *testing.T) {
	t.Parallel()
	out := save(t, newJob(t, nil), 21, true)
	hashedAs(t, out)
	rot(t, filepath.Join(out, "a"), 444)
	state := func() map[string]disk.Info {
		infos := map[string]disk.Info{}
		check(t, filepath.WalkDir(filepath.Dir(open(t, out).out), func(path string, _ os.DirEntry, err error) error {
			infos[path], _ = disk.OS.Stat(path)
			return err
		}))
		return infos
	}
	before := state()
	if flaws, _, err := open(t, out).Verify(t.Context()); err != nil || len(flaws) != 1 {
		t.Fatalf("got %v, and the flaws %v", err, flaws)
	}
	for path, info := range state() {
		if info != before[path] {
			t.Errorf("%s has changed", path)
		}
	}
}

func TestVerifyComparesTheDigest(t *testing.T) {
	t.Parallel()
	out := save(t, newJob(t, nil), 21, true)
	hashedAs(t, out)
	if flaws, _, err := open(t, out).Verify(t.Context()); err != nil || len(flaws) != 1 || filepath.Base(flaws[0].Path) != "a" {
		t.Errorf("got %v, and the flaws %v", err, flaws)
	}
}

// The limit on descriptors is the whole process's, so this test does not run in parallel.
func TestVerifyBlamesNoCopyForItsOwnLackOfDescriptors(t *testing.T) {
	r := open(t, save(t, newJob(t, nil), 21, true))
	var usual syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	starved, passed := 0, false
	for limit := (syscall.Rlimit{Max: usual.Max}); !passed; limit.Cur++ {
		check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
		flaws, _, err := r.Verify(t.Context())
		check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
		if passed = err == nil; len(flaws) > 0 || !passed && !disk.Starved(err) {
			t.Fatalf("with %d descriptors it gave %v, and the flaws %v", limit.Cur, err, flaws)
		} else if !passed {
			starved++
		}
	}
	if starved == 0 {
		t.Error("it never ran out of descriptors")
	}
}
