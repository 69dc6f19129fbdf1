package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"mete/internal/job"
	"mete/internal/state"
)

// A seed's age is judged once, as of when the peer began the job, so that no outage, pause or restart stops a job under way.
// The verdict is on the disk before the first vote is counted, and stands until the peer is done. A peer that
// then loses its copy judges the seed again, since liars may have had weeks to take their places.

// seedNote has a line for each job since the last done, so that a wrong command overwrites none.
var seedNote = state.Bytes(state.Seed)

// seedIsOld reports whether this peer must suppose that the liars chose their places.
func seedIsOld(cfg Config) (bool, error) {
	j := cfg.Job
	if !j.NeedsFreshSeed() {
		return false, nil
	}
	verdict := func(old bool) string { return fmt.Sprintf("%x old=%t", j.ID, old) }
	noted, err := seedNote.ReadIfAny(cfg.Out)
	if err != nil {
		return false, err
	}
	began := seedClock(cfg)
	if !cfg.Began.IsZero() { // by the time that has passed, since the clock may have been set meanwhile
		began = began.Add(-time.Since(cfg.Began))
	}
	old := !j.FreshAt(began)
	lines := strings.FieldsFunc(string(noted), func(r rune) bool { return r == '\n' })
	switch {
	case slices.Contains(lines, verdict(true)):
		return true, nil
	case slices.Contains(lines, verdict(false)):
		warnIfAged(cfg)
		return false, nil
	case !old:
		warnIfAged(cfg)
	}
	return old, seedNote.Write(cfg.Out, []byte(strings.Join(append(lines, verdict(old)), "\n")))
}

func seedClock(cfg Config) time.Time { return job.SeedClock(cfg.Job.Seed, cfg.VaultAhead) }

// seedHasAged reports whether the job needs a fresh seed, and its seed is old by now.
func seedHasAged(cfg Config) bool {
	return cfg.Job.NeedsFreshSeed() && !cfg.Job.FreshAt(seedClock(cfg))
}

// warnIfAged is for a night that began under a fresh seed.
func warnIfAged(cfg Config) {
	if drawn, _ := cfg.Job.Drawn(); seedHasAged(cfg) {
		cfg.Log.Warn("going on with a sync that began while its seed was fresh; if chosen machines may have been broken into since, "+
			"give the fleet a new seed, which keeps what is saved", "drawn", drawn.UTC())
	}
}

// warnOfOldSeed comes before the wait that the core will explain. A peer that has all its pieces has no such wait.
func (n *Node) warnOfOldSeed(saved int) {
	if drawn, _ := n.job.Drawn(); saved < n.job.Layout.Pieces() {
		n.cfg.Log.Warn("the seed was not within --seed-life when this peer began, so it takes the data only from a fleet that has it already; "+
			"if the seed is new, a clock is wrong: set it and give every peer a new seed, as this one stays old; 'mete fleet seed URL' draws one that needs no clock set; or raise --seed-life on every peer",
			"drawn", drawn.UTC(), "now", time.Now().UTC().Truncate(time.Second), "vault_ahead", n.cfg.VaultAhead.Round(time.Second), "vouchers", n.job.Liars+1)
	}
}

// forgetSeedAge has the next run judge the seed's age afresh.
func (n *Node) forgetSeedAge() {
	if err := seedNote.Remove(n.cfg.Out); err != nil {
		n.cfg.Log.Warn("could not note that the sync is over; should this copy be lost, give a new --seed", "err", err)
	}
}
