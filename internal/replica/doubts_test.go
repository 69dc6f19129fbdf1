package replica

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/protocol/step"
)

// The first job read once, as a hash or a seal was to check it. It is stopped, and the next has neither.
func TestAReadThatNothingHasCheckedIsNotInheritedWhereReadsAreMadeTwice(t *testing.T) {
	t.Parallel()
	plain := func(s *job.Spec) { s.Rule, s.Declaration = job.Crash, job.Declaration{Beta: 0.3, Risk: 1e-9} }
	sealed := func(s *job.Spec) {
		s.Rule, s.SealPages = job.Seal, make([]dataset.Hash, 7)
		s.Files = dataset.ListOf(append(s.Files.Slice(), dataset.File{Size: 21 * sha256.Size, Seal: true}))
	}
	const pieces, size = 10, 100 // of the first file
	for name, c := range map[string]struct {
		guard              func(*job.Spec)
		saved, pages, want int
		flipped, once      bool
	}{
		"part of a hashed file":          {guard: withHashes, saved: 5, flipped: true},
		"all of one that fails":          {guard: withHashes, saved: pieces, flipped: true},
		"all of one that matches":        {guard: withHashes, saved: pieces, want: pieces},
		"reads are trusted":              {guard: withHashes, saved: 5, once: true, want: 5},
		"it was read twice":              {guard: plain, saved: 5, want: 5},
		"the table had not come":         {guard: sealed, saved: 5, flipped: true},
		"the table bears most of it out": {guard: sealed, saved: 5, flipped: true, pages: 7, want: 4},
	} {
		t.Run(name, func(t *testing.T) {
			was, out := newJob(t, all(c.guard, func(s *job.Spec) {
				if s.Rule != job.Seal {
					plain(s)
				}
			})), filepath.Join(t.TempDir(), "out")
			work(t, out, was, func(d *depot.Depot) {
				for piece := range c.saved {
					p, data := truth(was, piece)
					if piece == 0 && c.flipped {
						data[0] ^= 1
					}
					if readAs(t, d, was, piece, data); c.pages > 0 && p.Root == was.Root(piece, data) {
						d.Settle(step.Settle{Piece: piece, Root: p.Root, Why: step.Sealed})
					}
				}
			})

			is := newJob(t, all(plain, func(s *job.Spec) { s.Seed = "next" }))
			e, err := takeUp(t.Context(), out, is, depot.Policy{ReadTwice: !c.once}, nil)
			if check(t, err); e.Bytes != int64(c.want*size) {
				t.Errorf("it took %d pieces, not %d", e.Bytes/size, c.want)
			}
		})
	}
}

func TestCorrectingAHashInMidSyncKeepsWhatWasSaved(t *testing.T) {
	t.Parallel()
	for _, mtime := range []bool{false, true} {
		dated := func(s *job.Spec) { s.Files.Slice()[0].Dated = mtime }
		stale := func(s *job.Spec) { s.Files.Slice()[0].Checksum = s.Files.At(0).Checksum.WithSum("aa") }
		out, want := save(t, newJob(t, all(withHashes, dated, stale)), 5, true), 500
		if mtime { // then the hash is all that shows a change
			want = 0
		}
		e, err := takeUp(t.Context(), out, newJob(t, all(withHashes, dated)), depot.Policy{}, nil)
		if check(t, err); e.Bytes != int64(want) {
			t.Errorf("where the ETag is an mtime is %t, it kept %d bytes, not %d", mtime, e.Bytes, want)
		}
	}
}

// stopped leaves the first pieces of a job at out, all of them its own reads. The first has a wrong bit if flipped.
func stopped(t *testing.T, out string, j *job.Job, pieces int, flipped, failed bool) {
	work(t, out, j, func(d *depot.Depot) {
		for piece := range pieces {
			_, data := truth(j, piece)
			if piece == 0 && flipped {
				data[0] ^= 1
			}
			readAs(t, d, j, piece, data)
		}
		if failed && j.Files.At(0).Checksum.Trusted() {
			d.RetractFile(facts.HashFailed, 0)
		} else if failed {
			d.RetractFile(facts.SumFailed, 0)
		}
	})
}

// succeed is inherit where the bases may have damage.
func succeed(t *testing.T, out string, j *job.Job) {
	_, err := takeUp(t.Context(), out, j, depot.Policy{}, nil)
	check(t, err)
}

// The kinds of job, by their rule and what they have to check the first file against.
func jobKinds() map[string]func(*job.Spec) {
	crash := func(s *job.Spec) { s.Rule, s.Declaration = job.Crash, job.Declaration{Beta: 0.3, Risk: 1e-9} }
	weak := func(s *job.Spec) {
		s.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(content(s.Files.At(0)))))
	}
	presumed := func(s *job.Spec) { s.Files.Slice()[0].Checksum = s.Files.At(0).Checksum.WithPresumed(true) }
	stale := func(s *job.Spec) { s.Files.Slice()[0].Checksum = s.Files.At(0).Checksum.WithSum("aa") }
	noLiars := func(s *job.Spec) { s.Declaration.Liars = 0 }
	return map[string]func(*job.Spec){
		"no liars": all(withHashes, noLiars), "no liars+stale": all(withHashes, noLiars, stale), "no liars+presumed": all(withHashes, noLiars, presumed),
		"crash": crash, "crash+weak": all(crash, weak), "crash+presumed": all(crash, weak, presumed),
		"crash+hash": all(withHashes, crash), "crash+stale": all(withHashes, crash, stale),
		"quorum": all(), "quorum+weak": weak, "quorum+hash": all(withHashes, func(s *job.Spec) { s.Rule = job.Quorum }),
		"checksum": withHashes, "checksum+stale": all(withHashes, stale),
		"seal": func(s *job.Spec) {
			s.Rule, s.SealPages = job.Seal, make([]dataset.Hash, 7)
			s.Files = dataset.ListOf(append(s.Files.Slice(), dataset.File{Size: 21 * sha256.Size, Seal: true}))
		},
	}
}

// The first job is stopped with half of a file, or all. The next has a new seed, unless it is the same.
func TestWhatAJobTakesOfPiecesThatNothingHasJudged(t *testing.T) {
	t.Parallel()
	type given int
	const (
		twice given = 1 << iota // reads are made twice
		whole
		flipped
		failed
		waived
		same
		slip       // a job with a wrong hash comes between, and fails with the whole file; the operator owns up to that
		weakFails  // one with a weak sum does
		vaultFails // or one with the vault's own hash
		unrecorded // and it leaves no record of that
	)
	kinds := jobKinds()
	for _, c := range []struct {
		was, is              string
		given                given
		settled, provisional int
	}{
		// Nothing is in doubt.
		{"crash", "crash", twice, 5, 0},
		{"quorum", "checksum", twice, 5, 0},
		{"checksum", "quorum", twice, 5, 0}, // whose pieces were signed, and so read twice
		{"crash+hash", "crash", 0, 5, 0},
		{"crash+weak", "crash", same | waived, 5, 0},
		// It was read once.
		{"crash+hash", "crash", twice, 0, 0},
		{"crash+hash", "crash+weak", twice, 5, 0},
		{"crash+hash", "crash+presumed", twice, 0, 0},
		{"crash+presumed", "crash+presumed", twice, 5, 0},
		{"crash+hash", "crash", twice | whole, 10, 0},
		{"crash+hash", "crash", twice | whole | flipped, 0, 0},
		{"crash+hash", "seal", twice, 0, 5},
		{"crash+weak", "crash", twice | same | waived, 0, 0},
		{"crash+weak", "crash", twice | same | waived | whole, 10, 0},
		{"crash+weak", "crash", twice | same | waived | whole | flipped, 0, 0},
		{"crash+presumed", "crash", twice | same | waived, 0, 0},
		{"seal", "checksum", twice | whole, 10, 0},
		{"seal", "checksum", twice | whole | flipped, 0, 0},
		{"seal", "quorum+weak", twice, 0, 0},
		{"seal", "quorum", twice | whole, 0, 0},
		// No table has judged it, so it may be of another version, and was never called saved.
		{"seal", "crash", 0, 0, 0},
		{"seal", "checksum", 0, 0, 0},
		{"seal", "crash+hash", twice, 0, 0},
		{"seal", "checksum", twice, 0, 0},
		// Its file has failed.
		{"crash+hash", "crash", whole | flipped, 0, 0}, // as an earlier release left it
		{"checksum", "quorum", whole | flipped, 0, 0},
		{"crash+weak", "crash", whole | flipped, 0, 0},
		{"crash+hash", "crash", failed, 0, 0},
		{"checksum", "quorum", failed, 0, 0},
		{"crash+hash", "crash", failed | waived, 0, 0},
		{"crash+hash", "crash", failed | whole, 10, 0}, // and has matched since
		{"checksum", "checksum", failed, 5, 0},
		{"quorum+weak", "quorum", failed | same | whole | flipped, 0, 0},
		{"crash+weak", "crash", failed | waived | whole | flipped, 10, 0}, // the operator's word that the sum is at fault
		{"crash+weak", "crash", failed | waived | same | whole | flipped, 10, 0},
		// It has another hash.
		{"crash+stale", "crash+hash", 0, 5, 0},
		{"checksum+stale", "checksum", 0, 0, 5},
		{"checksum+stale", "checksum", failed | whole, 10, 0},
		{"checksum+stale", "checksum", whole | flipped, 0, 0},
		{"checksum+stale", "quorum+hash", 0, 0, 0},
		{"no liars+stale", "no liars", 0, 5, 0}, // which signs nothing, and could settle no provisional piece
		{"checksum+stale", "no liars", 0, 5, 0},
		{"seal", "no liars+presumed", twice, 0, 0},
		// It has failed in a later job.
		{"crash", "crash", slip | same, 5, 0},
		{"crash", "crash", slip | same | twice, 5, 0},
		{"crash", "crash", slip | unrecorded, 5, 0},
		{"quorum", "quorum", slip | same, 5, 0},
		{"crash+presumed", "crash+presumed", slip | same, 5, 0},
		{"crash+hash", "crash+hash", slip | same, 10, 0},
		{"crash", "crash+hash", slip | flipped, 0, 0},
		{"crash+hash", "crash", slip | flipped, 0, 0},
		{"crash+hash", "crash", slip | flipped | unrecorded, 0, 0},
		{"crash", "crash", vaultFails | flipped, 0, 0},
		{"crash", "crash", weakFails | flipped, 0, 0},
		{"crash", "crash", weakFails | flipped | unrecorded, 0, 0},
		{"crash", "crash", weakFails | flipped | waived, 10, 0},
	} {
		t.Run(fmt.Sprintf("%s to %s, %010b", c.was, c.is, c.given), func(t *testing.T) {
			t.Parallel()
			has := func(g given) bool { return c.given&g != 0 }
			was, is := newJob(t, kinds[c.was]), newJob(t, kinds[c.is])
			if !has(same) {
				is = newJob(t, all(kinds[c.is], func(s *job.Spec) { s.Seed = "next" }))
			} else if was.ID != is.ID {
				t.Fatal("the jobs have two names")
			}
			out, pieces := filepath.Join(t.TempDir(), "out"), 5
			if has(whole) {
				pieces = 10
			}
			stopped(t, out, was, pieces, has(flipped), has(failed))
			if rule, _, _ := strings.Cut(c.was, "+"); has(slip | weakFails | vaultFails) {
				kind := map[string]string{"crash": "crash+stale", "quorum": "checksum+stale"}[rule]
				if has(weakFails) {
					kind = rule + "+weak"
				} else if has(vaultFails) {
					kind = rule + "+hash"
				}
				between := newJob(t, all(kinds[kind], func(s *job.Spec) { s.Seed = "between" }))
				succeed(t, out, between)
				stopped(t, out, between, 10, has(flipped), !has(unrecorded))
				if has(vaultFails) {
					work(t, out, between, func(d *depot.Depot) { d.RetractFile(facts.SumFailed, 0) })
				}
			}
			for range 2 { // a restart changes nothing
				_, err := takeUp(t.Context(), out, is, depot.Policy{ReadTwice: has(twice), SumsWaived: has(waived), HashWasWrong: has(slip)}, nil)
				check(t, err)
				if r := open(t, out); len(r.settled) != c.settled || len(r.provisional) != c.provisional {
					t.Fatalf("%d pieces are settled and %d provisional, not %d and %d", len(r.settled), len(r.provisional), c.settled, c.provisional)
				}
			}
		})
	}
}

func TestAJobInBetweenDoesNotClearAFileThatHasFailed(t *testing.T) {
	t.Parallel()
	kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
	stopped(t, out, newJob(t, kinds["crash+hash"]), 5, true, true)
	for n, c := range []struct {
		kind string
		want int
	}{{"crash+hash", 5}, {"crash", 0}} {
		_, err := takeUp(t.Context(), out, newJob(t, all(kinds[c.kind], func(s *job.Spec) { s.Seed = fmt.Sprint(n) })), depot.Policy{}, nil)
		if check(t, err); len(open(t, out).settled) != c.want {
			t.Errorf("%s has %d pieces, not %d", c.kind, len(open(t, out).settled), c.want)
		}
	}
}

func TestAJobInBetweenDoesNotLetPiecesFromBeforeANewHashBeSigned(t *testing.T) {
	t.Parallel()
	kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
	stopped(t, out, newJob(t, kinds["checksum+stale"]), 5, false, false)
	succeed(t, out, newJob(t, kinds["no liars"]))
	succeed(t, out, newJob(t, kinds["checksum"]))
	if r := open(t, out); len(r.settled) != 0 || len(r.provisional) != 5 {
		t.Errorf("%d pieces are settled and %d provisional, not 0 and 5", len(r.settled), len(r.provisional))
	}
}

func TestAFileThatHasFailedIsKeptOnceItIsReadAfresh(t *testing.T) {
	t.Parallel()
	kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
	stopped(t, out, newJob(t, kinds["crash+weak"]), 10, true, true)
	afresh := newJob(t, all(kinds["crash"], func(s *job.Spec) { s.Seed = "afresh" }))
	inherit(t, out, afresh)
	stopped(t, out, afresh, 5, false, false)
	inherit(t, out, newJob(t, all(kinds["crash"], func(s *job.Spec) { s.Seed = "next" })))
	if kept := len(open(t, out).settled); kept != 5 {
		t.Errorf("it kept %d pieces, not 5", kept)
	}
}

// The records are those of a wrong hash. But the one that the operator gave is right, and the first job's read was damaged.
func TestLeavingOutAHashThatFailedDoesNotBringBackOlderDamage(t *testing.T) {
	t.Parallel()
	for _, recorded := range []bool{true, false} {
		kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
		plain, hashed := newJob(t, kinds["crash"]), newJob(t, kinds["crash+hash"])
		stopped(t, out, plain, 5, true, false)
		succeed(t, out, hashed)
		stopped(t, out, hashed, 10, true, recorded)
		for _, j := range []*job.Job{plain, plain, newJob(t, all(kinds["crash"], func(s *job.Spec) { s.Seed = "next" }))} {
			if _, err := takeUp(t.Context(), out, j, depot.Policy{}, nil); err == nil || !strings.Contains(err.Error(), "--hash-was-wrong") {
				t.Fatalf("it does not ask whether the hash was wrong: %v", err)
			} else if _, ok := open(t, out).settled[0]; ok {
				t.Fatal("the damaged piece is settled")
			}
		}
		if succeed(t, out, hashed); len(open(t, out).settled) > 0 {
			t.Error("with the hash again, it has pieces of the file that failed")
		}
	}
}

func TestBothWaysOnFromAWrongHashKeepWhatWasSaved(t *testing.T) {
	t.Parallel()
	for kind, p := range map[string]depot.Policy{"crash": {HashWasWrong: true}, "crash+hash": {}, "crash+weak": {}} {
		kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
		plain, wrong := newJob(t, kinds["crash"]), newJob(t, kinds["crash+stale"])
		stopped(t, out, plain, 5, false, false)
		succeed(t, out, wrong)
		stopped(t, out, wrong, 7, false, true)
		if _, err := takeUp(t.Context(), out, plain, depot.Policy{}, nil); err == nil {
			t.Fatal("it does not ask whether the hash was wrong")
		}
		_, err := takeUp(t.Context(), out, newJob(t, kinds[kind]), p, nil)
		if check(t, err); len(open(t, out).settled) < 5 {
			t.Errorf("%s has %d of the 5 pieces", kind, len(open(t, out).settled))
		}
	}
}

func TestWhatADroppedHashMayYetProveIsKeptPrivate(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		failed, mtime, wasWrong, waived bool
		want                            int
	}{
		"its weak sum is waived":  {waived: true, want: 5},
		"nothing is against it":   {want: 5},
		"it has failed":           {failed: true},
		"the file may be another": {mtime: true},
		"the operator owns up":    {wasWrong: true},
	} {
		kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
		dated := func(s *job.Spec) { s.Files.Slice()[0].Dated = c.mtime }
		weak := func(s *job.Spec) {
			if c.waived {
				s.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.CRC32C, "00000000")
			}
		}
		stopped(t, out, newJob(t, all(kinds["crash+hash"], dated, weak)), 5, false, c.failed)
		for range 2 { // a restart changes nothing
			e, err := takeUp(t.Context(), out, newJob(t, all(kinds["crash"], dated)), depot.Policy{ReadTwice: true, HashWasWrong: c.wasWrong, SumsWaived: c.waived}, nil)
			check(t, err)
			private := 0
			for _, p := range e.Private {
				private += len(p.Roots)
			}
			if e.Bytes > 0 || private != c.want {
				t.Errorf("where %s, it took %d bytes, and keeps %d pieces private", name, e.Bytes, private)
			}
		}
	}
}

// The second job has larger pieces, and reads the rest of one that the first had begun. The third allows for more liars.
func TestChunksThatVotesSettledDoNotBecomeAnOwnRead(t *testing.T) {
	t.Parallel()
	for own, want := range map[bool]int64{false: 0, true: 200} {
		first, out := newJob(t, nil), filepath.Join(t.TempDir(), "out")
		if own {
			stopped(t, out, first, 1, false, false)
		} else {
			out = save(t, first, 1, true)
		}
		larger := func(s *job.Spec) { s.PieceChunks = 20 }
		second := newJob(t, larger)
		_, err := takeUp(t.Context(), out, second, depot.Policy{}, nil)
		check(t, err)
		stopped(t, out, second, 1, false, false)
		e, err := takeUp(t.Context(), out, newJob(t, all(larger, func(s *job.Spec) { s.Declaration.Liars = 0.3 })), depot.Policy{}, nil)
		if check(t, err); e.Bytes != want {
			t.Errorf("where the first job had read them itself is %t, the third took %d bytes, not %d", own, e.Bytes, want)
		}
	}
}

// A read that no table has judged stays a single read, however many jobs under the seal hold it.
func TestASealJobInBetweenDoesNotCheckARead(t *testing.T) {
	t.Parallel()
	kinds, out := jobKinds(), filepath.Join(t.TempDir(), "out")
	stopped(t, out, newJob(t, kinds["seal"]), 2, true, false)
	succeed(t, out, newJob(t, all(kinds["seal"], func(s *job.Spec) { s.Seed = "next" })))
	if r := open(t, out); len(r.provisional) != 2 || len(r.settled) > 0 {
		t.Errorf("%d pieces wait for the table, and %d are settled", len(r.provisional), len(r.settled))
	}
	e, err := takeUp(t.Context(), out, newJob(t, kinds["crash"]), depot.Policy{ReadTwice: true}, nil)
	if check(t, err); e.Bytes > 0 {
		t.Errorf("a job with no seal took %d bytes that were read once", e.Bytes)
	}
}

// The seal's pieces are twice as large, so what is saved fills only part of one.
func TestALateSealKeepsWhatAJobWithNoLiarsHadSaved(t *testing.T) {
	t.Parallel()
	for liars, want := range map[float64]bool{0: true, 0.3: false} {
		out := save(t, newJob(t, func(s *job.Spec) { s.Declaration.Liars = 0 }), 1, true)
		sealed := newJob(t, func(s *job.Spec) {
			s.Rule, s.Declaration.Liars, s.PieceChunks, s.SealPages = job.Seal, liars, 20, make([]dataset.Hash, 2)
			s.Files = dataset.ListOf(append(s.Files.Slice(), dataset.File{Size: 11 * sha256.Size, Seal: true}))
		})
		succeed(t, out, sealed)
		work(t, out, sealed, func(d *depot.Depot) {
			if d.Chunk(0) == nil {
				t.Errorf("with --liars %v the seal job lacks the saved chunks", liars)
			}
		})
		if slices.ContainsFunc(factsAt(t, out), func(f facts.Fact) bool { return f.Why.Kind != facts.Told }) {
			t.Error("chunks that nobody vouches for have gained evidence")
		}
		succeed(t, out, newJob(t, func(s *job.Spec) { s.Declaration.Liars, s.Seed = liars, "next" }))
		if kept := open(t, out).holds(0); kept != want {
			t.Errorf("with --liars %v a later job with no seal has the saved chunks: %t", liars, kept)
		}
	}
}

func TestOneDamagedByteAndAFirstHashCostOnePiece(t *testing.T) {
	t.Parallel()
	kinds := jobKinds()
	for _, c := range []struct {
		was, is              string
		mtime                bool // then the file may well have changed
		settled, provisional int
	}{
		{was: "crash", is: "crash+hash", settled: 9},
		{was: "quorum", is: "checksum", provisional: 9},
		{was: "crash", is: "crash+hash", mtime: true},
		{was: "crash+stale", is: "crash+hash", settled: 9}, // which the hash will check
	} {
		kinds["crash+stale"] = all(kinds["crash+hash"], func(s *job.Spec) { s.Files.Slice()[0].Checksum = s.Files.At(0).Checksum.WithSum("aa") })
		dated := func(s *job.Spec) { s.Files.Slice()[0].Dated = c.mtime }
		out := save(t, newJob(t, all(kinds[c.was], dated)), 21, true)
		rot(t, filepath.Join(out, "a"), 0)
		succeed(t, out, newJob(t, all(kinds[c.is], dated)))
		r, settled, provisional := open(t, out), 0, 0
		for piece := range 10 {
			if _, ok := r.settled[piece]; ok {
				settled++
			} else if r.holds(piece) {
				provisional++
			}
		}
		if settled != c.settled || provisional != c.provisional {
			t.Errorf("%+v: %d pieces are settled and %d provisional", c, settled, provisional)
		}
	}
}
