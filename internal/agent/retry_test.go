package agent

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Two agents fail at any two moments, and after different numbers of tries. Each then fails alone, until they begin as one.
func TestAgentsThatAreOutOfStepMeetAgain(t *testing.T) {
	const rest = 80 * time.Second
	random := rand.New(rand.NewPCG(1, 2))
	upTo := func(d time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(d/time.Second))) * time.Second
	}
	for range 1000 {
		var begins [2]map[int64]bool
		for agent := range begins {
			begins[agent] = map[int64]bool{}
			now, wait := time.Unix(1_800_000_000, 0).Add(upTo(time.Hour)), time.Minute<<random.IntN(4)
			for range 12 {
				longer, pause := together(now, time.Minute, wait, rest)
				if pause < rest {
					t.Fatalf("it rests for %v, so the other may still be in its last try", pause)
				}
				begins[agent][now.Add(pause).Unix()] = true
				now, wait = now.Add(pause+upTo(5*time.Minute)), 2*longer
			}
		}
		met := false
		for at := range begins[0] {
			met = met || begins[1][at]
		}
		if !met {
			t.Fatal("they never try together")
		}
	}
}
