package lend

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mete/internal/backoff"
	"mete/internal/dataset"
	"mete/internal/mesh"
	"mete/internal/throttle"
)

// These tests are of who gets a lender's slots, and a borrower's.

// keepBorrowing has a peer borrow until the test ends.
func (s *site) keepBorrowing(p *peer) {
	var running sync.WaitGroup
	running.Go(func() { (&Borrower{Job: p.job, Node: p, Host: p.host, Identity: p.id}).Run(s.Context()) })
	s.Cleanup(running.Wait)
}

// lacksAfter returns an error unless a peer is whole within the limit.
func lacksAfter(limit time.Duration, p *peer) error {
	for began := time.Now(); p.NeedsLoan(); time.Sleep(rest) {
		if time.Since(began) > limit {
			return errors.New("the release has not come in " + limit.String())
		}
	}
	return nil
}

// Meanwhile the borrower's other lenders have nothing either.
func TestABorrowerGoesOnSoonAfterItsLenderReturns(t *testing.T) {
	onSite(t, 3, func(s *site) {
		borrower, holder := s.peer(false, mesh.Network{}), s.peer(true, mesh.Network{})
		borrower.lenders = []mesh.Target{holder.address()}
		for range mostLoans {
			borrower.lenders = append(borrower.lenders, s.peer(false, mesh.Network{}).address())
		}
		s.net.Refuse(holder.name)
		s.keepBorrowing(borrower)
		time.Sleep(85 * time.Second)
		s.net.Heal()
		if err := lacksAfter(30*time.Second, borrower); err != nil {
			s.Error(err)
		}
	})
}

// The liar asks for nothing, and replaces each of its calls before that has had its turn.
func TestOneFollowerCannotKeepEverySlot(t *testing.T) {
	t.Run("it only keeps its slots", func(t *testing.T) { borrowBesideALiar(t, slots, 3*time.Minute) })
	// It wins half of the draws, so the borrower loses all of 30 once in a thousand million runs.
	t.Run("it also enters every draw", func(t *testing.T) { borrowBesideALiar(t, slots+3, 30*time.Minute) })
}

func borrowBesideALiar(t *testing.T, liarsCalls int, limit time.Duration) {
	onSite(t, 3, func(s *site) {
		holder, liar, borrower := s.peer(true, mesh.Network{}), s.peer(false, mesh.Network{}), s.peer(false, mesh.Network{})
		borrower.lenders = []mesh.Target{holder.address()}
		table := TableOf(s.job)
		var calls sync.WaitGroup
		var held atomic.Int64
		hold := func(ctx context.Context) error {
			return liar.host.CallStream(ctx, liar.id, holder.address(), Protocol, table, func(conn mesh.Stream) error {
				answer := []byte{byte(lacking)}
				conn.Write(appendAddress(append(table[:], make([]byte, len(table))...), ""))
				if io.ReadFull(conn, answer); verdict(answer[0]) != granted {
					return errRefused
				}
				held.Add(1)
				defer held.Add(-1)
				_, err := io.Copy(io.Discard, conn)
				return err
			})
		}
		for range liarsCalls {
			calls.Go(func() {
				for backoff.Sleep(s.Context(), time.Microsecond) == nil {
					ctx, hangUp := context.WithTimeout(s.Context(), 45*time.Second)
					if hold(ctx) != nil && ctx.Err() == nil {
						backoff.Sleep(ctx, time.Second)
					}
					hangUp()
				}
			})
		}
		s.Cleanup(calls.Wait)
		if time.Sleep(5 * time.Millisecond); held.Load() != slots { // so the borrower never calls just between two of the liar's calls
			s.Fatalf("the liar has %d slots", held.Load())
		}
		s.keepBorrowing(borrower)
		if err := lacksAfter(limit, borrower); err != nil {
			s.Error(err)
		}
	})
}

// A piece takes each borrower most of a minute, and more of them call than there are slots.
func TestLotsLetSlowBorrowersGetWholePieces(t *testing.T) {
	onSite(t, 1, func(s *site) {
		holder := s.peer(true, mesh.Network{})
		var borrowers []*peer
		for range slots + 2 {
			p := s.peer(false, mesh.Network{Download: throttle.New(throttle.Constant(20))})
			for piece := 3; piece < len(p.held); piece++ {
				p.held[piece] = true
			}
			p.lenders, p.read, borrowers = []mesh.Target{holder.address()}, func([]byte) error { return io.EOF }, append(borrowers, p)
		}
		s.borrow(15*time.Minute, borrowers...)
	})
}

func TestALenderIsSoonFreeOfABorrowerThatHasFinished(t *testing.T) {
	onSite(t, 30, func(s *site) {
		holder, borrower, lender := s.peer(true, mesh.Network{}), s.peer(false, mesh.Network{}), new(Lender)
		lender.AnswerAt(holder.host)
		defer lender.Run(holder, func() bool { return true })()
		borrower.lenders = []mesh.Target{holder.address()}
		s.borrow(time.Minute, borrower)
		if time.Sleep(pause + rest); lender.Busy() {
			s.Error("the lender is still busy")
		}
	})
}

// The slow lender still owes the borrower answers when that finishes by other lenders, or stops unfinished.
func TestASlowLenderWaitsOnlyForABorrowerThatIsUnfinished(t *testing.T) {
	for name, c := range map[string]struct {
		othersAfter time.Duration
		busy        bool
	}{
		"it finishes during the loan":         {3 * time.Second, false},
		"it finishes after dropping the loan": {13 * time.Second, false},
		"it is stopped":                       {time.Hour, true},
	} {
		t.Run(name, func(t *testing.T) {
			for range 5 { // now and then the lender happens to owe none
				onSite(t, 30, func(s *site) {
					slow, lender := s.peer(true, mesh.Network{Upload: throttle.New(throttle.Constant(100))}), new(Lender)
					lender.AnswerAt(slow.host)
					defer lender.Run(slow, func() bool { return true })()
					fast, borrower := s.peer(true, mesh.Network{}), s.peer(false, mesh.Network{})
					borrower.lenders = []mesh.Target{slow.address(), fast.address()}
					s.net.Refuse(fast.name)
					defer time.AfterFunc(c.othersAfter, s.net.Heal).Stop()
					ctx, stop := context.WithCancel(s.Context())
					go func() {
						defer stop()
						lacksAfter(20*time.Second, borrower)
					}()
					(&Borrower{Job: s.job, Node: borrower, Host: borrower.host, Identity: borrower.id}).Run(ctx)
					if time.Sleep(pause + rest); lender.Busy() != c.busy || borrower.Whole() == c.busy {
						s.Errorf("the lender is busy: %v; the borrower has finished: %v", lender.Busy(), borrower.Whole())
					}
				})
			}
		})
	}
}

// The borrowers know many nodes that have nothing, so most of their calls go elsewhere.
func TestALenderIsBusyUntilEveryBorrowerThatFoundNoSlotHasFinished(t *testing.T) {
	onSite(t, 3, func(s *site) {
		holder, lender := s.peer(true, mesh.Network{Upload: throttle.New(throttle.Constant(5000))}), new(Lender)
		lender.AnswerAt(holder.host)
		defer lender.Run(holder, func() bool { return true })()
		var borrowers []*peer
		for range slots + 3 {
			p := s.peer(false, mesh.Network{})
			p.lenders, p.read, borrowers = []mesh.Target{holder.address()}, func([]byte) error { return io.EOF }, append(borrowers, p)
			s.keepBorrowing(p)
		}
		time.Sleep(firstGap + rest)
		for _, p := range borrowers {
			p.mu.Lock()
			p.lenders = append(slices.Repeat([]mesh.Target{mesh.At("gone:7000")}, 100), holder.address())
			p.mu.Unlock()
		}
		for began := time.Now(); slices.ContainsFunc(borrowers, (*peer).NeedsLoan); time.Sleep(rest) {
			if !lender.Busy() && slices.ContainsFunc(borrowers, func(p *peer) bool { return lacksAfter(pause, p) != nil }) {
				s.Fatalf("the lender may leave after %v", time.Since(began))
			}
		}
		if time.Sleep(pause + rest); lender.Busy() {
			s.Error("the lender is still busy")
		}
	})
}

func TestAKeptReleaseIsOpenedAgainAfterAFailure(t *testing.T) {
	onSite(t, 3, func(s *site) {
		holder, borrower, lender := s.peer(true, mesh.Network{}), s.peer(false, mesh.Network{}), new(Lender)
		lender.AnswerAt(holder.host)
		var tries atomic.Int64
		lender.Keep(map[dataset.Hash]func() (Copy, error){TableOf(s.job): func() (Copy, error) {
			if tries.Add(1) < 3 {
				return nil, syscall.EMFILE
			}
			return holder, nil
		}})
		borrower.lenders = []mesh.Target{holder.address()}
		began := time.Now()
		if s.borrow(time.Minute, borrower); time.Since(began) < 2*reopenAfter {
			s.Errorf("it was opened three times in %v", time.Since(began))
		}
	})
}
