package audit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// A season is a fleet of agents that follow a repository, through all that an operator does with releases.
// Each of its steps is one of these. Every season begins with a publish.
const (
	publishes     = "publish"
	killedPublish = "killed-publish"
	rollsBack     = "rollback"
	promotes      = "roll-out"
	callsOff      = "roll-out-called-off"
	rejects       = "rejected-release"
	holds         = "hold"
	fetchesOld    = "old-release-from-peers"
	forgets       = "forget"
)

// The choices of files that followers make. Each is a folder of every release.
var partsOfRelease = []string{"large", "small"}

// partialFollower is noted for each follower that keeps a part.
const partialFollower = "partial-follower"

// SeasonFeatures lists what every season stages, as a Verdict counts them.
func SeasonFeatures() []string {
	return []string{publishes, killedPublish, rollsBack, promotes, callsOff, rejects, holds, fetchesOld, forgets, partialFollower}
}

// A Step is one thing that the operator does in a season, and what befalls the fleet meanwhile.
type Step struct {
	Kind    string
	Peer    int      // an honest member: the one that goes first in a roll-out, or on which a job holds a version
	Mishaps []Mishap // those of one peer have that peer as their Side
}

// DrawSeason makes a fleet that meets every kind of Step. Its last peer is a follower that runs only 'mete get'.
func DrawSeason(seed uint64) Night {
	d := dice{rand.New(rand.NewPCG(seed, 14))}
	members := pick(d, 4, 5, 8)
	n := Night{Seed: seed, Rule: "seal", Form: withFollowers, Beta: 0.25, Liars: 0.25, ChunkSize: 1000, Keep: pick(d, 2, 3, 5),
		Patience: pick(d, time.Second, 2*time.Second), Busy: 2 * time.Second, Peers: make([]Role, members)}
	var live []int
	for rank, peer := range d.Perm(members) {
		switch role := &n.Peers[peer]; {
		case rank >= members/4:
			live = append(live, peer)
		case d.oneIn(4):
			role.Dead = true
		default:
			role.Behaviour = pick(d, behaviours...)
		}
	}
	honest := slices.Clone(live)
	for _, part := range append([]string{""}, partsOfRelease...) {
		live, n.Peers = append(live, len(n.Peers)), append(n.Peers, Role{Follower: true, Part: part})
	}
	n.Relayed, n.Peers = len(n.Peers), append(n.Peers, Role{Follower: true, Latecomer: true, Part: pick(d, append([]string{""}, partsOfRelease...)...)})
	kinds := append(SeasonFeatures()[:len(SeasonFeatures())-1], rollsBack)
	d.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	for _, kind := range append([]string{publishes, publishes}, kinds...) {
		step := Step{Kind: kind, Peer: pick(d, honest...)}
		for _, peer := range d.Perm(len(live))[:d.IntN(4)] {
			m := Mishap{Kind: pick(d, "kill", "kill", "kill-twice", "stop", "pause", "empty-disk", "rotten-disk", "old-disk"), After: d.upTo(n.Busy), For: d.upTo(3 * time.Second), Side: []int{live[peer]}}
			if kind == fetchesOld && slices.Contains(diskMishaps, m.Kind) { // or nobody might keep that release
				m.Kind = "kill"
			}
			step.Mishaps = append(step.Mishaps, m)
		}
		if d.oneIn(2) {
			step.Mishaps = append(step.Mishaps, Mishap{Kind: pick(d, fleetMishaps...), After: d.upTo(n.Busy), For: d.upTo(5 * time.Second), Side: d.Perm(n.Relayed)[:1+d.IntN(n.Relayed)]})
		}
		n.Season = append(n.Season, step)
	}
	return n
}

// A content is the files of one release, by name. Each file is either the same as in the release before, or has new random bytes throughout.
type content map[string][]byte

// rejectedFile is in each part of a release that the agents' own test must turn down.
const rejectedFile = "rejected"

// next returns a release in which one large file and a few small ones have changed, one has come and one has gone. It makes the first release of nil.
func (c content) next(d dice, rejected bool) content {
	noise := func(least, spread int) []byte {
		b := make([]byte, least+d.IntN(spread))
		for i := range b {
			b[i] = byte(d.Uint32())
		}
		return b
	}
	next, first := maps.Collect(maps.All(c)), len(c) == 0
	for n, changed := 0, d.IntN(2); n < 2; n++ {
		if first || n == changed {
			next[fmt.Sprint("large/", n)] = noise(128<<10, 20_000) // each is an object by itself
		}
	}
	for n := range 40 {
		if first || d.oneIn(10) {
			next[fmt.Sprintf("small/%d/f %d", n%3, n)] = noise(32, 3000)
		}
	}
	delete(next, fmt.Sprintf("small/0/f %d", 3*d.IntN(13)))
	for _, part := range partsOfRelease {
		next[part+"/name"] = noise(32, 1) // so that no part of two releases is alike
		if delete(next, part+"/"+rejectedFile); rejected {
			next[part+"/"+rejectedFile] = noise(32, 1)
		}
	}
	return next
}
