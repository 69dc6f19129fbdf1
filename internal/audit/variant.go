package audit

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The forms of a fleet.
const (
	withRoster    = "roster"
	withFollowers = "followers"
	withSeats     = "seats"
	withDatasets  = "datasets" // agents, each with several
	byStage       = "stage"
)

// The shapes of a tree.
const (
	twoFiles   = "two-files"
	smallFiles = "small-files" // so small that they share pieces
	largeFiles = "large-files" // so large that they are written past the page cache
)

// The mishaps that only variants have, and what is noted when one has had its effect.
const (
	powerCut        = "power-cut"
	rotBeneath      = "rot-beneath"
	rotInData       = "rot-beneath-hit-data"
	directIO        = "direct-io"
	dieIfSeated     = "die-if-seated"
	membersGone     = "members-gone"
	forgingFollower = "forging-follower"
	killStage       = "kill-stage"
	stopStage       = "stop-stage"
)

var (
	forms         = []string{withRoster, withFollowers, withSeats, withDatasets, byStage, withFollowers, withSeats}
	sources       = []string{fromJSON, fromHTML, fromS3, fromGCS, fromAzure, fromHub, fromPath}
	deviceMishaps = []string{powerCut, powerCut, rotBeneath}
)

// Features lists what variants stage, as a Verdict counts them.
func Features() []string {
	return distinct(slices.Concat(forms, sources, []string{twoFiles, smallFiles, largeFiles, evenParts, unevenParts,
		powerCut, rotInData, directIO, dieIfSeated, membersGone, forgingFollower, killStage, stopStage}))
}

// IsLarge reports whether each peer of the night takes hundreds of MB.
func (n Night) IsLarge() bool { return n.Shape == largeFiles }

// DrawVariant makes a night or a week of a tree, with any kind of vault and any form of fleet.
func DrawVariant(seed uint64) Night {
	d := dice{rand.New(rand.NewPCG(seed, 12))}
	form, shape := pick(d, forms...), pick(d, twoFiles, smallFiles, smallFiles)
	n := Draw(seed, 0)
	if d.oneIn(8) && form != withDatasets {
		n, shape = drawLarge(seed, d), largeFiles
	} else if d.oneIn(5) && form != withDatasets && form != byStage {
		n = DrawWeek(seed)
	}
	n.Form, n.Shape, n.Source = form, shape, pick(d, sources...)
	if n.Source == fromPath && n.Week != nil { // a folder's files cannot all be replaced at once
		n.Source = fromJSON
	}
	switch form {
	case withFollowers:
		n.addFollowers(d)
	case withSeats:
		n.takeSeats(d)
	case withDatasets:
		n.dropLiars()
	case byStage:
		n.dropLiars()
		n.drawStaging(d)
	}
	if d := (dice{rand.New(rand.NewPCG(seed, 13))}); n.suitsParts() && d.oneIn(4) {
		n.uploadInParts(d)
	}
	if n.Source == fromPath {
		n.ChunkSize = (n.ChunkSize + blockSize - 1) / blockSize * blockSize
	}
	if n.Week == nil && form != byStage && n.Lingers {
		n.addDevices(d)
	}
	return n
}

// drawLarge makes a small fleet whose vault and links are not slowed.
func drawLarge(seed uint64, d dice) Night {
	n := Night{Seed: seed, Rule: rules[seed%10], Beta: 0.34, Liars: 0.34, ChunkSize: pick(d, 10_000, 10_000, 65_536, 100_003),
		Patience: pick(d, time.Second, 8*time.Second), Lingers: true, Busy: 100 * time.Millisecond, Peers: make([]Role, 3)}
	if n.Rule == "direct" {
		n.Beta, n.Liars = 0.7, 0.7
	}
	n.Chunks = (270<<20 + d.IntN(60<<20)) / n.ChunkSize
	return n
}

// addDevices gives some peers real disks, and first has those lose power or rot while pieces are arriving.
func (n *Night) addDevices(d dice) {
	span := n.Busy / 2
	if n.IsLarge() {
		span = 1500 * time.Millisecond
	}
	for _, peer := range d.Perm(len(n.Peers))[:min(len(n.Peers), 5)] {
		role := &n.Peers[peer]
		if role.Behaviour != "" || role.Latecomer || role.Dead || slices.ContainsFunc(role.Mishaps, func(m Mishap) bool {
			return m.Kind == "late" || m.Kind == "full-disk" || m.Kind == dieIfSeated
		}) {
			continue
		}
		role.Disk = pick(d, "ext4", "ext4", "xfs")
		for range d.IntN(4) {
			role.Mishaps = slices.Insert(role.Mishaps, 0, Mishap{Kind: pick(d, deviceMishaps...), Saving: true, After: d.upTo(span)})
		}
		if len(role.Mishaps) > 0 && role.Mishaps[0].Kind == powerCut { // the power fails twice more, just as reads begin to arrive
			early := Mishap{Kind: powerCut, After: 400 * time.Millisecond}
			role.Mishaps = slices.Insert(role.Mishaps, 0, early, early)
		}
	}
}

// dropLiars leaves their places empty.
func (n *Night) dropLiars() {
	for peer, role := range n.Peers {
		if role.Behaviour != "" {
			n.Peers[peer] = Role{Dead: true, Mishaps: []Mishap{{Kind: "never-start"}}}
		}
	}
}

// spareOutsiders keeps from nodes that are on no roster the faults that nobody need wait out, unless the fleet lingers.
func (n *Night) spareOutsiders() {
	if n.Lingers = n.Lingers || n.Week != nil; n.Lingers {
		return
	}
	n.Mishaps = slices.DeleteFunc(n.Mishaps, func(m Mishap) bool { return m.Kind != "vault-flaky" })
	for peer, role := range n.Peers {
		if (role.Follower || n.Seats > 0) && !role.Dead {
			n.Peers[peer].Mishaps, n.Peers[peer].Capped = nil, false
		}
	}
}

func (n *Night) addFollowers(d dice) {
	more := Night{Seed: n.Seed, Beta: 0.3, Lingers: n.Lingers, Busy: n.Busy}
	switch {
	case n.IsLarge():
		more.Peers = make([]Role, 1)
	case n.Week != nil:
		more.Peers = make([]Role, 4)
		for i := range n.Week {
			n.Week[i].Peer = pick(d, n.Week[i].Peer, len(n.Peers)+d.IntN(len(more.Peers)))
		}
	default:
		more.cast(d, pick(d, 2, 5, 10, 20))
	}
	if n.Rule == "quorum" && d.oneIn(2) {
		n.dropLiars()
		n.Liars = 0
	}
	if n.Week == nil && !n.IsLarge() {
		if n.Rule == "quorum" { // under the others a forger would find itself out, as it would by a store's checksums
			n.Source = pick(d, fromJSON, fromHTML)
			more.Peers = append(more.Peers, slices.Repeat([]Role{{Behaviour: forgingFollower}}, 1+d.IntN(8))...)
		}
		if n.Lingers {
			more.Peers = append(more.Peers, Role{Latecomer: true})
		}
		n.Relayed += len(more.Peers)
		for i := range n.Mishaps {
			n.Mishaps[i].Side = d.Perm(n.Relayed)[:1+d.IntN(n.Relayed)]
		}
	}
	for _, role := range more.Peers {
		role.Follower = true
		n.Peers = append(n.Peers, role)
	}
	n.spareOutsiders()
}

// takeSeats draws a number of seats that the nodes which live can fill. On some nights all who hold one die at once.
func (n *Night) takeSeats(d dice) {
	if n.dropLiars(); n.Rule != "seal" {
		n.Rule = "crash"
	}
	alive := len(slices.DeleteFunc(slices.Clone(n.Peers), func(r Role) bool { return r.Dead }))
	for n.Seats = pick(d, len(n.Peers), 1+d.IntN(len(n.Peers))); n.needed() > alive; {
		n.Seats--
	}
	if n.Week == nil && !n.IsLarge() && d.oneIn(4) {
		n.Seats, n.Lingers = 1+d.IntN(len(n.Peers)/2), true
		n.Peers = slices.Repeat([]Role{{Mishaps: []Mishap{{Kind: dieIfSeated, After: n.Busy/4 + d.upTo(n.Busy/2)}}}}, len(n.Peers))
	}
	n.spareOutsiders()
}

// drawStaging replaces the peers' mishaps with a list for the whole fleet. Its dead hosts are never reached.
func (n *Night) drawStaging(d dice) {
	var alive []int
	for peer, role := range n.Peers {
		if n.Peers[peer] = (Role{Dead: role.Dead && n.Seed/10%2 == 0}); !n.Peers[peer].Dead {
			alive = append(alive, peer)
		}
	}
	n.Relayed, n.Mishaps = 0, nil
	for range 2 + d.IntN(5) {
		m := Mishap{Kind: pick(d, "kill", "pause", "empty-disk", "rotten-disk", powerCut, powerCut, rotBeneath, killStage, stopStage, "vault-outage", "vault-flaky"),
			Saving: !d.oneIn(4), After: d.upTo(n.Busy / 3), For: d.upTo(4 * time.Second), Side: []int{pick(d, alive...)}}
		if n.Mishaps = append(n.Mishaps, m); slices.Contains(deviceMishaps, m.Kind) {
			n.Peers[m.Side[0]].Disk = pick(d, "ext4", "xfs")
		}
	}
}
