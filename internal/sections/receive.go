package sections

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"mete/internal/mesh"
	"mete/internal/state"
	"mete/internal/throttle"
)

// A sender keeps its turn while it brings one part in fairShare of the section in each fairTime. A slower one gives way to any other, which goes on where it stopped.
const fairShare, fairTime = 16, time.Second

// A receiver takes one section from one sender at a time.
type receiver struct {
	shelf   Shelf
	section Section
	// fairBytes is what a sender must bring in each fairTime. This node's own limit on bandwidth may allow little.
	fairBytes int64
	found     func() // is called once the section is complete and sound

	turn chan struct{} // whoever holds it may use body and senders

	body    *Body
	senders []mesh.Target // of what body has
	whole   bool

	mu         sync.Mutex
	size, have int64
	callers    int       // that hold the turn, or wait for it
	cut        func()    // ends the call that holds it
	fairUntil  time.Time // for the call that holds it
	flowsUntil time.Time // which a new call does not put off, or liars could take turns for ever
	fairFrom   int64
	shunned    []mesh.Target
}

// receivedInfix is in the name of a file that has what has come of a section. The size of the whole follows it.
// Each search has a file of its own, which stays if the search is stopped or killed.
const receivedInfix = "-received-"

// init takes over the most that an earlier search has received. None of that is durable or trusted: the hash judges the whole.
// It is copied, since a run that is about to give way may still be writing to it.
func (r *receiver) init(shelf Shelf, section Section, limit *throttle.Throttle) {
	r.shelf, r.section, r.turn, r.fairBytes = shelf, section, make(chan struct{}, 1), min(section.Size/fairShare, int64(limit.Within(fairTime/2)))
	paths := shelf.received(section.ID)
	for _, path := range paths {
		var size int64
		_, _ = fmt.Sscanf(path[strings.LastIndex(path, receivedInfix):], receivedInfix+"%d", &size) // no sender has a size of zero
		if file, err := shelf.folder.FS.OpenFile(path, os.O_RDONLY); err == nil {
			if have, err := file.Size(); err == nil && r.have < have && have <= size && r.plausible(size) {
				r.resume(io.NewSectionReader(file, 0, have), size)
			}
			file.Close()
		}
	}
	for _, path := range paths {
		_ = shelf.folder.FS.Remove(path) // or else it goes when the section is complete
	}
}

func (r *receiver) resume(beginning io.Reader, size int64) {
	r.begin(size)
	r.size, r.senders = size, []mesh.Target{mesh.At("")} // who takes the blame for a wrong beginning
	buf := make([]byte, 32<<10)
	for n, _ := beginning.Read(buf); n > 0; n, _ = beginning.Read(buf) { // what cannot be read is received again
		r.body.write(buf[:n], r.have)
		r.have += int64(n)
	}
}

// plausible reports whether the section may have this size, as another node has zipped it.
func (r *receiver) plausible(size int64) bool { return size > 0 && size <= 2*r.section.Size+1024 }

func (r *receiver) begin(size int64) {
	r.startOver()
	r.body = r.shelf.create(Name(r.section.ID)+state.Name(fmt.Sprint(receivedInfix, size, "-", rand.Text()[:8])), os.O_EXCL)
	r.body.size = size
}

func (r *receiver) held() (size, have int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.size, r.have
}

func (r *receiver) active() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.callers > 0
}

// flows reports whether the section is coming at a fair pace.
func (r *receiver) flows() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.callers > 0 && time.Now().Before(r.flowsUntil)
}

func (r *receiver) shuns(sender mesh.Target) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.shunned, sender)
}

// needsSender reports whether another should be looked for. It ends the turn of a slow one if another waits.
func (r *receiver) needsSender() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	slow := time.Now().After(r.fairUntil)
	if slow && r.callers > 1 && r.cut != nil {
		r.cut()
	}
	return r.callers == 0 || slow && r.callers == 1
}

// take reads what follows the verdict sending: first what head has buffered, and then the rest, which keeps to the limits on bandwidth.
func (r *receiver) take(ctx context.Context, sender mesh.Target, head *bufio.Reader, rest io.Reader, cut func()) error {
	r.change(func() { r.callers++ })
	defer r.change(func() { r.callers-- })
	r.needsSender()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.whole {
		return nil
	}
	r.change(func() {
		if r.cut, r.fairUntil = cut, time.Now().Add(fairTime); r.flowsUntil.IsZero() {
			r.flowsUntil = r.fairUntil
		}
	})
	defer r.change(func() { r.cut = nil })
	in := io.MultiReader(io.LimitReader(head, int64(head.Buffered())), rest)
	var sent span
	if err := binary.Read(in, binary.BigEndian, &sent); err != nil {
		return err
	}
	size, have := r.held()
	if !r.plausible(sent.Size) || sent.Offset < 0 || sent.Offset > 0 && (sent.Size != size || sent.Offset > have) {
		return ErrDamaged
	} else if sent.Offset == 0 {
		r.begin(sent.Size)
	}
	r.senders = append(r.senders, sender)
	r.change(func() { r.size, r.have, r.fairFrom = sent.Size, sent.Offset, sent.Offset })
	buf := make([]byte, 32<<10)
	for have = sent.Offset; have < sent.Size; {
		n, err := in.Read(buf[:min(int64(len(buf)), sent.Size-have)])
		r.body.write(buf[:n], have)
		have += int64(n)
		r.change(func() {
			if r.have = have; have-r.fairFrom > r.fairBytes {
				r.fairFrom, r.fairUntil, r.flowsUntil = have, time.Now().Add(fairTime), time.Now().Add(fairTime)
			}
		})
		if err != nil && have < sent.Size {
			return err
		}
	}
	if r.whole = r.section.Sound(r.body); r.whole {
		r.shelf.keep(r.section.ID, r.body)
		r.found()
		return nil
	}
	r.change(func() { r.shunned = append(r.shunned, r.senders[0]) }) // of several, the first is the likeliest liar, since it failed to finish
	r.startOver()
	return ErrDamaged
}

func (r *receiver) change(alter func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	alter()
}

func (r *receiver) startOver() {
	if r.body != nil {
		r.body.Close()
	}
	r.body, r.senders = nil, nil
	r.change(func() { r.size, r.have = 0, 0 })
}

// end follows the last call. It returns the section if that has come, and otherwise leaves what has for the next search.
func (r *receiver) end() *Body {
	if r.whole {
		return r.body
	}
	if r.have > 0 && r.body.onDisk() {
		r.body.discard = nil
	}
	r.startOver()
	return nil
}
