package facts

import (
	"math"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/source"
)

// Terms are all that a verdict depends on, besides the job, the facts and the retractions.
type Terms struct {
	// Self is the member that this peer is.
	Self Reader
	// Host is where the vault is reached, and Mirror is the operator's word that other hosts have the same objects.
	Host   string
	Mirror bool
	// Mount is zero unless the job's versions are change times on a local disk.
	Mount dataset.Mount
	// These are as in depot.Policy.
	ReadTwice, ReadOnce, SumsWaived, HashWasWrong bool
}

// For returns the terms that bear on a job's verdicts. A seal judges bytes from any mount.
func (t Terms) For(j *job.Job) Terms {
	if len(j.SealPages) > 0 {
		t.Mount = dataset.Mount{}
	}
	return t
}

// A Standing says what a job may do with some bytes.
type Standing uint8

// The standings, from the worst to the best.
const (
	Missing     Standing = iota // the job may not use the bytes
	FirstRead                   // the bytes stand for the first of the two reads that the job needs
	Quarantined                 // the bytes may be used only if the file matches Verdict.Sum with them
	Provisional                 // the job may hold the bytes until its seal, its hash or a quorum has judged them
	Settled
)

// A Verdict is what a job makes of some bytes.
type Verdict struct {
	Standing Standing
	// Own means that this member has read the bytes from the vault, so that it may cast that read as its vote.
	Own bool
	// Confirmed means that settled bytes need no more votes.
	Confirmed bool
	// Summed means that the bytes have matched the checksum that the job has for the file.
	Summed bool
	// Doubted means that settled bytes may be wrong, and are settled only because the job's checksum will show that.
	Doubted bool
	// Guess means that the bytes may be those of another file or version.
	Guess bool
	// ByHash means that only the job's hash has led to the bytes. If that is stale, they are not those of the file's version.
	ByHash bool
	// Exposed, Risky and Open say what the job's own evidence inherits from settled bytes: a single read over a
	// distrusted path, a quorum that rested on the reader orders, and the word of a node that may have been on no roster.
	Exposed, Risky, Open bool
	// Sum is an earlier job's checksum, which could bear quarantined bytes out.
	Sum dataset.Checksum
	// Disputed means that all that is against the bytes is the failure of a hash that the operator gave.
	Disputed bool
	// OtherHost, if not empty, is the host that had these bytes under a version that need not mean the same on this job's.
	OtherHost string
}

// A Judge decides how far a job may believe saved bytes. It is pure: a verdict follows from the
// facts and the retractions alone, whatever their order, and whichever jobs have come between.
type Judge struct {
	Terms
	job    *job.Job
	seal   ID
	byName map[string]*named
	wide   []Retraction // those that may cover any file
}

// NewJudge returns the Judge for a job.
func NewJudge(j *job.Job, t Terms, retractions []Retraction) *Judge {
	judge := &Judge{Terms: t.For(j), job: j, seal: SealOf(j), byName: map[string]*named{}}
	for _, r := range retractions {
		if r.Why == FirstMounted {
			if uint64(r.Job) != t.Mount.ID {
				judge.Mount.Booted = math.MaxInt64
			}
			continue
		} else if r.File == nil || r.Why == Contradicted {
			judge.wide = append(judge.wide, r)
			continue
		} else if judge.byName[r.File.Name] == nil {
			judge.byName[r.File.Name] = new(named)
		}
		judge.byName[r.File.Name].add(r)
	}
	for _, n := range judge.byName {
		n.index()
	}
	return judge
}

// Signs reports whether a job's members sign what they have read, so that a wrong read would convict its reader.
func Signs(j *job.Job) bool { return j.Rule.Signed() && j.Liars > 0 }

// Credulous reports whether a job takes any one member's word.
func Credulous(j *job.Job) bool { return j.Rule == job.Crash || j.Rule.Signed() && j.Liars == 0 }

// TakesAnyWord reports whether a job takes the word of nodes that are on no roster.
func TakesAnyWord(j *job.Job) bool {
	return Credulous(j) && (j.Seats || !j.Declaration.Byzantine && len(j.Keys) > j.Peers)
}

// Doubts reports whether a job must reckon with a liar who could have forged some evidence.
func Doubts(j *job.Job, why *Evidence) bool {
	return why.Forgeable && (!Credulous(j) || j.Declaration.Byzantine && !j.Seats && !why.Rostered)
}

// AwaitsHash reports whether a job can hold pieces of a file as provisional, until the file's hash settles them.
func AwaitsHash(j *job.Job, file int) bool { return Signs(j) && !j.ByQuorum(file) }

// Proves reports whether bytes that match a checksum are right, whoever sent them.
func Proves(sum dataset.Checksum) bool { return sum.Trusted() && !sum.Presumed() }

// Judge gives the verdict on some bytes of one of the job's files. Each of the facts must name those very bytes, and cover them all.
// failed are checksums that the caller has just seen the file fail.
func (j *Judge) Judge(file int, facts []Fact, failed ...Retraction) Verdict {
	if j.job.Spoilt[file] {
		return Verdict{}
	}
	c := j.gather(file, facts)
	best := Verdict{}
	for _, f := range facts {
		v := j.weigh(file, f, c, failed)
		own, confirmed := best.Own || v.Own, best.Confirmed || v.Confirmed
		if v.outranks(best) {
			best = v
		}
		best.Own, best.Confirmed = own, confirmed
	}
	best.Summed = c.summed
	best.ByHash = best.Standing >= Provisional && j.seal == 0 && j.job.Files.At(file).Checksum.Trusted() &&
		!slices.ContainsFunc(facts, func(f Fact) bool { return j.TiesToVersion(file, f) })
	return best
}

func (v Verdict) outranks(other Verdict) bool {
	rank := func(v Verdict) (n int) {
		for _, good := range []bool{!v.Doubted, !v.Guess, v.Confirmed, !v.Risky, !v.Exposed, !v.Open, v.Disputed || v.OtherHost != ""} {
			if n *= 2; good {
				n++
			}
		}
		return int(v.Standing)<<8 | n
	}
	return rank(v) > rank(other)
}

// checks are what seals and checksums have said of some bytes.
type checks struct {
	summed  bool // they have matched the job's checksum
	checked bool // some checksum or seal would have shown damage
	matched bool // and that was not only presumed to be a checksum
	proved  bool // and it would have shown a forgery too
	pinned  bool // a seal has shown them to be of the file's version, but the job's checksum is news since
}

func (j *Judge) gather(file int, facts []Fact) (c checks) {
	want := j.job.Files.At(file).Checksum
	for _, f := range facts {
		sum := f.File.Checksum
		if f.Why.Kind != Summed && f.Why.Kind != Sealed || j.void(f) || Doubts(j.job, f.Why) {
			continue
		}
		rel := j.relate(file, f)
		summed := f.Why.Kind == Summed && sum.Known() && sum == want && rel >= tied
		c.pinned = c.pinned || f.Why.Kind == Sealed && rel == changed && j.hasHost(file, f)
		if summed || rel == same && j.hasHost(file, f) && j.job.Rule != job.Seal && (j.seal == 0 || f.Why.Seal == j.seal) {
			c.summed, c.checked = c.summed || summed, true
			c.matched = c.matched || f.Why.Kind == Sealed || !sum.Presumed()
			c.proved = c.proved || f.Why.Kind == Sealed || Proves(sum) && j.seal == 0
		}
	}
	return c
}

// weigh gives the verdict that one fact supports.
func (j *Judge) weigh(file int, f Fact, c checks, failed []Retraction) (v Verdict) {
	rel, why := j.relate(file, f), f.Why
	if rel == unrelated || why.Kind == Read && why.Forgeable && !Credulous(j.job) { // that may be no read of this peer's
		return v
	} else if j.seal != 0 {
		return j.weighUnderSeal(file, f, rel, c)
	} else if !c.proved && (why.Unpinned && !c.pinned || rel == guessed) { // a wrong guess would make the file fail at every peer, and cost their reads too
		return v
	} else if j.void(f) {
		if why.Kind != Read && AwaitsHash(j.job, file) { // which needs nobody's word
			v.Standing = Provisional
		}
		return v
	} else if why.Unpinned && !c.proved { // it is as good as the seal's word on its version, and no better
		rel = min(rel, changed)
	}
	enough := j.suffices(why) && (!Doubts(j.job, why) || Proves(j.job.Files.At(file).Checksum))
	v.Own = why.Kind == Read && (j.isOwnVote(why) && rel >= changed || j.isSelf(why.Reader) && c.proved)
	if c.proved { // the direct rule still wants a read
		if why.Kind == Read || j.job.Rule != job.Direct {
			v.Standing, v.Confirmed = Settled, true
		}
		return v
	}
	d := j.doubts(file, f, rel, c, failed)
	switch {
	case rel == same && !j.hasHost(file, f):
		return Verdict{OtherHost: why.Host}
	case d.disputed && !d.jobChecks:
		return Verdict{Disputed: enough}
	case enough && d.changed && j.readsAlone() && f.File.Checksum.Trusted() && Proves(j.job.Files.At(file).Checksum):
		// Either the first hash was a slip or the file has changed. If the new hash fails, only these bytes are read again.
		return Verdict{Standing: Quarantined, Sum: j.job.Files.At(file).Checksum}
	case enough && j.bears(file, d):
		v.Standing, v.Doubted, v.Guess = Settled, d.any(), d.guess
		v.Confirmed = why.Kind != Read || c.matched
		v.Exposed, v.Risky = why.Exposed && why.Guarded && !c.checked, why.Risk > 0 || why.OrdersKnown
		v.Open = why.Kind != Read && why.Forgeable && !why.Rostered
		return v
	case enough && why.Partial && d.once && !d.failed && !d.changed && !d.guess:
		return Verdict{Standing: FirstRead}
	case AwaitsHash(j.job, file):
		return Verdict{Standing: Provisional, Guess: d.guess}
	case enough && j.mayQuarantine(file, f, d):
		return Verdict{Standing: Quarantined, Sum: f.File.Checksum}
	case !d.any() && Signs(j.job) && (why.Kind == Read || why.SeedUnproven): // the bytes are kept, but cast no vote
		return Verdict{Standing: Provisional}
	}
	return Verdict{}
}

// weighUnderSeal needs no trust, since the seal will judge any bytes. It keeps out only those that are unlikely to pass.
func (j *Judge) weighUnderSeal(file int, f Fact, rel relation, c checks) (v Verdict) {
	why, void := f.Why, j.void(f)
	if j.job.Rule == job.Direct {
		if why.Kind != Read || void { // a read that was only guessed to be of this file will do, once the table has its hash
			return v
		} else if c.proved {
			return Verdict{Standing: Settled, Confirmed: true}
		}
	} else if why.Kind == Sealed && why.Seal == j.seal && rel == same && !void && !why.Forgeable {
		return Verdict{Standing: Settled, Confirmed: true}
	} else if why.Kind == Read && why.Guessed || why.Final && rel < tied && f.File.Name == j.job.Files.At(file).Name {
		return v // the file has probably changed, and the seal will find any pieces that have not by their hashes
	}
	return Verdict{Standing: Provisional, Guess: rel != same || void || why.Guessed}
}

// suffices reports whether evidence of this strength is enough to settle bytes under the job's rule.
func (j *Judge) suffices(why *Evidence) bool {
	declared := j.job.Declaration
	switch why.Kind {
	case Read:
		return !Signs(j.job) || j.isOwnVote(why)
	case Told, Summed, Sealed: // where the last two are proof, they are not weighed
		return why.Kind != Summed && Credulous(j.job) // a seal's word is as good as a peer's, and a weak checksum's is not
	case Voted, Unopposed:
		if Credulous(j.job) {
			return true
		}
		return Signs(j.job) && !why.Forgeable && why.Liars >= declared.Liars && why.Risk <= declared.Risk && (declared.ExactReads || !why.ExactReads) &&
			(j.job.TrustOrders || !why.OrdersKnown && !why.SeedUnproven) && (why.Kind == Voted || j.isOwnVote(why))
	}
	return false
}

// isOwnVote reports whether this member may cast a read as its vote. --exact-reads says nothing of
// the reads of a job without it, which may have come through the very cache that has since been removed.
func (j *Judge) isOwnVote(why *Evidence) bool {
	return j.isSelf(why.Reader) && (why.ExactReads || !j.job.Declaration.ExactReads || !Signs(j.job))
}

// isSelf reports whether this member made a read. It may have had another name or another key then, but not both.
// Any other read may have come with a copy of another member's disk, and must not become a second vote.
func (j *Judge) isSelf(r Reader) bool {
	if r.Key != 0 && (r.Key == j.Self.Key || slices.Contains(j.job.Keys, r.Key)) {
		return r.Key == j.Self.Key
	}
	return r.Name != "" && r.Name == j.Self.Name
}

// doubts are the ways in which bytes that nobody lied about may yet be wrong.
type doubts struct {
	once     bool // they were read only once, over a distrusted path
	failed   bool // their file has failed a checksum
	disputed bool // it has failed a hash that may have been a slip
	changed  bool // it may have changed under its version
	guess    bool // they may be another file's

	jobChecks bool // the job has a checksum for the file, which will not turn out to be none
	jobTies   bool // and that would show a wrong guess
}

func (d doubts) any() bool { return d.once || d.failed || d.changed || d.guess }

func (j *Judge) doubts(file int, f Fact, rel relation, c checks, failed []Retraction) doubts {
	why, had, want := f.Why, f.File.Checksum, j.job.Files.At(file).Checksum
	d := doubts{jobChecks: want.Known() && (!want.Presumed() || want == had), jobTies: Proves(want) || want.Known() && want == had}
	d.changed, d.guess = rel == changed && !c.summed, rel < changed || why.Guessed && !c.checked && !c.pinned
	if c.checked {
		return d
	}
	d.once = (why.Guarded || why.Partial) && !why.Twice && (j.ReadTwice || why.Exposed && why.Guarded && !j.ReadOnce)
	for r := range j.failures(f, failed) {
		// A job with a checksum or a seal may have taken what failed. Any other did not, but may have handed it on.
		if relied := had.Known() || why.Seal != 0; relied || why.At <= r.At && r.Why == SumFailed {
			d.failed = true
		} else if why.At <= r.At && !j.HashWasWrong {
			d.disputed = true
		}
		// A hash that is merely wrong outvotes nobody, so the file has probably changed.
		d.changed = d.changed || AwaitsHash(j.job, file) && slices.ContainsFunc(j.wide, func(o Retraction) bool {
			return o.Why == Outvoted && o.Job == r.Job && why.At <= max(o.At, r.At)
		})
	}
	d.disputed = d.disputed && !d.failed
	return d
}

// readsAlone reports whether this peer reads all that it lacks from the vault, so that no other waits for the pieces that it holds back.
func (j *Judge) readsAlone() bool { return j.job.Rule == job.Direct || j.job.Alone() }

// bears reports whether the job may settle bytes in spite of doubts: its checksum must catch any that are wrong, before a signature would spread them.
func (j *Judge) bears(file int, d doubts) bool {
	return !(d.any() && !d.jobChecks || d.guess && !d.jobTies || d.once && j.job.Unguarded(file) || (d.changed || d.guess) && Signs(j.job))
}

// mayQuarantine reports whether an earlier job's checksum is worth waiting for. Under an mtime, it may have been taken away because the file has changed.
func (j *Judge) mayQuarantine(file int, f Fact, d doubts) bool {
	is, had := j.job.Files.At(file), f.File.Checksum
	return !Signs(j.job) && !j.HashWasWrong && !d.failed && !d.changed && had.Known() && !had.Presumed() && !is.Checksum.Known() && !source.VersionIsMtime(is)
}
