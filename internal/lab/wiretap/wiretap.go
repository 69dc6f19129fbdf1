// Package wiretap records the pieces that reach a peer, and who sent each.
//
// The lab's relay sees only TLS. A tap sits behind it, in front of the receiver's
// core, so a sender is judged by what arrived and never by its own word.
package wiretap

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// A Span is a run of bytes of the dataset. That of a pack goes on into the files that follow.
type Span struct {
	File   int   `json:"file"`
	Offset int64 `json:"offset"`
	Size   int   `json:"size"`
}

// A Delivery is one piece that arrived, whether or not it was asked for or accepted.
type Delivery struct {
	From int    `json:"from"` // on the roster
	Span        // what it claimed to be; zero if there is no such piece
	Sum  []byte `json:"sha256"` // of what it was
	// Sealed is what the seal's trailer gives for it, if it claimed to be a page of the seal's table.
	Sealed []byte `json:"sealed,omitempty"`
}

type tap struct {
	step.Machine
	job     *job.Job
	log     *json.Encoder
	senders map[step.LinkID]int
	broken  func(error)
}

// Wrap has each piece that reaches m written to log first, as a line of JSON.
// broken is told if a line cannot be written.
func Wrap(m step.Machine, j *job.Job, log io.Writer, broken func(error)) step.Machine {
	return &tap{Machine: m, job: j, log: json.NewEncoder(log), senders: map[step.LinkID]int{}, broken: broken}
}

// Step implements step.Machine.
func (t *tap) Step(now time.Duration, event step.Event) []step.Effect {
	switch e := event.(type) {
	case step.LinkUp:
		t.senders[e.Link] = e.Peer
	case step.LinkDown:
		delete(t.senders, e.Link)
	case step.Received:
		if piece, ok := e.Message.(*wire.Piece); ok {
			t.record(e.Link, piece)
		}
	}
	return t.Machine.Step(now, event)
}

func (t *tap) record(link step.LinkID, piece *wire.Piece) {
	var at dataset.Piece
	var sealed []byte
	if firstPage, end := t.job.Pages(); piece.Index < end {
		if at = t.job.Layout.Piece(piece.Index); piece.Index >= firstPage {
			sealed = t.job.SealPages[piece.Index-firstPage][:]
		}
	}
	from, up := t.senders[link]
	if !up {
		t.broken(fmt.Errorf("wiretap: a piece came on link %d, which is not up", link))
		return
	}
	sum := sha256.Sum256(piece.Data)
	if err := t.log.Encode(Delivery{from, Span{at.File, at.Offset, at.Size}, sum[:], sealed}); err != nil {
		t.broken(fmt.Errorf("wiretap: %w", err))
	}
}

// Read calls f with each delivery in a log.
func Read(log io.Reader, f func(Delivery) error) error {
	for lines := bufio.NewReader(log); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			return nil // a kill may tear the last line
		}
		var d Delivery
		if err == nil {
			err = json.Unmarshal(line, &d)
		}
		if err == nil {
			err = f(d)
		}
		if err != nil {
			return err
		}
	}
}
