package lend

// A lender stays for a borrower whose call has ended, or found no slot, while it wanted something, since it may have crashed, stalled or tried others.
// The borrower cannot release it on that call, where it does not yet know that it will not be back. So it calls again once it has every piece.

import (
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/mesh"
)

// thanksProtocol is the ALPN name of a call which says that the caller has finished borrowing. Neither side sends anything, and the callee hangs up.
const thanksProtocol = "mete-thanks"

const (
	// awaitedFor is the longest that a lender waits after a borrower has hung up, which it may not notice.
	awaitedFor = idleLimit + returnWithin
	// mostExpected is how many borrowers a lender waits for by name. Any more cannot cut the wait short.
	mostExpected = 256
)

// thank tells the recent lenders that the job needs them no more. No loan may be open. It is only a courtesy, so it waits for none longer than pause.
func (b *Borrower) thank(ctx context.Context, table dataset.Hash) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pause)
	defer cancel()
	var calls sync.WaitGroup
	for lender, ended := range b.used {
		if time.Since(ended) < awaitedFor {
			calls.Go(func() {
				_ = b.Host.CallStream(ctx, b.Identity, lender, thanksProtocol, table, func(conn mesh.Stream) error {
					_, err := io.ReadFull(conn, make([]byte, 1))
					return err
				})
			})
		}
	}
	calls.Wait()
	clear(b.used)
}

// answerThanks is the mesh.Service for thanksProtocol. A caller speaks only for itself.
func (l *Lender) answerThanks(_ context.Context, from mesh.Remote, _ net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range slices.Clone(l.turns) {
		if t.borrower == from.Name {
			l.endTurn(t)
		}
	}
	delete(l.expects, from.Name)
}

// expect keeps the Lender Busy for a time, on account of a borrower, or of nobody in particular if that is "". The lock is held.
func (l *Lender) expect(borrower string, within time.Duration) {
	now := time.Now()
	if _, known := l.expects[borrower]; !known {
		if maps.DeleteFunc(l.expects, func(_ string, until time.Time) bool { return until.Before(now) }); len(l.expects) >= mostExpected {
			borrower = ""
		}
	}
	if l.expects == nil {
		l.expects = map[string]time.Time{}
	}
	if until := now.Add(within); until.After(l.expects[borrower]) {
		l.expects[borrower] = until
	}
}

// Busy reports whether some borrower wants something, or is likely to again soon. One that is silent may only have stalled.
func (l *Lender) Busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, until := range l.expects {
		if time.Now().Before(until) {
			return true
		}
	}
	return slices.ContainsFunc(l.turns, func(t *turn) bool { return !t.content.Load() })
}
