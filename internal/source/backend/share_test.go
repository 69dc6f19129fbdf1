package backend

import (
	"testing"
	"time"
)

// farLimiters returns Limiters that would each allow MaxConcurrency.
func farLimiters(count int) []Limiter {
	all := make([]Limiter, count)
	for n := range all {
		for range MaxConcurrency {
			all[n].Observe(time.Second, nil)
		}
	}
	return all
}

func takeAll(l *Limiter) (places int) {
	for l.TryAcquire() {
		places++
	}
	return places
}

func TestBusyLimitersComeToHoldEqualPartsOfTheProcessShare(t *testing.T) {
	defer ShareRequests()()
	for _, count := range []int{1, 2, 30, 100} {
		all := farLimiters(count)
		for range 10 * MaxConcurrency { // a request of each ends
			for n := range all {
				if all[n].out > 0 {
					all[n].Release()
				}
				takeAll(&all[n])
			}
		}
		if taken := ProcessShare().Taken(); taken > ProcessConcurrency {
			t.Errorf("%d limiters hold %d places", count, taken)
		}
		for n := range all {
			if want := ProcessConcurrency / (count + 1); all[n].out < want {
				t.Errorf("one of %d limiters holds %d places, and not %d", count, all[n].out, want)
			}
			for all[n].out > 0 {
				all[n].Release()
			}
		}
		if s := ProcessShare(); s.Taken() != 0 || s.holders.Load() != 0 {
			t.Fatalf("%d places have not come back", s.Taken())
		}
	}
}

func TestVaultsThatHangLeavePlacesForAnother(t *testing.T) {
	defer ShareRequests()()
	all := farLimiters(30)
	for n := range all {
		if places := takeAll(&all[n]); places < Concurrency {
			t.Errorf("beside %d vaults that hang, another gets %d places", n, places)
		}
	}
	if taken := ProcessShare().Taken(); taken > 2*ProcessConcurrency {
		t.Errorf("they hold %d places", taken)
	}
}
