package throttle

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mete/internal/faketime"
)

// Each call of a member cuts off its last link, by when the new one is waiting too. The time is virtual.
func TestLinksThatAreCutOffWhileTheyWaitLeaveNoDebt(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const perSecond = 4096
		limit, cutOff := New(Constant(perSecond)), func() {}
		for range 1000 {
			ctx, cancel := context.WithCancel(t.Context())
			go limit.Wait(ctx, perSecond, false)
			synctest.Wait()
			cutOff()
			synctest.Wait()
			cutOff = cancel
		}
		cutOff()
		synctest.Wait()
		began := time.Now()
		if err := limit.Wait(t.Context(), 3*perSecond, false); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began).Round(time.Second); took != 3*time.Second {
			t.Errorf("three seconds' worth took %v", took)
		}
	})
}

func TestDialedLinksPassCallersWithinTheLimit(t *testing.T) {
	for _, callers := range []int{0, 200} {
		faketime.Test(t, func(t *testing.T) {
			const perSecond, seconds = 100_000, 100
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			limit := New(Constant(perSecond))
			var all, own atomic.Int64
			for link := range 1 + callers {
				go func() {
					for limit.Wait(ctx, 4000, link == 0) == nil {
						if all.Add(4000); link == 0 {
							own.Add(4000)
						}
					}
				}()
			}
			time.Sleep(2 * seconds * time.Second)
			if all, own := all.Load(), own.Load(); all > perSecond*(seconds+1) || all < perSecond*(seconds-1) || own < all*2/5 {
				t.Errorf("beside %d callers it passed %d bytes, of %d in all", callers, own, all)
			}
		})
	}
}
