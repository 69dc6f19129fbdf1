package mesh

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// Each call of a member cuts off its last link, by when the new one is waiting too. The time is virtual.
func TestLinksThatAreCutOffWhileTheyWaitLeaveNoDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond = 4096
		limit, cutOff := limiter(perSecond), func() {}
		for range 1000 {
			ctx, cancel := context.WithCancel(t.Context())
			go limit.wait(ctx, perSecond)
			synctest.Wait()
			cutOff()
			synctest.Wait()
			cutOff = cancel
		}
		cutOff()
		synctest.Wait()
		began := time.Now()
		must(t, limit.wait(t.Context(), 3*perSecond))
		if took := time.Since(began).Round(time.Second); took != 3*time.Second {
			t.Errorf("three seconds' worth took %v", took)
		}
	})
}
