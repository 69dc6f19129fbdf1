package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mete/internal/adversary"
	"mete/internal/job"
	"mete/internal/protocol/verify"
)

func stageOf(t *testing.T, c Config) *Stage {
	t.Helper()
	stage, err := c.Stage()
	if err != nil {
		t.Fatal(err)
	}
	return stage
}

// withRun returns a night of 32 peers on which so many liars, and no more, stand at the head of the first piece's lane.
func withRun(t *testing.T, attackName string, seed uint64, length, perLane int) Config {
	t.Helper()
	c := named(t, "quiet", seed, job.Checksum, 32)
	c.PieceChunks = c.PieceChunks * 16 / perLane
	j := stageOf(t, c).Job
	var order []int
	for _, peer := range j.Orders().Voters(0) {
		order = append(order, peer)
	}
	liars, rest := slices.Clone(order[:length]), order[length+1:]
	for _, at := range rand.New(stream(seed, "liars")).Perm(len(rest)) {
		if more := append(slices.Clone(liars), rest[at]); len(more) <= j.Liars && slices.Equal(adversary.LongestRun(j, more), order[:length]) {
			liars = more
		}
	}
	attack(&c, attackName, liars)
	return c
}

// passesOf is the most lanes that an honest peer read, spot checks aside.
func (r *Result) passesOf() float64 {
	worst := r.worst(func(o Outcome) int64 { return o.Reads - o.DisputeReads }) - float64(verify.SampleSize(r.Job))
	return worst * float64(r.Job.Peers) / float64(r.Job.Layout.Chunks())
}

// Reading for the liars costs 1.6 lanes, and then each in the run costs one.
func TestPassesEndWithTheRunOfLiars(t *testing.T) {
	seeds(t, 3, func(t *testing.T, seed uint64) {
		length := 3 + 2*int(seed)
		c := withRun(t, "outlast", seed, length, 16)
		c.HashRate = float64(c.Files[0].Size) / 25 // long enough to wake a backstop that did not wait for it
		lanes := run(t, c).passesOf()
		if within(t, "lanes", lanes, float64(length+3)); lanes < float64(length+1) {
			t.Errorf("the forgery did not last %d passes", length)
		}
	})
}

// Each liar that gives itself up takes the hash back. Passes that waited for a verdict would wait for them all.
func TestLiarsCannotKeepAHashRunning(t *testing.T) {
	t.Parallel()
	c := withRun(t, "rewind", 0, 3, 16)
	c.HashRate = float64(c.Files[0].Size) / 16
	within(t, "seconds", run(t, c).Time.Seconds(), 130)
}

// All but two are paused after the first passes. Were those two not to wait, they would read a quorum's worth.
func TestAFewPeersMakeFewPassesAlone(t *testing.T) {
	t.Parallel()
	c := withRun(t, "outlast", 1, 4, 16)
	c.Faults = append(c.Faults, Fault{Kind: Pause, At: 50 * time.Second, For: 3 * time.Minute, Peers: honest(&c)[2:]})
	within(t, "lanes", run(t, c).passesOf(), 4+3)
}

// It takes a quorum of every lane to blame the checksum, with the faulty silent and six seconds to a round trip.
func TestAWrongChecksumIsBlamedOverLongLinks(t *testing.T) {
	seeds(t, 1, func(t *testing.T, seed uint64) {
		c := Quiet(seed, job.Checksum, 24, 192)
		c.WrongHash, c.Patience, c.Regions, c.Near, c.Far = true, 0, 2, 500*time.Millisecond, 3*time.Second
		attack(&c, "silent", first(9))
		c.Limit = 6 * time.Minute
		run(t, c)
	})
}
