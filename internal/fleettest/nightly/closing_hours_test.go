package nightly

import (
	"testing"
	"time"

	. "mete/internal/fleettest"
)

func TestJustAfterTheHoursCloseAnAgentJoinsOnlyASyncThatHasBegun(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		early int
		late  time.Duration
		joins bool
	}{"two have begun": {2, time.Second, true}, "none has begun": {0, time.Second, false}, "it is long after": {2, 11 * time.Minute, false}} {
		t.Run(name, func(t *testing.T) {
			Run(t, 5, func(f *Fleet) {
				f.Vault.Put("db", Chunks(500, "a"))
				closes := time.Now().UTC().Truncate(time.Minute).Add(2 * time.Minute)
				flags := []string{"--beta", "0.2", "--settle", "0s", "--hours", closes.Add(-time.Hour).Format("15:04-") + closes.Format("15:04")}
				f.Peers[:c.early].Agent(flags...)
				time.Sleep(time.Until(closes) + c.late)
				late := f.Peers[c.early:]
				late.Agent(flags...)
				late.Await("waits for --hours|" + switchedEvent)
				if joined := late[0].Count(switchedEvent) > 0; joined != c.joins {
					f.Fatalf("it joined: %t", joined)
				} else if joined {
					f.Peers.AwaitCurrent()
				}
			})
		})
	}
}
