package listshare

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"mete/internal/backoff"
	"mete/internal/mesh"
	"mete/internal/source"
)

const (
	// stall is how long a lister may go without making a request, before the next is asked.
	stall = 30 * time.Second
	// mostFailures is how many listers may fail after they have begun. The fault is then likely to be the vault's.
	mostFailures = 2
	// A search that finds too few listers is made again, in so many rounds at doubling gaps.
	rounds, firstGap = 8, 100 * time.Millisecond
)

// The reasons for which a search ends without a listing.
var (
	errNoLister = errors.New("too few listers answer")
	errUnsteady = fmt.Errorf("%w, as another node has found", source.ErrUnsteady)
	errUnshared = errors.New("the vault may describe this tree differently to each node")
	errFailed   = errors.New("other nodes have failed to list it")
	errDisagree = errors.New("the nodes that were asked give different listings")
	errLate     = errors.New("some of the nodes that were asked are late")
)

// A search asks the listers for one listing.
type search struct {
	fleet    *Fleet
	host     *mesh.Host
	question question
	listers  []mesh.Target // that are still worth asking, best first

	failures int
}

// progress is what a search reports.
type progress struct {
	stage stage
	body  *body // if it has ended with no error
	err   error
}

type stage int

const (
	engaged    stage = iota // enough listers are at work
	disengaged              // one of them has stopped
	nobody                  // too few have answered, and the search will try again
	ended
)

// A report is what one call has heard. Each call reports working at most once, then any other verdict, and after ready maybe a body.
type report struct {
	call *call
	answer
	body *body
}

// A call is one question to one lister.
type call struct {
	to     mesh.Target
	fetch  chan struct{} // is closed to have it fetch the body
	isSelf bool          // set before its first report

	heard answer // the last; it belongs to the search
}

// run reports its progress, until it has ended or ctx does.
func (s *search) run(ctx context.Context, news chan<- progress) {
	tell := func(p progress) {
		select {
		case news <- p:
		case <-ctx.Done():
			p.body.close()
		}
	}
	for round := 0; round < rounds && len(s.listers) >= s.fleet.votes; round++ {
		if round > 0 {
			if tell(progress{stage: nobody}); backoff.Sleep(ctx, firstGap<<(round-1)) != nil {
				return
			}
		}
		if body, err := s.round(ctx, tell); err != errNoLister {
			tell(progress{ended, body, err})
			return
		}
	}
	tell(progress{stage: ended, err: errNoLister})
}

// round asks as many listers at once as must agree, and replaces each that fails by the next.
func (s *search) round(ctx context.Context, tell func(progress)) (*body, error) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	votes, untried, reports := s.fleet.votes, slices.Clone(s.listers), make(chan report)
	var late <-chan time.Time // a liar could say for ever that it is working
	if votes > 1 {
		late = time.After(longestVote)
	}
	var open []*call
	count := func(verdicts ...verdict) int {
		return len(slices.DeleteFunc(slices.Clone(open), func(c *call) bool { return !slices.Contains(verdicts, c.heard.Verdict) }))
	}
	for began, wasEngaged := time.Now(), false; ; {
		for ; len(open) < votes; untried = untried[1:] {
			if len(open)+len(untried) < votes {
				return nil, errNoLister
			}
			c := &call{to: untried[0], fetch: make(chan struct{})}
			open = append(open, c)
			calls.Go(func() { s.ask(ctx, c, reports) })
		}
		var r report
		select {
		case r = <-reports:
		case <-late:
			return nil, errLate
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		c, hadBegun := r.call, r.call.heard.Verdict != declined
		switch c.heard = r.answer; {
		case r.body != nil:
			return r.body, nil
		case c.isSelf: // only those that rank above this node are asked
			s.listers, untried, open = s.listers[:slices.Index(s.listers, c.to)], nil, nil
		case r.Verdict == working:
		case r.Verdict == ready:
			if slices.ContainsFunc(open, func(other *call) bool { return other.heard.Verdict == ready && other.heard != c.heard }) {
				return nil, errDisagree
			} else if count(ready) == votes {
				close(c.fetch)
			} else if count(ready) == 1 {
				late = time.After(min(time.Since(began)+silence, longestVote))
			}
		case r.Verdict == unshared:
			return nil, errUnshared
		case r.Verdict == unsteady && votes == 1:
			return nil, errUnsteady
		default:
			if open = slices.DeleteFunc(open, func(other *call) bool { return other == c }); hadBegun {
				s.listers = slices.DeleteFunc(s.listers, func(to mesh.Target) bool { return to == c.to })
				if s.failures++; s.failures > mostFailures {
					return nil, errFailed
				}
			}
		}
		if isEngaged := count(working, ready) == votes; isEngaged && !wasEngaged {
			wasEngaged = true
			tell(progress{stage: engaged})
		} else if !isEngaged && wasEngaged {
			wasEngaged = false
			tell(progress{stage: disengaged})
		}
	}
}

// ask makes a call, and reports what it hears.
func (s *search) ask(ctx context.Context, c *call, reports chan<- report) {
	say := func(r report) {
		r.call = c
		select {
		case reports <- r:
		case <-ctx.Done():
			r.body.close()
		}
	}
	dialer, err := s.fleet.network.Dialer()
	if err != nil {
		say(report{})
		return
	}
	calling, hangUp := context.WithCancel(ctx)
	defer hangUp()
	limit := time.AfterFunc(callTimeout, hangUp)
	defer limit.Stop()
	last, call := report{answer: answer{Verdict: failed}}, mesh.NewCall(s.fleet.id, c.to, protocol)
	_ = call.Request(calling, dialer, s.host.Name(), func(conn *tls.Conn) error { // any failure leaves the verdict failed
		if c.isSelf = s.fleet.id.Is(*call.Callee); c.isSelf || call.Callee.Viewer || conn.ConnectionState().NegotiatedProtocol != protocol {
			return nil
		}
		a, err := await(conn, s.question, limit, func() { say(report{answer: answer{Verdict: working}}) })
		if err != nil {
			return err
		} else if a.Verdict != ready {
			last.answer = a
			return nil
		}
		limit.Stop()
		say(report{answer: a})
		select {
		case <-c.fetch:
			last.body, err = s.download(calling, conn, a, limit)
		case <-calling.Done():
		}
		return err
	})
	say(last)
}

var errStalled = errors.New("the lister makes no requests")

// await puts a question, and returns the first answer that is not working. It calls begun at the first that is. limit ends the call.
func await(conn io.ReadWriter, q question, limit *time.Timer, begun func()) (a answer, err error) {
	if err := binary.Write(conn, binary.BigEndian, q); err != nil {
		return a, err
	}
	var moved time.Time
	for requests := uint64(0); ; requests = a.Requests {
		if err := binary.Read(conn, binary.BigEndian, &a); err != nil || a.Verdict != working {
			a.Requests = 0
			return a, err
		}
		limit.Reset(silence)
		switch {
		case moved.IsZero():
			begun()
			fallthrough
		case a.Requests != requests:
			moved = time.Now()
		case time.Since(moved) > stall:
			return a, errStalled
		}
	}
}

// download fetches the body that a ready answer names.
func (s *search) download(ctx context.Context, conn io.ReadWriter, named answer, limit *time.Timer) (*body, error) {
	if named.Size < 0 || named.Size > mostBodyBytes {
		return nil, errMalformed
	}
	b, err := newBody(func(to io.Writer) error {
		limit.Reset(silence)
		_, err := conn.Write([]byte{1})
		for left, slice := named.Size, make([]byte, sliceBytes); left > 0 && err == nil; left -= int64(len(slice)) {
			slice = slice[:min(left, sliceBytes)]
			limit.Stop()
			if err = s.host.AwaitDownload(ctx, len(slice)); err != nil {
				break
			}
			limit.Reset(silence)
			if _, err = io.ReadFull(conn, slice); err == nil {
				_, err = to.Write(slice)
			}
		}
		return err
	})
	if err == nil && b.digest != named.Digest {
		b.close()
		return nil, errMalformed
	}
	return b, err
}
