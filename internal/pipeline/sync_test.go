package pipeline

import (
	"context"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestNoReadBeginsWhileASyncLags(t *testing.T) {
	t.Parallel()
	r := newRig(t, twoPieces(t), Config{}, nil)
	faketime.Test(t, func(t *testing.T) {
		r.onSync = func() {
			time.Sleep(2*time.Second + time.Millisecond) // the promise's allowance
			ctx, giveUp := context.WithCancel(t.Context())
			giveUp()
			if r.vault.charge(ctx, 1) == nil {
				t.Error("a read may begin that a kill would have paid for again")
			}
		}
		must(t, r.disk.Sync())
		must(t, r.vault.charge(t.Context(), 1))
	})
}
