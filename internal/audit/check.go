package audit

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Promise is one of those in cmd/audit/README.md.
type Promise string

// The promises that a record can break.
const (
	ExactCopy       Promise = "exact-copy"
	WholeOutput     Promise = "whole-output"
	DoneIsFinal     Promise = "done-is-final"
	SavedByDone     Promise = "saved-by-done"
	SavedIsKept     Promise = "saved-is-kept"
	NeverReread     Promise = "never-reread"
	PaidOnce        Promise = "paid-once"
	ReadBound       Promise = "read-bound"
	MaxReads        Promise = "max-reads"
	TrueCount       Promise = "true-count"
	RightRule       Promise = "right-rule"
	NoFalseGuilt    Promise = "no-false-guilt"
	Finishes        Promise = "finishes"
	Stays           Promise = "stays"
	Leaves          Promise = "leaves"
	ExitStatus      Promise = "exit-status"
	BoundedMemory   Promise = "bounded-memory"
	OnlyMembersRead Promise = "only-members-read"
	StageStopsPeers Promise = "stage-stops-peers"
)

const (
	memoryLimit = 256 << 20
	// A peer reports progress once a second while it runs. After this many reports
	// it has had its two seconds, however long it was paused or starved.
	reportsToSync = 4
	// No peer gives up on a request this soon, so two that are this close were both meant.
	atOnce = 5 * time.Second
	// Reports that were read late come in a burst, so the clock must agree.
	timeToSync = 2 * time.Second
)

// A Violation is the first time that a peer broke a promise.
type Violation struct {
	Promise Promise
	Peer    string
	At      time.Duration
	How     string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s at %.3fs %s", v.Promise, v.Peer, v.At.Seconds(), v.How)
}

// A Verdict is what Check found.
type Verdict struct {
	Violations []Violation
	MostReads  int // by an honest peer, on one disk
	Counts     map[string]int
}

// Check holds a record against every promise.
func Check(t Terms, entries []Entry) Verdict {
	v := Verdict{Counts: map[string]int{}}
	peers := map[string]*history{}
	for _, name := range t.Honest {
		peers[name] = newHistory(&t, &v, name)
	}
	ended := false
	for _, e := range entries {
		if e.Kind == Fault {
			v.Counts[e.Text]++
		} else {
			v.Counts[string(e.Kind)]++
		}
		if e.Kind == Deadline || e.Kind == Published || e.Kind == StageEnded {
			ended = e.Kind == Deadline || ended && e.Kind == StageEnded
			for _, name := range t.Honest {
				peers[name].take(e)
			}
		} else if h := peers[e.Peer]; h != nil {
			h.take(e)
			if e.Kind == Exited && e.N == 0 {
				h.left(peers)
			}
		}
	}
	if !ended {
		v.Violations = append(v.Violations, Violation{Promise: Finishes, How: "the record has no end"})
	}
	return v
}

// A history follows one honest peer through the record.
type history struct {
	terms   *Terms
	verdict *Verdict
	name    string
	at      time.Duration
	broken  []Promise

	run    runHistory
	disk   diskHistory
	copied diskHistory
	output Entry // as last seen

	versions   []string // the SHA-256 of each so far
	everServed map[int]bool
}

func newHistory(t *Terms, v *Verdict, name string) *history {
	return &history{terms: t, verdict: v, name: name, disk: newDiskHistory(), versions: []string{t.SHA256}, everServed: map[int]bool{}}
}

// runHistory is what ends with a process.
type runHistory struct {
	began    time.Duration
	ceiling  int
	alone    bool
	mistaken bool
	version  int // the vault's, when it began
	exited   bool
	saved    map[int]bool
	reports  int
	fresh    map[int]moment // when each chunk was served
	last     map[int]Entry  // how each chunk was last served
	done     bool
	doneAs   Entry // the output at that time
	signal   string
	full     bool
	member   bool    // it has said so
	reader   bool    // it has asked for data
	named    bool    // it has said which job it works on
	early    []Entry // what it was served before that was heard, as stage passes events on late
}

type moment struct {
	at      time.Duration
	reports int // of progress, so far
}

// diskHistory is what ends with a disk.
type diskHistory struct {
	saved   map[int]time.Duration // when each chunk was first called saved
	paid    map[int]time.Duration // when it had had time enough to make a served chunk durable
	served  map[int]bool
	syncs   [2]time.Duration // when it last reported something saved, and so had synced, and the time before that; the older is first
	reads   int
	counted int           // of those, the ones that a living process asked for
	atStake map[int]Entry // what the process that last lost power had been served
	lost    int           // of those, the ones that were served again
	job     string        // the last that was begun on it
	damaged bool          // and not yet called done again
	needy   bool          // damaged or rolled back, and no process has begun on it since
	version int           // the vault's, when a process last began on it
	whole   int           // one more than the version that was last called done on it; 0 if none was
}

func newDiskHistory() diskHistory {
	return diskHistory{saved: map[int]time.Duration{}, paid: map[int]time.Duration{}, served: map[int]bool{}}
}

func (d diskHistory) clone() diskHistory {
	d.saved, d.paid, d.served = maps.Clone(d.saved), maps.Clone(d.paid), maps.Clone(d.served)
	d.atStake = maps.Clone(d.atStake)
	return d
}

func (h *history) broke(p Promise, format string, args ...any) {
	if !slices.Contains(h.broken, p) {
		h.broken = append(h.broken, p)
		h.verdict.Violations = append(h.verdict.Violations, Violation{p, h.name, h.at, fmt.Sprintf(format, args...)})
	}
}

func (h *history) take(e Entry) {
	h.at = e.At
	if h.run.mistaken && (e.Kind == Start || e.Kind == Saved) {
		return // it speaks of another job
	}
	switch e.Kind {
	case Published:
		h.versions = append(h.versions, e.Text)
		h.forgetVersion()
		h.forgetReads()
	case Deadline:
		if e.Peer == h.name || e.Peer == "" && !slices.Contains(h.terms.Dead, h.name) {
			h.deadline()
		}
	case Member:
		if h.run.member = true; slices.Contains(h.terms.Followers, h.name) {
			h.broke(OnlyMembersRead, "calls itself a member, but is not on the roster")
		}
	case Job:
		h.beginJob(e.Text)
	case StageEnded:
		h.stageEnded(e)
	case Outlived:
		h.broke(StageStopsPeers, "still runs, though its stage has ended")
	case Launched:
		h.run = runHistory{began: e.At, ceiling: e.N, version: len(h.versions) - 1, saved: map[int]bool{}, fresh: map[int]moment{}, last: map[int]Entry{}}
		if h.disk.version != h.run.version {
			h.forgetVersion()
		}
		h.disk.version, h.disk.needy = h.run.version, false
	case Alone:
		h.run.alone = true
	case Mistaken:
		h.run.mistaken = true
	case Start:
		if e.Text != h.terms.Rule && !h.outdated() { // or it may have seen one version's files and another's seal
			h.broke(RightRule, "follows the %s rule, not the %s rule", e.Text, h.terms.Rule)
		}
	case Progress:
		h.progress()
	case Served:
		if h.terms.Form == byStage && !h.run.named && h.run.reports == 0 && !h.run.exited {
			h.run.early = append(h.run.early, e)
		} else {
			h.served(e)
		}
	case Unconfirmed:
		clear(h.run.fresh)
	case PowerLost: // no program can keep a read while its disk has yet to answer a sync
		maps.DeleteFunc(h.disk.paid, func(_ int, when time.Duration) bool { return when > h.disk.syncs[0] })
		h.disk.atStake, h.disk.lost = maps.Clone(h.run.last), 0
	case Saved:
		h.disk.syncs = [2]time.Duration{h.disk.syncs[1], e.At}
		for chunk := range e.Ranges.set() {
			h.run.saved[chunk] = true
			if _, ok := h.disk.saved[chunk]; !ok && (chunk < h.terms.Steady || !h.outdated()) {
				h.disk.saved[chunk] = e.At
			}
		}
	case OnDisk:
		h.kept(e.Ranges.set(), "its folder lacks the true bytes")
	case Output:
		h.sawOutput(e)
	case Counted:
		// A new version, or a new job after done, begins a new count.
		if len(h.versions) == 1 && h.disk.whole == 0 && h.terms.Form != withDatasets && e.N < h.disk.counted {
			h.broke(TrueCount, "says done after %d reads, but was served %d", e.N, h.disk.counted)
		}
	case Done:
		h.done()
	case Convicted:
		if slices.Contains(h.terms.Honest, e.Text) {
			h.broke(NoFalseGuilt, "convicts %s, who is honest", e.Text)
		}
	case Memory:
		if e.N > memoryLimit {
			h.broke(BoundedMemory, "has used %d MiB", e.N>>20)
		}
	case Signalled:
		h.run.signal = e.Text
	case DiskFull:
		h.run.full = true
	case Exited:
		h.exited(e.N)
	case Copied:
		h.copied = h.disk.clone()
	case RolledBack:
		h.disk = h.copied.clone()
		h.disk.needy = true
		if h.disk.version < len(h.versions)-1 {
			h.forgetReads()
		}
	case Damaged:
		version := h.disk.version
		h.disk = newDiskHistory()
		h.disk.damaged, h.disk.needy, h.disk.version = true, true, version
	}
}

// outdated reports whether the vault has changed since the process began.
func (h *history) outdated() bool { return h.run.version < len(h.versions)-1 }

// forgetVersion starts a new bill. What was saved of the file that never changes still counts.
func (h *history) forgetVersion() {
	d := &h.disk
	maps.DeleteFunc(d.saved, func(chunk int, _ time.Duration) bool { return chunk >= h.terms.Steady })
	clear(h.run.fresh)
	d.paid, d.served, d.reads, d.atStake = map[int]time.Duration{}, map[int]bool{}, 0, nil
}

// forgetReads has the peer owe a read of its own for each chunk of the file that changes.
func (h *history) forgetReads() {
	maps.DeleteFunc(h.everServed, func(chunk int, _ bool) bool { return chunk >= h.terms.Steady })
}

func (h *history) deadline() {
	if !h.run.done || h.outdated() {
		h.broke(Finishes, "is not done")
	} else if h.terms.Leaves && !h.run.exited {
		h.broke(Leaves, "is done, but has not exited")
	}
}

// left follows an exit with status 0. Under the direct rule nobody needs anybody.
func (h *history) left(peers map[string]*history) {
	for _, name := range h.terms.Honest {
		if peers[name].disk.needy && h.run.signal == "" && h.terms.Rule != "direct" {
			h.broke(Stays, "leaves before %s, which lost its copy, has begun", name)
		}
	}
}

func (h *history) progress() {
	h.judgeEarlyReads()
	h.run.reports++
	for chunk, then := range h.run.fresh {
		if h.run.reports-then.reports >= reportsToSync && h.at-then.at >= timeToSync && !h.run.full && h.run.signal == "" {
			h.disk.paid[chunk] = h.at
			delete(h.run.fresh, chunk)
		}
	}
}

func (h *history) served(e Entry) {
	d, bytes := &h.disk, e.N
	if e.Rest {
		bytes = ^e.N // each side of a part's end is paid for once
	}
	if when, ok := d.saved[e.N]; ok && when < e.Asked {
		h.broke(NeverReread, "reads chunk %d, which it called saved at %.3fs", e.N, when.Seconds())
	} else if when, ok := d.paid[bytes]; ok && when < e.Asked {
		h.broke(PaidOnce, "reads chunk %d again, seconds after it was served", e.N)
	} else if last, again := h.run.last[bytes]; ok && again && e.Asked < last.At && (e.Asked-last.Asked).Abs() < atOnce {
		h.broke(PaidOnce, "asks for chunk %d twice at once", e.N)
	}
	if h.run.fresh != nil && e.Asked > h.run.began && !h.outdated() { // and not by a process that is now dead
		h.run.fresh[bytes], h.run.last[bytes] = moment{e.At, h.run.reports}, e
		if !h.run.exited || !d.needy { // a dead process's last answers may come after its disk has been replaced
			d.counted++
		}
		h.run.reader = h.run.reader || e.N < h.terms.Chunks
	}
	if e.Text != replaced || e.N < h.terms.Steady {
		h.everServed[e.N] = true
	}
	d.served[e.N] = true
	d.reads++
	h.verdict.MostReads = max(h.verdict.MostReads, d.reads)
	// A read that a fault cut short may be repeated; PaidOnce limits that.
	if len(d.served) > h.terms.Bound || d.reads > 2*h.terms.Bound {
		h.broke(ReadBound, "has made %d reads of %d chunks, against a bound of %d", d.reads, len(d.served), h.terms.Bound)
	}
	if _, again := d.atStake[bytes]; again {
		delete(d.atStake, bytes)
		if d.lost++; h.terms.PowerCut > 0 && d.lost > h.terms.PowerCut {
			h.broke(ReadBound, "lost over %d reads to one power cut", h.terms.PowerCut)
		}
	}
	if h.run.ceiling > 0 && d.reads > h.run.ceiling {
		h.broke(MaxReads, "passes its ceiling of %d", h.run.ceiling)
	}
}

// lacking lists the chunks that were called saved and are not in has, in order.
func (h *history) lacking(has map[int]bool) []int {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.disk.saved)), func(chunk int) bool { return has[chunk] })
}

func (h *history) kept(has map[int]bool, but string) {
	if lost := h.lacking(has); len(lost) > 0 {
		h.broke(SavedIsKept, "called chunk %d saved at %.3fs, but %s", lost[0], h.disk.saved[lost[0]].Seconds(), but)
	}
}

func (h *history) sawOutput(e Entry) {
	h.output = e
	switch {
	case h.run.done && !h.disk.damaged && (e.Text != h.run.doneAs.Text || e.N != h.run.doneAs.N):
		h.broke(DoneIsFinal, "has an output that changed after done")
	case e.Text != "" && !slices.Contains(h.versions, e.Text) && !h.disk.damaged:
		h.broke(WholeOutput, "has something else at its output path")
	case slices.Index(h.versions, e.Text)+1 < h.disk.whole:
		h.broke(WholeOutput, "has an older copy than it called done, or none")
	}
}

// done follows an Output that was taken when the peer said it.
func (h *history) done() {
	h.run.done, h.run.doneAs, h.disk.damaged = true, h.output, false
	h.disk.whole = slices.Index(h.versions, h.output.Text) + 1
	if h.disk.whole <= h.run.version {
		h.broke(ExactCopy, "says done, but its output's hash is %q", h.output.Text)
	}
	for chunk := range h.terms.Chunks {
		if !h.run.saved[chunk] {
			h.broke(SavedByDone, "says done, but never that chunk %d is saved", chunk)
		}
		if h.terms.Rule == "direct" && !h.everServed[chunk] && (chunk < h.terms.Steady || !h.outdated()) {
			h.broke(RightRule, "did not read chunk %d itself", chunk)
		}
	}
}

func (h *history) exited(status int) {
	r := &h.run
	r.exited = true
	h.judgeEarlyReads()
	if r.alone {
		h.kept(r.saved, "does not say so again after a restart")
	}
	// Only now have all its events been heard.
	if r.reader && !r.member && h.terms.Rule != "direct" && (h.terms.Form == withFollowers || h.terms.Form == withSeats) {
		h.broke(OnlyMembersRead, "has read data, but never called itself a member")
	}
	switch {
	case h.terms.Form == byStage: // whose own status counts
	case r.signal == "kill" && status == -1:
	case r.signal == "term" && status == -1 && r.reports == 0 && !r.done: // before it could catch signals
	case h.terms.Form == withDatasets:
		if r.signal != "term" || status != 0 {
			h.broke(ExitStatus, "is an agent, and exits with status %d after the signal %q", status, r.signal)
		}
	case r.done && status == 0:
	case !r.done && status == 1 && (r.signal != "" || r.full || r.mistaken || h.outdated()):
	default:
		h.broke(ExitStatus, "exits with status %d; done: %t", status, r.done)
	}
}

// beginJob starts a new bill for each roster that 'mete stage' hands out. What was saved or paid for still counts.
func (h *history) beginJob(id string) {
	d := &h.disk
	if h.terms.Form == byStage && id != d.job {
		clear(h.run.fresh)
		d.served, d.reads, d.atStake = map[int]bool{}, 0, nil
	}
	if id != d.job && slices.Contains(h.versions, h.output.Text) { // the last job finished, even if it was stopped before it could say so
		d.counted = 0
	}
	d.job, h.run.named = id, true
	h.judgeEarlyReads()
}

func (h *history) judgeEarlyReads() {
	for _, e := range h.run.early {
		h.served(e)
	}
	h.run.early = nil
}

func (h *history) stageEnded(e Entry) {
	switch {
	case e.N == 0 && !h.run.done:
		h.broke(ExitStatus, "is not done, but its stage exits with status 0")
	case e.N != 0 && (e.Text == "" || e.N > 1):
		h.broke(ExitStatus, "has a stage that exits with status %d after the signal %q", e.N, e.Text)
	}
}

func (r Ranges) set() map[int]bool {
	set := map[int]bool{}
	for _, span := range r {
		for chunk := span[0]; chunk < span[1]; chunk++ {
			set[chunk] = true
		}
	}
	return set
}
