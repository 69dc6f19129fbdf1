package replica

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/store"
)

func TestSavedPiecesStaySettled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ was, is func(*job.Spec) }{
		"beside a new twin": {byHashes, func(s *job.Spec) {
			byHashes(s)
			s.Files = dataset.ListOf(slices.Insert(s.Files.Slice(), 1, s.Files.At(0)))
			s.Files.Slice()[1].Name, s.Files.Slice()[1].Version = "a2", "2"
		}},
		"where no liar is allowed for": {func(s *job.Spec) { byHashes(s); byCrashRule(s) }, func(s *job.Spec) { byHashes(s); s.Declaration.Liars = 0 }},
	} {
		out := save(t, newJob(t, c.was), 5, true)
		_, err := takeUp(t.Context(), out, newJob(t, c.is), depot.Policy{}, nil)
		if check(t, err); !open(t, out).hasSettled(4) {
			t.Errorf("%s, they do not", name)
		}
	}
}

// underSeal has one file, with a version that its seal made up.
func underSeal(pieceChunks int, version string) func(*job.Spec) {
	return func(s *job.Spec) {
		s.Rule, s.PieceChunks, s.SealPages = job.Seal, pieceChunks, []dataset.Hash{{version[0]}}
		s.Files = dataset.ListOf([]dataset.File{{Name: "a", Size: 1000, Version: "seal:" + version}, {Name: "seal", Size: int64(100 / pieceChunks * len(dataset.Hash{})), Seal: true}})
	}
}

func oneFile(s *job.Spec) { s.Files = dataset.ListOf(s.Files.Slice()[:1]) }

func TestAGuessDoesNotDisplaceTheFinishedCopy(t *testing.T) {
	t.Parallel()
	j, abandoned := newJob(t, underSeal(20, "1")), newJob(t, oneFile)
	finished, out := save(t, j, 5, true), save(t, abandoned, 5, true)
	if intact := inherit(t, out, j, finished); intact != 1000 {
		t.Errorf("%d bytes are settled, of 1000", intact)
	}
}

func TestTheCountOfReadsOutlastsVersionsThatCannotBeCompared(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		was, is func(*job.Spec)
		want    int64
	}{
		"a late seal":    {oneFile, underSeal(20, "1"), 7},
		"a dropped seal": {underSeal(20, "1"), oneFile, 7},
		"a new cut":      {underSeal(20, "1"), underSeal(50, "2"), 7},
		"new bytes":      {underSeal(20, "1"), underSeal(20, "2"), 0},
	} {
		out := filepath.Join(t.TempDir(), "out")
		work(t, out, newJob(t, c.was), func(d *depot.Depot) { d.Charge(7, 0) })
		if inherit(t, out, newJob(t, c.is)); open(t, out).reads != c.want {
			t.Errorf("after %s the count is %d, not %d", name, open(t, out).reads, c.want)
		}
	}
}

func TestOwnReadsAreKnownInPiecesThatAreCutAnew(t *testing.T) {
	t.Parallel()
	t.Run("quorum", func(t *testing.T) { recutOwnRead(t, oneFile) })
	t.Run("crash", func(t *testing.T) { recutOwnRead(t, func(s *job.Spec) { oneFile(s); byCrashRule(s) }) })
}

func recutOwnRead(t *testing.T, rule func(*job.Spec)) {
	j := newJob(t, rule)
	first := save(t, j, 8, true)
	work(t, first, j, func(d *depot.Depot) {
		readOwn(t, d, j, 3, 4)
	})
	second, third := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "out")
	inherit(t, second, newJob(t, func(s *job.Spec) { rule(s); s.PieceChunks = 20 }), first)
	inherit(t, third, newJob(t, func(s *job.Spec) { rule(s); s.PieceChunks, s.Peers = 20, 11 }), second)
	if intact := inherit(t, filepath.Join(t.TempDir(), "out"), newJob(t, func(s *job.Spec) { oneFile(s); moreLiars(s) }), third); intact != 100 {
		t.Errorf("a stricter job takes %d bytes, where this peer had read 100", intact)
	}
}

func TestTheDirectRuleRecordsNoGuessThatItsSealRefutes(t *testing.T) {
	t.Parallel()
	was := newJob(t, func(s *job.Spec) { oneFile(s); byDirectRule(s); s.PieceChunks = 20 })
	j := newJob(t, func(s *job.Spec) { underSeal(20, "1")(s); byDirectRule(s) })
	out, policy := save(t, was, 4, true), depot.Policy{Host: "vault", SealEntries: make([]byte, 5*len(dataset.Hash{}))}
	_, data := truth(was, 0)
	root := j.Root(0, data)
	copy(policy.SealEntries, root[:])
	_, err := takeUp(t.Context(), out, j, policy, nil)
	check(t, err)
	past, err := store.ReadPast(nil, out)
	if check(t, err); len(past.Pieces) != 1 {
		t.Errorf("%d pieces are on record, and the seal has one of them", len(past.Pieces))
	}
}

func TestAGuessOfTheDirectRuleDoesNotOutliveItsSeal(t *testing.T) {
	t.Parallel()
	direct := func(s *job.Spec) { oneFile(s); byDirectRule(s) }
	other := func(s *job.Spec) {
		direct(s)
		s.Files.Slice()[0].Name, s.Files.Slice()[0].Version, s.PieceChunks = "b", "2", 20
	}
	was := newJob(t, direct)
	out, policy := save(t, was, 1, true), depot.Policy{Host: "vault"}
	sealed := newJob(t, func(s *job.Spec) {
		other(s)
		s.SealPages, s.Files = []dataset.Hash{{1}}, dataset.ListOf(append(s.Files.Slice(), dataset.File{Name: "seal", Size: 160, Seal: true}))
	})
	_, err := takeUp(t.Context(), out, sealed, depot.Policy{Host: "vault", SealEntries: make([]byte, 160)}, nil)
	check(t, err)
	j := newJob(t, other)
	_, err = takeUp(t.Context(), out, j, policy, nil)
	check(t, err)
	work(t, out, j, func(d *depot.Depot) {
		if len(d.Salvaged(0)) > 0 {
			t.Error("a job with no seal takes another file's bytes for read")
		}
	})
}

func TestTheBeginningOfAHashedFilesPieceDoesNotPassForReadTwice(t *testing.T) {
	t.Parallel()
	out, j, next := filepath.Join(t.TempDir(), "out"), newJob(t, func(s *job.Spec) { byHashes(s); byCrashRule(s) }), newJob(t, byCrashRule)
	_, data := truth(j, 0)
	work(t, out, j, func(d *depot.Depot) { begin(d, 0, data[:20]) })
	_, err := takeUp(t.Context(), out, next, depot.Policy{ReadTwice: true}, nil)
	check(t, err)
	work(t, out, next, func(d *depot.Depot) {
		if kept, once := d.KeptChunk(1); kept == nil || !once || len(d.Checked(0)) > 0 {
			t.Errorf("the next job has %x, and would read it again: %t", kept, once)
		}
	})
}

func TestAGuessEndangersNothingThatIsKnownToBeRight(t *testing.T) {
	t.Parallel()
	listed := func(s *job.Spec) { oneFile(s); byCrashRule(s); s.Files.Slice()[0].Object = "/a" }
	for name, c := range map[string]struct {
		is    func(*job.Spec)
		piece int // that must not be guessed
	}{
		"in its file, under a hash":  {func(s *job.Spec) { byHashes(s); listed(s) }, 1},
		"in its piece, under a seal": {func(s *job.Spec) { listed(s); file := s.Files.At(0); underSeal(50, "2")(s); s.Files.Slice()[0] = file }, 0},
	} {
		known, guess := save(t, newJob(t, listed), 1, true), save(t, newJob(t, underSeal(20, "1")), 3, true)
		out := filepath.Join(t.TempDir(), "out")
		_, err := takeUp(t.Context(), out, newJob(t, c.is), depot.Policy{}, []*Replica{open(t, guess), open(t, known)})
		check(t, err)
		r := open(t, out)
		if _, provisional := r.provisional[c.piece]; provisional && r.Job.Rule != job.Seal || r.hasSettled(c.piece) || !r.holds(0) {
			t.Errorf("%s, it does", name)
		}
		work(t, out, r.Job, func(d *depot.Depot) { // if the seal refuses the piece, only the guess is read
			if _, provisional := r.provisional[0]; provisional && r.Job.Rule == job.Seal && len(d.Guesses(0)) == 0 {
				t.Errorf("%s, the piece is held with no note of its guess", name)
			}
			for _, e := range slices.Concat(d.Guesses(0)...) {
				if e.At < 100 || len(d.Salvaged(0)) != 50 {
					t.Errorf("%s, the bytes from %d would be read again", name, e.At)
				}
			}
		})
	}
}

func TestRotInAWholeFileOfAnUnfinishedJobCostsOnePiece(t *testing.T) {
	t.Parallel()
	hashed := func(s *job.Spec) { byHashes(s); byCrashRule(s) }
	for name, is := range map[string]func(*job.Spec){"a new roster": func(s *job.Spec) { hashed(s); s.Peers++ }, "a dropped hash": byCrashRule} {
		out := save(t, newJob(t, hashed), 10, true)
		path := open(t, out).path(0)
		data, err := os.ReadFile(path)
		check(t, err)
		data[0] ^= 1
		check(t, os.WriteFile(path, data, 0))
		if kept := inherit(t, out, newJob(t, is)); kept != 900 {
			t.Errorf("after %s, %d bytes are kept of the 900 that are sound", name, kept)
		}
	}
}

func TestTheDirectRuleFindsASealedFileUnderAnOlderFilesName(t *testing.T) {
	t.Parallel()
	sealed := func(page byte, versions ...string) *job.Job {
		return newJob(t, func(s *job.Spec) {
			s.Rule, s.SealPages = job.Direct, []dataset.Hash{{page}}
			s.Files = dataset.ListOf([]dataset.File{{Name: "a", Size: 100, Version: versions[0]}, {Name: "b", Size: 100, Version: versions[1]}, {Name: "seal", Size: 64, Seal: true}})
		})
	}
	was, j := sealed(1, "latest", "previous"), sealed(2, "new", "latest")
	latest, _ := truth(was, 0)
	imported, err := takeUp(t.Context(), save(t, was, 3, true), j, depot.Policy{SealEntries: append(make([]byte, 32), latest.Root[:]...)}, nil)
	if check(t, err); imported.Bytes != 100 {
		t.Errorf("it takes %d bytes, not the 100 of the file that has moved", imported.Bytes)
	}
}
