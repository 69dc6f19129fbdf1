package legacy

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/state"
	"mete/internal/store"
)

// These tests write old records byte by byte, to reach the marks that only a fault leaves.

// An oldState is a job of a file with two pieces of two chunks, as an earlier release recorded it.
type oldState struct {
	*testing.T
	spec     job.Spec
	host     string
	finished bool

	j      *job.Job
	folder state.Folder
}

var twoPieces = slices.Concat(chunkOf("a", 0), chunkOf("a", 1), chunkOf("a", 2), chunkOf("a", 3))

const drawnSeed = "1700000000-00000000000000000000000000000000"

type change func(*oldState)

func finished(s *oldState)   { s.finished = true }
func of0790001(s *oldState)  { s.host, s.spec.Packed, s.spec.Seed = "", false, "" }
func of991d55c(s *oldState)  { s.spec.Packed = false }
func largeFleet(s *oldState) { s.spec.Peers = 200 }
func crashRule(s *oldState) {
	s.spec.Rule, s.spec.Declaration = job.Crash, job.Declaration{Beta: 0.25}
}
func directRule(s *oldState) { s.spec.Rule, s.spec.Declaration.Beta = job.Direct, 0.5 }
func hashed(s *oldState) {
	s.spec.Rule, s.spec.Files.Slice()[0].Checksum = job.Checksum, dataset.NewChecksum("sha256", fmt.Sprintf("%x", sha256.Sum256(twoPieces)))
}
func sealed(s *oldState) {
	s.spec.Rule, s.spec.SealPages = job.Seal, []dataset.Hash{{1}}
	s.spec.Files = dataset.ListOf(append(s.spec.Files.Slice(), dataset.File{Name: "seal", Size: 2 * sha256.Size, Seal: true}))
}

func newOldState(t *testing.T, changes ...change) *oldState {
	s := &oldState{T: t, host: "vault", spec: job.Spec{Peers: 4, ChunkSize: chunkSize, PieceChunks: 2, Packed: true, Rule: job.Quorum, Seed: drawnSeed,
		Declaration: job.Declaration{Byzantine: true, Beta: 0.25, Liars: 0.25, Risk: 1e-9},
		Files:       dataset.ListOf([]dataset.File{{Name: "a", Object: "/a", Version: "v1", Size: int64(len(twoPieces))}})}}
	for _, change := range changes {
		change(s)
	}
	var err error
	s.j, err = job.New(s.spec)
	check(t, err)
	s.folder, err = state.FolderOf(nil, filepath.Join(t.TempDir(), "out"))
	check(t, cmp.Or(err, s.folder.Create()))
	head, err := json.Marshal(struct {
		job.Spec
		Host        string
		RootsByFile bool
	}{s.spec, s.host, true})
	check(t, cmp.Or(err, s.folder.WriteMemo(state.Job, state.Memo{Job: s.j.ID, Body: head})))
	check(t, s.folder.WriteMemo(state.Reader, state.Memo{Body: []byte("p0")}))
	files := s.folder.Path(state.Stage)
	if s.finished {
		files = s.folder.Out
		check(t, s.folder.WriteMemo(state.Published, state.Memo{Job: s.j.ID, Body: []byte("12345678a\x00")}))
	}
	check(t, cmp.Or(os.Mkdir(files, 0o700), os.WriteFile(filepath.Join(files, "a"), twoPieces, 0o600)))
	return s
}

// log writes one of the job's logs.
func (s *oldState) log(name state.Name, entries ...[]byte) {
	var frames []byte
	for _, entry := range entries {
		frames = state.NewFramer(s.j.ID).Append(frames, entry, nil)
	}
	check(s, disk.WriteFile(disk.OS, s.folder.Path(name), frames))
}

func (s *oldState) journal(entries ...[]byte) { s.log(state.Journal, entries...) }

func (s *oldState) root() []byte {
	root := s.j.Root(0, twoPieces[:2*chunkSize])
	return root[:]
}

func number(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

func entry(kinds string, rest ...[]byte) []byte {
	return append([]byte(kinds), slices.Concat(rest...)...)
}

// These entries are all about the first piece. The journal's own kind comes first, and 'r' is for a mark.
func (s *oldState) settled() []byte { return entry("s", number(0), s.root()) }
func (s *oldState) read() []byte    { return entry("rpr\x00", s.root()) }

var (
	awaited, accepted = entry("rpu\x00"), entry("rpa\x00")
	borrowed, atRisk  = entry("ro", number(0)), entry("rk")
	dropped           = entry("d", number(0))
	spotCheck         = entry("rc", number(0), number(1), chunkOf("a", 1))
)

// secondChunk is a run of that chunk alone.
func secondChunk(kind string) []byte {
	sum := sha256.Sum256(chunkOf("a", 1))
	return entry("r"+kind, number(0), number(chunkSize), number(2*chunkSize), sum[:])
}

// converted describes the facts and retractions of the job.
func (s *oldState) converted() string {
	check(s, Convert(s.folder.Out))
	all, retractions := scan(s, s.folder)
	var said []string
	for _, f := range all {
		words := []string{[]string{facts.Read: "read", facts.Told: "told", facts.Voted: "voted", facts.Sealed: "sealed", facts.Summed: "summed"}[f.Why.Kind]}
		for _, flag := range []struct {
			word string
			set  bool
		}{{"by " + f.Why.Reader.Name, f.Why.Reader.Name != ""}, {"chunk", f.Len == chunkSize}, {"risky", f.Why.Risk > 0}, {"orders-known", f.Why.OrdersKnown},
			{"seed-unproven", f.Why.SeedUnproven}, {"guarded", f.Why.Guarded}, {"exposed", f.Why.Exposed}, {"twice", f.Why.Twice}, {"partial", f.Why.Partial},
			{"unpinned", f.Why.Unpinned}, {"guessed", f.Why.Guessed}, {"forgeable", f.Why.Forgeable}, {"final", f.Why.Final},
			{"of other bytes", !f.Names(twoPieces[f.Off:f.End()])}, {"too late", f.Why.At >= 0}} {
			if flag.set {
				words = append(words, flag.word)
			}
		}
		said = append(said, strings.Join(words, " "))
	}
	for _, r := range retractions {
		said = append(said, []string{facts.Refuted: "REFUTED", facts.Outvoted: "OUTVOTED", facts.SumFailed: "SUM FAILED",
			facts.HashFailed: "HASH FAILED", facts.Contradicted: "CONTRADICTED"}[r.Why])
	}
	slices.Sort(said)
	return strings.Join(said, "; ")
}

// failedJob returns the output of a job that has retractions as well as facts.
func failedJob(t *testing.T) string {
	s := newOldState(t, hashed)
	s.journal(s.settled(), entry("rm", number(0)), entry("rpd\x00"))
	return s.folder.Out
}

func TestEachOldMarkBecomesTheEvidenceThatItShows(t *testing.T) {
	t.Parallel()
	const unsure = "told guessed forgeable"
	for _, c := range []struct {
		name    string
		changes []change
		write   func(s *oldState)
		want    string
	}{
		{"a quorum's piece", nil, func(s *oldState) { s.journal(s.settled()) }, "voted"},
		{"a provisional piece", nil, func(s *oldState) { s.journal(entry("p", number(0), s.root())) }, unsure},
		{"a dropped piece", nil, func(s *oldState) { s.journal(s.settled(), dropped) }, ""},
		{"a piece that a finished copy has lost", []change{finished}, func(s *oldState) { s.journal(s.settled(), dropped) }, "voted final"},
		{"a repair with another root", []change{finished}, func(s *oldState) {
			s.journal(entry("s", number(0), make([]byte, hashSize)), dropped, s.settled())
			check(s, os.Mkdir(s.folder.Path(state.Stage), 0o700))
		}, unsure},

		{"a read that waits for votes", nil, func(s *oldState) { s.journal(awaited, s.read(), s.settled()) }, "read by p0"},
		{"a read with no mark", nil, func(s *oldState) { s.journal(s.read(), s.settled()) }, "read by p0"},
		{"a read that has had votes", nil, func(s *oldState) { s.journal(awaited, s.read(), s.settled(), accepted) }, "read by p0; voted"},
		{"a read of an earlier job, perhaps at another member", nil, func(s *oldState) { s.journal(s.read(), awaited, s.settled()) }, "read"},
		{"a read in a folder that names nobody", nil, func(s *oldState) {
			s.journal(awaited, s.read(), s.settled())
			check(s, s.folder.Remove(state.Reader))
		}, "read by " + facts.FirstOwner.Name},
		{"a read that was taken back", nil, func(s *oldState) {
			s.journal(awaited, s.read(), s.settled(), entry("rpr\x00", make([]byte, hashSize)), awaited)
		}, unsure},
		{"a read that votes overturned", nil, func(s *oldState) { s.journal(entry("rpr\x00", slices.Repeat([]byte{1}, hashSize)), s.settled()) }, "voted"},
		{"a read with no root", []change{of0790001}, func(s *oldState) { s.journal(entry("rpr\x00"), s.settled()) }, "read"},
		{"a read that skipped others' chunks", nil, func(s *oldState) {
			s.journal(borrowed, entry("rO", number(0), s.root(), []byte{2}), awaited, s.read(), s.settled())
		}, "read chunk; " + unsure},
		{"a piece that may have lost its marks", nil, func(s *oldState) { s.journal(s.settled(), entry("r\x00bare", number(0))) }, unsure},
		{"a repair that waits for votes", []change{finished}, func(s *oldState) { s.journal(awaited, s.read(), s.settled()) }, "read by p0 final"},

		{"small quorums under a drawn seed", []change{largeFleet}, func(s *oldState) { s.journal(s.settled()) }, "voted risky"},
		{"small quorums with no seed", []change{largeFleet, of0790001}, func(s *oldState) { s.journal(s.settled()) }, "voted risky orders-known"},
		{"small quorums of an earlier job", []change{largeFleet}, func(s *oldState) { s.journal(atRisk, s.settled()) }, "voted risky seed-unproven"},
		{"small quorums in a fleet that has shrunk", nil, func(s *oldState) { s.journal(atRisk, s.settled()) }, "voted risky seed-unproven"},
		{"too many liars", nil, func(s *oldState) { s.journal(s.settled(), entry("rpd\x00")) }, "REFUTED; voted"},
		{"a standoff", nil, func(s *oldState) { s.journal(s.settled(), entry("rpq\x01")) }, "REFUTED; voted"},
		{"a standoff that has ended", nil, func(s *oldState) { s.journal(s.settled(), entry("rpq\x01"), entry("rpq\x00")) }, "voted"},
		{"a pardon", nil, func(s *oldState) { s.journal(entry("rpp\x00")) }, ""},
		{"a pardon by the first releases", []change{of0790001}, func(s *oldState) { s.journal(entry("rpp\x00")) }, "OUTVOTED; REFUTED"},

		{"a peer's word", []change{crashRule}, func(s *oldState) { s.journal(s.settled()) }, "told forgeable"},
		{"a read under the crash rule", []change{crashRule}, func(s *oldState) {
			hash := job.Hasher{Kind: job.BLAKE3}.Sum(0, 0, twoPieces[:2*chunkSize])
			s.journal(entry("rh", number(0), hash[:readHashSize]), s.settled())
		}, "read; told forgeable"},
		{"a read under the direct rule", []change{directRule}, func(s *oldState) { s.journal(s.settled()) }, "read by p0"},
		{"a direct read that a seal bore out", []change{directRule, func(s *oldState) { s.spec.SealPages = []dataset.Hash{{1}} }},
			func(s *oldState) { s.journal(borrowed, s.settled()) }, "read by p0; sealed"},
		{"a direct read of a file with another hash", []change{directRule}, func(s *oldState) { s.journal(borrowed, s.settled()) }, "read by p0 guessed"},

		{"a finished file with a hash", []change{hashed, finished}, func(s *oldState) { s.journal(s.settled()) }, "summed final; voted final"},
		{"a failed hash", []change{hashed}, func(s *oldState) { s.journal(entry("rm", number(0))) }, "HASH FAILED"},
		{"a failed hash of the vault's", []change{hashed}, func(s *oldState) { s.journal(entry("rv", number(0)), entry("rm", number(0))) }, "SUM FAILED"},
		{"a hash that failed and then matched", []change{hashed, finished}, func(s *oldState) { s.journal(entry("rm", number(0))) }, ""},
		{"a piece of a renamed file", []change{hashed}, func(s *oldState) { s.journal(entry("rn"), s.settled()) }, "voted guessed"},
		{"a piece that some peer read once", []change{hashed, crashRule}, func(s *oldState) { s.journal(entry("re"), s.settled()) }, "told guarded exposed forgeable"},

		{"a piece that the seal settled", []change{sealed}, func(s *oldState) { s.journal(s.settled()) }, "sealed guarded"},
		{"a read before the table came", []change{sealed}, func(s *oldState) { s.journal(s.read(), s.settled()) }, "read by p0 guarded"},
		{"a read that the table bears out", []change{sealed}, func(s *oldState) {
			s.journal(s.read(), s.settled())
			check(s, os.WriteFile(s.folder.Path(state.SealTable), s.root(), 0o600))
		}, "read by p0 guarded; sealed guarded"},
		{"a misfit", []change{sealed}, func(s *oldState) { s.journal(entry("rpw\x00")) }, "CONTRADICTED"},
		{"a misfit by another member's word", []change{sealed}, func(s *oldState) { s.journal(entry("rpm\x01")) }, ""},
		{"a misfit in the first releases", []change{sealed, of0790001}, func(s *oldState) { s.journal(entry("rpm\x01")) }, "CONTRADICTED"},

		{"a spot check", nil, func(s *oldState) { s.journal(spotCheck, entry("rt", number(0), number(1))) }, "read by p0 chunk twice partial"},
		{"a spot check under a seal", []change{sealed}, func(s *oldState) { s.journal(spotCheck) }, "read by p0 chunk guarded partial unpinned"},
		{"a spot check that was let go", nil, func(s *oldState) { s.journal(spotCheck, entry("rf", number(0), number(1))) }, ""},
		{"an own run", nil, func(s *oldState) { s.journal(secondChunk("R")) }, "read chunk"},
		{"a borrowed run", nil, func(s *oldState) { s.journal(borrowed, secondChunk("r")) }, "voted chunk"},
		{"a run that may be forged", nil, func(s *oldState) { s.journal(secondChunk("u")) }, "told chunk guessed forgeable"},
		{"the beginning of a piece", nil, func(s *oldState) {
			s.log(state.Parts, entry("", number(0), number(0), twoPieces[:chunkSize+1]))
		}, "read by p0 chunk partial"},
		{"a beginning that has a borrowed chunk", nil, func(s *oldState) {
			s.journal(borrowed, secondChunk("r"))
			s.log(state.Parts, entry("", number(0), number(0), twoPieces[:2*chunkSize]))
		}, "read by p0 chunk partial; told chunk guessed forgeable"},
		{"a read that no sync had saved", nil, func(s *oldState) { s.log(state.Unsynced, entry("", number(0), []byte("w"), s.root())) }, "read by p0"},
		{"an unsynced read that was let go", nil, func(s *oldState) {
			s.journal(entry("rf", number(0), number(1)))
			s.log(state.Unsynced, entry("", number(0), []byte("w"), s.root()))
		}, ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newOldState(t, c.changes...)
			c.write(s)
			if got := s.converted(); got != c.want {
				t.Errorf("it becomes %q, and not %q", got, c.want)
			}
		})
	}
}

// Release 991d55c took over what the quorums of 0790001 had settled, and those liars could choose their places.
func TestWhatRelease991d55cTookOverFromSmallQuorumsIsNotBelieved(t *testing.T) {
	s := newOldState(t, largeFleet, of991d55c)
	if s.journal(atRisk, s.settled()); !strings.Contains(s.converted(), "voted risky orders-known") {
		t.Errorf("it becomes %q", s.converted())
	}
}

func TestAJobThatWasBeingArchivedIsConverted(t *testing.T) {
	for _, moved := range [][]state.Name{{}, {state.Job}, {state.Job, state.Journal}, {state.Journal}} {
		s := newOldState(t, finished)
		s.journal(s.settled())
		check(t, os.Mkdir(s.folder.Path(state.Archiving), 0o700))
		for _, name := range moved {
			check(t, os.Rename(s.folder.Path(name), name.In(s.folder.Path(state.Archiving))))
		}
		if got := s.converted(); got != "voted final" {
			t.Errorf("with %v moved, it becomes %q", moved, got)
		}
	}
}

// The note of the reader is replaced when another member is given the disk, and the archived jobs' reads are then not that member's.
func TestAnArchivedReadNamesItsReaderOnlyIfTheNoteIsOlder(t *testing.T) {
	for noted, want := range map[time.Duration]string{-time.Hour: "read by p0", time.Hour: "read"} {
		s := newOldState(t)
		s.journal(awaited, s.read(), s.settled())
		check(t, store.Archive(nil, s.folder.Out, store.Policy{}))
		check(t, os.Chtimes(s.folder.Path(state.Reader), time.Time{}, time.Now().Add(noted)))
		if got := s.converted(); got != want {
			t.Errorf("with a note of %v later, it becomes %q", noted, got)
		}
	}
}

func FuzzMarks(f *testing.F) {
	for _, mark := range [][]byte{awaited, borrowed, spotCheck, secondChunk("R"), entry("rM", number(0), make([]byte, 40))} {
		f.Add(mark[1:])
	}
	f.Fuzz(func(t *testing.T, mark []byte) {
		s := newOldState(t)
		s.journal(entry("r", mark), s.settled())
		s.converted()
	})
}
