package stage

// When the data changes, or the hosts find different versions, they all begin again. A lasting fault, such as a file
// that is listed but cannot be read, looks the same each time. So only so many tries may be fruitless:
//
//   - Under Config.Piecemeal, each version that is new to the run restores all the tries. So an upload may take any time.
//   - Liars may use up the fleet's tries. An honest host then still has a few of its own.

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
)

// maxSplits is how often the hosts begin again because they differ about the data. After that, those in the minority fail.
const maxSplits = 2

// maxPiecemealSplits takes its place under Config.Piecemeal. The hosts' pauses stretch that many over a quarter of an hour.
const maxPiecemealSplits = 35

func (c *coordinator) hasTries() bool {
	return c.fruitless < maxSplits || c.Piecemeal && c.fruitless < maxPiecemealSplits
}

// mayInterrupt reports whether one host's word can still make all of them begin again.
func (c *coordinator) mayInterrupt(h *host) bool {
	others := 0
	for _, other := range c.hosts {
		if other != h && other.interruptions > 0 {
			others++
		}
	}
	return c.hasTries() || c.MayLie && h.interruptions < maxSplits && others <= c.Tolerated
}

// noteVersion restores the tries if an honest host has found a version that none had found before.
func (c *coordinator) noteVersion(found Job) {
	version := job.ReleaseOf(found.Terms)
	if !c.Piecemeal || c.versions[version] {
		return
	}
	if c.versions == nil {
		c.versions = map[dataset.Hash]bool{}
	}
	c.versions[version], c.fruitless = true, 0
	for _, h := range c.hosts {
		h.interruptions = 0
	}
}

// settleSplit has the hosts look again if they may, and otherwise fails those in the minority.
func (c *coordinator) settleSplit(why string) {
	if c.hasTries() || c.outdated != "" { // apply has granted that try
		c.lookAgain(why)
		return
	}
	for _, answer := range []func(*host) string{func(h *host) string { return h.job.ID }, func(h *host) string { return h.digest }} {
		losers := c.outvoted(answer)
		if slices.ContainsFunc(losers, c.mayInterrupt) {
			for _, h := range losers {
				h.interruptions++
			}
			c.lookAgain(why)
			return
		}
		c.failSplit(why, func(h *host) bool { return slices.Contains(losers, h) })
	}
}

// outvoted returns the members whose answer differs from that of most, or all of them if it is clear that none has a majority.
// An empty answer is still to come.
func (c *coordinator) outvoted(answer func(*host) string) (losers []*host) {
	votes, members, winner := map[string]int{}, 0, ""
	for _, h := range c.hosts {
		if h.phase.member() {
			votes[answer(h)]++
			members++
		}
	}
	for given, count := range votes {
		if 2*count > members {
			winner = given
		}
	}
	for _, h := range c.hosts {
		if h.phase.member() && answer(h) != "" && answer(h) != winner && (winner != "" || votes[""] == 0) {
			losers = append(losers, h)
		}
	}
	return losers
}
