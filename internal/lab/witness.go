package lab

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// A Promise names something that must hold for every honest peer in every run.
type Promise string

const (
	ExactCopy     Promise = "the output is exact"
	OutputFinal   Promise = "the output never changes after done"
	Finishes      Promise = "a running peer finishes"
	KeepsSaved    Promise = "saved chunks are not read again after a restart"
	ReportsSaved  Promise = "done follows saved events for every chunk"
	ConvictsLiars Promise = "only liars are convicted"
	RelaysTruth   Promise = "no forged byte is relayed"
	StaysUp       Promise = "a peer does not fail"
	SpeaksJSON    Promise = "standard output carries only events"
	ReadsDirectly Promise = "with half the fleet in doubt, a peer reads everything itself"
)

// A Breach is a broken promise.
type Breach struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// A witness follows one peer across its restarts. It takes the peer's events as
// claims, and holds them against the vault's meter and the disk.
type witness struct {
	truth  *truth
	output string
	liars  map[string]bool

	mu sync.Mutex
	testimony
	kept     *bitset.BitSet // saved by earlier processes, on the disk that the peer has now
	saved    *bitset.BitSet // saved according to the present process
	read     *bitset.BitSet // ever billed
	spoilt   bool           // the lab has damaged its disk at some time
	finished stamp          // the output at the first done since it was last damaged; nil before
}

// A testimony is what a witness has seen so far.
type testimony struct {
	doneAt     time.Time // zero unless the present process has said done
	exact      bool      // the output was hashed after done, and was right
	damaged    bool      // the lab has spoilt the disk, and the peer has not said done since
	diskLosses int
	deliveries Deliveries // to other peers, by their wiretaps
	breaches   []Breach   // the first of each promise

	// The peer's own word, for people to read.
	rule      string
	held      float64
	waiting   string
	convicted []Conviction
}

// A Conviction is one peer's verdict on another.
type Conviction struct {
	Peer   string `json:"peer"`
	Reason string `json:"reason"`
}

func (w *witness) convictions() []Conviction {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.convicted)
}

func newWitness(t *truth, output string, liars map[string]bool) *witness {
	return &witness{truth: t, output: output, liars: liars, kept: bitset.New(0), saved: bitset.New(0), read: bitset.New(0)}
}

func (w *witness) testify() testimony {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.testimony
}

// breach needs w.mu.
func (w *witness) breach(p Promise, format string, args ...any) {
	if !slices.ContainsFunc(w.breaches, func(b Breach) bool { return b.Promise == p }) {
		w.breaches = append(w.breaches, Breach{p, fmt.Sprintf(format, args...)})
	}
}

// started begins a new process's account. The last one's events and vault requests must have ended.
func (w *witness) started() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.kept.InPlaceUnion(w.saved)
	w.saved.ClearAll()
	w.doneAt, w.waiting = time.Time{}, ""
}

// heard takes one line of the peer's standard output.
func (w *witness) heard(line []byte) {
	var e struct {
		Event  string
		Ranges [][2]int64
		Rule   string
		Held   float64 `json:"held_bytes"`
		Total  float64 `json:"total_bytes"`
		Conviction
	}
	err := json.Unmarshal(line, &e)
	w.mu.Lock()
	defer w.mu.Unlock()
	if e.Event == "" || err != nil && (e.Event == "saved" || e.Event == "convicted") {
		w.breach(SpeaksJSON, "%.80q", line)
		return
	}
	switch e.Event {
	case "start":
		w.rule = e.Rule
	case "progress":
		w.held = e.Held / max(e.Total, 1)
	case "waiting":
		w.waiting = e.Reason
	case "saved":
		for _, r := range e.Ranges {
			for chunk := max(r[0], 0); chunk < min(r[1], w.truth.chunks); chunk++ {
				w.saved.Set(uint(chunk))
			}
		}
	case "convicted":
		if !w.liars[e.Peer] {
			w.breach(ConvictsLiars, "convicted %q, which is honest: %s", e.Peer, e.Reason)
		}
		if !slices.ContainsFunc(w.convicted, func(c Conviction) bool { return c.Peer == e.Peer }) {
			w.convicted = append(w.convicted, e.Conviction)
		}
	case "done":
		w.heardDone()
	}
}

// heardDone only stamps the output. Hashing it now would take processors from
// the peers that are still being timed, and if it is exact later under the same
// stamp, it was exact now.
func (w *witness) heardDone() {
	w.doneAt, w.held, w.damaged = time.Now(), 1, false
	if missing := w.truth.chunks - int64(w.saved.Count()); missing > 0 {
		w.breach(ReportsSaved, "%d chunks were left out", missing)
	}
	if w.finished == nil {
		var err error
		if w.finished, err = w.truth.stamp(w.output); err != nil {
			w.breach(ExactCopy, "at done: %v", err)
		}
	}
}

// billed takes one chunk from the vault's meter.
func (w *witness) billed(chunk int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.read.Set(uint(chunk))
	if w.kept.Test(uint(chunk)) {
		w.breach(KeepsSaved, "chunk %d was read again", chunk)
	}
}

// exited notes an end that the lab did not cause.
func (w *witness) exited(status int, lastWords string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if status != 0 || w.doneAt.IsZero() {
		w.breach(StaysUp, "exit status %d: %s", status, lastWords)
	}
}

// inspect hashes the output, if the peer has said done or put anything there.
// The peer must not be running.
func (w *witness) inspect() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if _, err := os.Lstat(w.output); w.finished == nil && (err != nil || w.damaged) {
		return
	}
	err := w.truth.compare(w.output)
	w.exact = err == nil && w.finished != nil
	if err != nil {
		w.breach(ExactCopy, "%v", err)
	}
	if now, _ := w.truth.stamp(w.output); w.finished != nil && !now.equal(w.finished) {
		w.breach(OutputFinal, "it was written or replaced")
	}
}

// savedSoFar returns every chunk that the peer's disk is said to hold.
func (w *witness) savedSoFar() *bitset.BitSet {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.kept.Union(w.saved)
}

// diskChanged notes that the lab has tampered with a stopped peer's disk, which
// now surely holds only the chunks in kept. damaged says that its files may be wrong.
func (w *witness) diskChanged(kept *bitset.BitSet, damaged bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.kept, w.damaged = kept.Clone(), damaged
	w.saved.ClearAll()
	w.finished, w.exact, w.doneAt, w.held = nil, false, time.Time{}, 0
	w.diskLosses++
	w.spoilt = w.spoilt || damaged
}

// close ends the account. expected says whether the peer should have finished.
func (w *witness) close(expected, direct bool) {
	w.inspect()
	w.mu.Lock()
	defer w.mu.Unlock()
	done := !w.doneAt.IsZero()
	if expected && !done {
		w.breach(Finishes, "it held %.1f%% at the deadline; last waiting for: %q", 100*w.held, w.waiting)
	}
	if unread := w.truth.chunks - int64(w.read.Count()); direct && done && unread > 0 {
		w.breach(ReadsDirectly, "%d chunks came from elsewhere", unread)
	}
}
