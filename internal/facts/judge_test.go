package facts

import (
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/job"
)

var (
	self, other = Reader{"p0", 10}, Reader{"p1", 11}
	hash        = dataset.NewChecksum(dataset.SHA256, strings.Repeat("a", 64))
	otherHash   = dataset.NewChecksum(dataset.SHA256, strings.Repeat("b", 64))
	weakSum     = dataset.NewChecksum(dataset.CRC32C, "00000000")
	theFile     = dataset.File{Name: "a", Object: "/a", Version: "1", Size: 1000}
)

// jobOf returns a job of one file, under a rule and with a checksum.
func jobOf(t testing.TB, rule job.Rule, sum dataset.Checksum, changes ...func(*job.Spec)) *job.Job {
	s := job.Spec{Peers: 10, ChunkSize: 10, PieceChunks: 10, Rule: rule, Keys: []uint64{self.Key, other.Key}, Files: dataset.ListOf([]dataset.File{theFile}),
		Declaration: job.Declaration{Byzantine: true, Beta: 0.3, Liars: 0.2, Risk: 1e-9}}
	if s.Files.Slice()[0].Checksum = sum; rule == job.Crash {
		s.Declaration.Byzantine, s.Declaration.Liars = false, 0
	}
	for _, change := range changes {
		change(&s)
	}
	j, err := job.New(s)
	check(t, err)
	return j
}

// about returns a fact about the first piece of the file, as a job with this checksum had that.
func about(sum dataset.Checksum, why Evidence) Fact {
	file := theFile
	file.Checksum = sum
	return Fact{File: &file, Len: 100, Hasher: job.Hasher{Kind: job.SHA256}, Hash: dataset.Hash{1}, Why: &why}
}

func TestWhatEachKindOfEvidenceIsWorth(t *testing.T) {
	var none dataset.Checksum
	crash, quorum, direct, hashed := jobOf(t, job.Crash, none), jobOf(t, job.Quorum, none), jobOf(t, job.Direct, none), jobOf(t, job.Checksum, hash)
	exact := jobOf(t, job.Quorum, none, func(s *job.Spec) { s.Declaration.ExactReads = true })
	read := func(by Reader) Fact { return about(none, Evidence{Kind: Read, Reader: by}) }
	voted := func(change func(*Evidence)) []Fact {
		why := Evidence{Kind: Voted, Job: 7, Liars: 0.2, Risk: 1e-9}
		change(&why)
		return []Fact{about(none, why)}
	}
	quorate, told := voted(func(*Evidence) {}), about(none, Evidence{Kind: Told})
	summed, sealed := about(hash, Evidence{Kind: Summed}), about(none, Evidence{Kind: Sealed, Seal: 3})
	failure := func(why Reason) []Retraction { return []Retraction{{Why: why, File: summed.File}} }
	unpinned, finished := about(none, Evidence{Kind: Read, Reader: self, Unpinned: true, Final: true}), about(none, Evidence{Kind: Sealed, Seal: 3, Final: true})
	directlyHashed := jobOf(t, job.Direct, hash)
	sure, awaitsVotes, held := Verdict{Standing: Settled, Confirmed: true}, Verdict{Standing: Settled, Own: true}, Verdict{Standing: Provisional}
	for name, c := range map[string]struct {
		job         *job.Job
		facts       []Fact
		retractions []Retraction
		want        Verdict
	}{
		"no fact":                          {job: crash},
		"an unknown kind":                  {job: crash, facts: []Fact{about(none, Evidence{Kind: 99})}},
		"a peer's word, where none lies":   {job: crash, facts: []Fact{told}, want: sure},
		"a peer's word, among liars":       {job: quorum, facts: []Fact{told}},
		"a peer's word, with a hash":       {job: hashed, facts: []Fact{told}, want: held},
		"an own read":                      {job: quorum, facts: []Fact{read(self)}, want: awaitsVotes},
		"an own read under an old key":     {job: quorum, facts: []Fact{read(Reader{"p0", 99})}, want: awaitsVotes},
		"an own read under an old name":    {job: quorum, facts: []Fact{read(Reader{"old", 10})}, want: awaitsVotes},
		"a read from before --exact-reads": {job: exact, facts: []Fact{read(self)}, want: held},
		"a read under --exact-reads":       {job: exact, facts: []Fact{about(none, Evidence{Kind: Read, Reader: self, ExactReads: true})}, want: awaitsVotes},
		"another member's read":            {job: quorum, facts: []Fact{read(other)}, want: held},
		"its key under this member's name": {job: quorum, facts: []Fact{read(Reader{"p0", 11})}, want: held},
		"nobody's read":                    {job: quorum, facts: []Fact{read(Reader{})}, want: held},
		"nobody's read, directly":          {job: direct, facts: []Fact{read(Reader{})}, want: Verdict{Standing: Settled}},
		"a read that may be of another":    {job: crash, facts: []Fact{about(none, Evidence{Kind: Read, Unpinned: true})}},
		"such a read, and a dropped hash":  {job: crash, facts: []Fact{about(none, Evidence{Kind: Read, Unpinned: true}), about(hash, Evidence{Kind: Summed, Mirrored: true})}},
		"such a read, and a new hash":      {job: directlyHashed, facts: []Fact{unpinned}},
		"a sealed read, and a new hash":    {job: directlyHashed, facts: []Fact{unpinned, finished}, want: Verdict{Standing: Settled, Own: true, Doubted: true}},
		"a seal alone, and a new hash":     {job: directlyHashed, facts: []Fact{finished}},
		"a misread":                        {job: quorum, facts: []Fact{read(self)}, retractions: failure(Misread)},
		"a read after a misread":           {job: quorum, facts: []Fact{about(none, Evidence{Kind: Read, Reader: self, At: 1})}, retractions: failure(Misread), want: awaitsVotes},
		"a quorum":                         {job: quorum, facts: quorate, want: Verdict{Standing: Settled, Confirmed: true, Risky: true}},
		"a quorum, directly":               {job: direct, facts: quorate},
		"a quorum against fewer liars":     {job: quorum, facts: voted(func(e *Evidence) { e.Liars = 0.1 })},
		"a quorum at more risk":            {job: quorum, facts: voted(func(e *Evidence) { e.Risk = 1e-6 })},
		"a quorum under --exact-reads":     {job: quorum, facts: voted(func(e *Evidence) { e.ExactReads = true })},
		"a quorum under known orders":      {job: quorum, facts: voted(func(e *Evidence) { e.OrdersKnown = true })},
		"a quorum under an unproven seed":  {job: quorum, facts: voted(func(e *Evidence) { e.SeedUnproven = true }), want: held},
		"a quorum by a forgeable root":     {job: quorum, facts: voted(func(e *Evidence) { e.Forgeable = true })},
		"another member's lone read":       {job: quorum, facts: voted(func(e *Evidence) { e.Kind, e.Reader = Unopposed, other })},
		"a refuted quorum":                 {job: quorum, facts: quorate, retractions: []Retraction{{Why: Refuted, Job: 7}}},
		"an imported quorum, refuted":      {job: quorum, facts: quorate, retractions: []Retraction{{Why: Refuted, Job: 8}}},
		"a later job's refutation":         {job: quorum, facts: voted(func(e *Evidence) { e.Risk, e.Final = 0, true }), retractions: []Retraction{{Why: Refuted, Job: 8}}, want: sure},
		"an unknown retraction":            {job: crash, facts: []Fact{told}, retractions: failure(99)},
		"an overwritten file":              {job: crash, facts: []Fact{told}, retractions: failure(Overwritten)},
		"a file that failed":               {job: crash, facts: []Fact{told}, retractions: failure(SumFailed)},
		"a hash that may be a slip":        {job: crash, facts: []Fact{told}, retractions: failure(HashFailed), want: Verdict{Disputed: true}},
		"a finished copy, and a slip":      {job: crash, facts: []Fact{about(none, Evidence{Kind: Told, Final: true})}, retractions: failure(HashFailed), want: sure},
		"a hash":                           {job: quorum, facts: []Fact{summed}, want: sure},
		"a hash, directly":                 {job: direct, facts: []Fact{summed}},
		"a hash by a forgeable root":       {job: quorum, facts: []Fact{about(hash, Evidence{Kind: Summed, Forgeable: true})}},
		"a hash at another mirror":         {job: quorum, facts: []Fact{about(hash, Evidence{Kind: Summed, Mirrored: true})}},
		"another hash":                     {job: hashed, facts: []Fact{about(otherHash, Evidence{Kind: Summed})}, want: held},
		"a weak sum":                       {job: quorum, facts: []Fact{about(weakSum, Evidence{Kind: Summed}), told}},
		"a seal":                           {job: quorum, facts: []Fact{sealed}, want: sure},
		"a contradicted seal":              {job: quorum, facts: []Fact{sealed}, retractions: []Retraction{{Why: Contradicted, Seal: 3, File: &dataset.File{Name: "b"}}}},
		"a guess, with no hash":            {job: crash, facts: []Fact{about(hash, Evidence{Kind: Told, Guessed: true})}, want: Verdict{Standing: Quarantined, Sum: hash}},
		"another host":                     {job: crash, facts: []Fact{about(none, Evidence{Kind: Told, Origin: Origin{Host: "b"}})}, want: Verdict{OtherHost: "b"}},
	} {
		if got := NewJudge(c.job, Terms{Self: self, Host: "a"}, c.retractions).Judge(0, c.facts); got != c.want {
			t.Errorf("%s: the verdict is %+v, not %+v", name, got, c.want)
		}
	}
}

func randomFacts(r *rand.Rand) (all []Fact, retractions []Retraction) {
	sums, coin := []dataset.Checksum{{}, hash, otherHash, weakSum}, func() bool { return r.IntN(5) == 0 }
	for range r.IntN(5) {
		f := about(sums[r.IntN(4)], Evidence{Kind: Kind(1 + r.IntN(6)), At: r.Int64N(3), Job: ID(r.IntN(2)), Reader: []Reader{{}, self, other}[r.IntN(3)],
			Liars: r.Float64() / 2, Guarded: coin(), Exposed: coin(), Partial: coin(), Unpinned: coin(), Guessed: coin(), Forgeable: coin(), Final: coin()})
		if coin() {
			f.File.Name = "renamed"
		}
		all = append(all, f)
	}
	for range r.IntN(3) {
		retractions = append(retractions, Retraction{Why: Reason(1 + r.IntN(8)), At: r.Int64N(3), Job: ID(r.IntN(2)), File: about(sums[1+r.IntN(3)], Evidence{}).File})
	}
	return all, retractions
}

// So the order of earlier runs cannot matter, a lost fact costs only a fetch, and only a lost retraction can give too much trust.
func TestAStandingFollowsFromTheFactsInAnyOrderAndNoLossOfOneRaisesIt(t *testing.T) {
	jobs := []*job.Job{jobOf(t, job.Crash, hash), jobOf(t, job.Crash, dataset.Checksum{}), jobOf(t, job.Quorum, weakSum), jobOf(t, job.Checksum, hash), jobOf(t, job.Direct, hash)}
	for seed := range uint64(20_000) {
		r := rand.New(rand.NewPCG(seed, 0))
		j, terms := jobs[r.IntN(len(jobs))], Terms{Self: self, ReadTwice: r.IntN(2) == 0}
		all, retractions := randomFacts(r)
		full := NewJudge(j, terms, retractions).Judge(0, all)
		slices.Reverse(all)
		slices.Reverse(retractions)
		if again := NewJudge(j, terms, retractions).Judge(0, all); again.Standing != full.Standing || again.Own != full.Own || again.Confirmed != full.Confirmed {
			t.Fatalf("seed %d: the verdict is %+v in one order, and %+v in another", seed, full, again)
		}
		if fewer := NewJudge(j, terms, retractions).Judge(0, all[min(1, len(all)):]); fewer.Standing > full.Standing || fewer.Own && !full.Own {
			t.Fatalf("seed %d: the loss of a fact raises %+v to %+v", seed, full, fewer)
		}
		if unretracted := NewJudge(j, terms, nil).Judge(0, all); full.Standing == Settled && unretracted.Standing != Settled {
			t.Fatalf("seed %d: a retraction raises %+v to %+v", seed, unretracted, full)
		}
	}
}

func TestTheLogOfAFinishedCopyDoesNotGrowFromSyncToSync(t *testing.T) {
	l, j := newLog(t), jobOf(t, job.Quorum, dataset.Checksum{})
	gone := about(hash, Evidence{Kind: Read})
	gone.File.Version = "0"
	check(t, l.Add(gone, about(dataset.Checksum{}, Evidence{Kind: Read, Reader: self})))
	for night := range 5 {
		check(t, l.Add(about(dataset.Checksum{}, Evidence{Kind: Voted, Liars: 0.2, Job: ID(night)})))
		check(t, l.Compact(j, Terms{}, func(int, int64, []byte) error { return fs.ErrNotExist }, nil))
		kept, summary := scanAll(t, l)
		if len(kept) != 2 || !summary.Compacted || slices.ContainsFunc(kept, func(f Fact) bool { return !f.Why.Final || f.File.Version != "1" }) {
			t.Fatalf("after sync %d it has %d facts, and %+v", night, len(kept), summary)
		}
	}
}

func TestAnIndexGivesBackEachFilesFactsThoughMostLieOnDisk(t *testing.T) {
	const files = 40_000
	all, x := manyFacts(files), NewIndex(files)
	defer x.Close()
	for n := range 2 * files {
		x.Add(n%files, all[n%files*2+n/files:][:1])
	}
	for file := 0; file < files; file += 97 {
		got, err := x.Of(file)
		if check(t, err); len(got) != 2 || *got[0].File != *all[2*file].File || got[0].Off != 50 || got[1].Off != 0 || got[1].Hash != all[2*file].Hash {
			t.Fatalf("file %d has %+v", file, got)
		}
	}
	if x.spilt == 0 || len(x.tail) > indexBytes {
		t.Errorf("%d bytes are on the disk, and %d in memory", x.spilt, len(x.tail))
	}
}
