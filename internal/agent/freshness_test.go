package agent

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/status"
)

// A call to a mount that hangs returns no error, so only the clock can tell.
func TestAnAgentWhoseCheckOfTheVaultIsOverdueIsBehind(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		a := &agent{Config: Config{Status: new(status.Reporter), Every: time.Hour}}
		a.freshness.settling.Store(true) // which is the next reason to be behind, and needs no folder
		a.checked(nil)
		for _, overdue := range []bool{false, true} {
			time.Sleep(a.Every)
			if why := a.behind(); strings.Contains(why, "has not finished a check") != overdue {
				t.Errorf("%v after its last check, the agent says %q", a.Status.SinceLook(), why)
			}
		}
	})
}

func TestALookIsNeededBeforeTheMainLoopHearsOfIt(t *testing.T) {
	f := &freshness{wanted: make(chan struct{}, 1)}
	for n := range int64(20_000) {
		go f.ask()
		for len(f.wanted) == 0 { // a receiver that slept would seldom overtake the sender
			runtime.Gosched()
		}
		if <-f.wanted; f.needed.Load() <= n {
			t.Fatalf("request %d could be answered without a look", n+1)
		}
	}
}
