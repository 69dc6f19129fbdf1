package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/knownbug"
)

func TestAPeerThatLosesItsDiskJustAfterDoneIsRefilled(t *testing.T) {
	t.Parallel()
	c := leaving(1, job.Crash)
	c.Faults = []Fault{{Kind: Kill, At: run(t, c).Time + time.Second, For: time.Second, Peers: first(1), Disk: Empty}}
	var broken error
	if wiped := run(t, c).Peers[0]; wiped.Done == 0 {
		if broken = errors.New("the fleet has left"); !strings.Contains(wiped.Waiting, "--overdraft") {
			t.Errorf("it names no way on: %s", wiped.Waiting)
		}
	}
	knownbug.Expect(t, "wiped-after-done-strands", broken)
}

func TestHostileFollowersCostLittleTime(t *testing.T) {
	t.Parallel()
	var broken error
	for seed := uint64(1); seed <= 12 && broken == nil; seed++ { // about every other night is quick
		c := followed(job.Seal, 6, 20, true)
		c.Seed = seed
		c.VaultRate *= 20 // so that the links bound the night
		quiet := nobodyStranded(t, c)
		c.Rogues, c.Tactics = c.followers()[4:], adversary.Tactics
		if took := nobodyStranded(t, c).Time; took > quiet.Time*5/4 {
			broken = fmt.Errorf("the night took %v, and a quiet one %v", took, quiet.Time)
		}
	}
	knownbug.Expect(t, "hostile-followers-slow-sync", broken)
}

// A round trip between the regions takes six seconds.
func TestOverLongLinksAWrongChecksumIsBlamedWithinAMinute(t *testing.T) {
	t.Parallel()
	c := Quiet(0, job.Checksum, 8, 64)
	c.WrongHash, c.Patience, c.Regions, c.Near, c.Far, c.Limit = true, 0, 2, 500*ms, 3*time.Second, time.Minute
	attack(&c, "silent", first(3))
	err := Run(c).Err
	if err != nil && !errors.Is(err, ErrStuck) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "long-links-delay-blame", err)
}
