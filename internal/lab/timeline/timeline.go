// Package timeline logs what a node waits for, and how long its requests take. It stands between
// the node and its core, and changes neither events nor effects. bench/nights-report.py reads its log.
package timeline

import (
	"encoding/json"
	"io"
	"math"
	"time"

	"mete/internal/bitset"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// interval is the least time between two entries that mark nothing.
const interval = 450 * time.Millisecond

// An Entry is one line of the log.
type Entry struct {
	Time float64 `json:"t"`              // Unix seconds
	Mark string  `json:"mark,omitempty"` // "start", "complete" or "published"

	// These count pieces, at this moment.
	Held    int `json:"held,omitempty"`
	Offered int `json:"offered,omitempty"` // by some neighbour, and neither held nor asked for
	Asked   int `json:"asked,omitempty"`   // of neighbours
	Reading int `json:"reading,omitempty"` // from the vault
	Storing int `json:"storing,omitempty"`
	Loading int `json:"loading,omitempty"` // from this machine's disk

	// These cover the time since the last entry.
	From     map[int]int `json:"from,omitempty"`     // the pieces that came from each member
	Repeated int         `json:"repeated,omitempty"` // those of them that were held already
	Served   int         `json:"served,omitempty"`
	Read     int         `json:"read,omitempty"`
	CoreMs   int64       `json:"core_ms,omitempty"` // spent in the core, under the node's lock

	// Took comes with a mark. It has the requests since the last mark, by kind: "peer", "vault", "store" or "load".
	Took map[string]Histogram `json:"took,omitempty"`
}

// A Histogram counts durations. Bucket b has those of about 2^(b/4) microseconds.
type Histogram map[int]int

type link struct {
	peer    int
	offered bitset.Set
	asked   map[int]time.Duration
}

type recorder struct {
	step.Machine
	log   *json.Encoder
	links map[step.LinkID]*link

	// A node is judged with its recorder inside it, so this keeps only a bit for each piece and link.
	pieces int
	held   bitset.Set

	reading, storing, loading map[int]time.Duration // when each began

	next      Entry
	took      map[string]Histogram
	inCore    time.Duration
	wrote     time.Duration
	started   bool
	published bool
}

// Wrap has the progress of m, whose job has so many pieces, written to log, as lines of JSON. Errors in writing are ignored.
func Wrap(m step.Machine, pieces int, log io.Writer) step.Machine {
	return &recorder{Machine: m, log: json.NewEncoder(log), links: map[step.LinkID]*link{}, pieces: pieces, held: bitset.New(pieces),
		reading: map[int]time.Duration{}, storing: map[int]time.Duration{}, loading: map[int]time.Duration{},
		next: Entry{From: map[int]int{}}, took: map[string]Histogram{}}
}

// Step implements step.Machine.
func (r *recorder) Step(now time.Duration, event step.Event) []step.Effect {
	if !r.started {
		r.started = true
		r.write(now, "start")
	}
	r.noteEvent(now, event)
	began := time.Now()
	effects := r.Machine.Step(now, event)
	r.inCore += time.Since(began)
	for _, effect := range effects {
		r.noteEffect(now, effect)
	}
	if idle := r.published && r.next.Served == 0; !idle && now-r.wrote >= interval {
		r.write(now, "")
	}
	return effects
}

func (r *recorder) noteEvent(now time.Duration, event step.Event) {
	switch e := event.(type) {
	case step.LinkUp:
		r.links[e.Link] = &link{peer: e.Peer, offered: bitset.New(r.pieces), asked: map[int]time.Duration{}}
	case step.LinkDown:
		delete(r.links, e.Link)
	case step.Received:
		if l := r.links[e.Link]; l != nil {
			r.noteMessage(now, l, e.Message)
		}
	case step.PieceRead:
		r.next.Read++
		r.end(now, "vault", r.reading, e.Piece)
	case step.Stored:
		r.end(now, "store", r.storing, e.Piece)
	case step.Loaded:
		if r.end(now, "load", r.loading, e.Piece); e.Data != nil {
			r.held.Add(e.Piece)
		}
	case step.Published:
		r.published = true
		r.write(now, "published")
	}
}

func (r *recorder) noteMessage(now time.Duration, l *link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Have:
		for _, run := range m.Runs {
			if r.inJob(run.From) && r.inJob(run.To-1) {
				l.offered.AddRange(run.From, run.To)
			}
		}
	case *wire.Lost:
		if r.inJob(m.Piece) {
			l.offered.Remove(m.Piece)
		}
		delete(l.asked, m.Piece)
	case *wire.Piece:
		if r.next.From[l.peer]++; r.inJob(m.Index) && r.held.Has(m.Index) {
			r.next.Repeated++
		}
		r.end(now, "peer", l.asked, m.Index)
	}
}

func (r *recorder) noteEffect(now time.Duration, effect step.Effect) {
	switch e := effect.(type) {
	case step.Send:
		if want, ok := e.Message.(*wire.Want); ok && r.links[e.Link] != nil {
			for _, piece := range want.Pieces {
				r.links[e.Link].asked[piece] = now
			}
		}
	case step.Hangup:
		delete(r.links, e.Link)
	case step.Serve:
		r.next.Served++
	case step.Read:
		r.reading[e.Piece] = now
	case step.CancelRead:
		delete(r.reading, e.Piece)
	case step.Store:
		r.storing[e.Index] = now
		r.held.Add(e.Index)
	case step.Load:
		r.loading[e.Piece] = now
	case step.Complete:
		r.write(now, "complete")
	}
}

// inJob is for the numbers in a neighbour's messages, which the core has yet to check.
func (r *recorder) inJob(piece int) bool { return piece >= 0 && piece < r.pieces }

// end times the request for a piece, if there is one among those pending.
func (r *recorder) end(now time.Duration, kind string, pending map[int]time.Duration, piece int) {
	began, ok := pending[piece]
	if !ok {
		return
	}
	delete(pending, piece)
	if r.took[kind] == nil {
		r.took[kind] = Histogram{}
	}
	r.took[kind][int(math.Round(4*math.Log2(float64(max((now-began).Microseconds(), 1)))))]++
}

func (r *recorder) write(now time.Duration, mark string) {
	e := r.next
	e.Time, e.Mark = float64(time.Now().UnixMilli())/1000, mark
	e.Held, e.Reading, e.Storing, e.Loading, e.CoreMs = r.held.Count(0, r.pieces), len(r.reading), len(r.storing), len(r.loading), r.inCore.Milliseconds()
	offered := bitset.New(r.pieces)
	for _, l := range r.links {
		for w, word := range l.offered {
			offered[w] |= word &^ r.held[w]
		}
	}
	for _, l := range r.links {
		e.Asked += len(l.asked)
		for piece := range l.asked {
			offered.Remove(piece)
		}
	}
	if e.Offered = offered.Count(0, r.pieces); mark != "" {
		e.Took, r.took = r.took, map[string]Histogram{}
	}
	_ = r.log.Encode(e)
	r.next, r.inCore, r.wrote = Entry{From: map[int]int{}}, 0, now
}
