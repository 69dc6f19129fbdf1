package status

// Nobody has a list of the followers. Each Report names some that its author has met, and a Watcher asks those in turn.
// That finds the nodes that answer. For those that do not, see roll.go.

import (
	"cmp"
	"crypto/tls"
	"maps"
	"slices"
	"time"

	"mete/internal/fleet"
	"mete/internal/mesh"
	"mete/internal/place"
)

const (
	maxMet       = 32      // addresses in a Report. Only members and the nodes of --join are asked for more
	maxFollowers = 1 << 16 // addresses that a Watcher keeps
	maxHearsay   = 1 << 14 // likewise, while it takes those that only followers of a roster name
	maxNewZones  = 64      // that followers may add to a View, beyond the roster's

	rareEvery   = 30 * time.Second // between calls to a follower that does not answer, and between requests for one directory
	forgetAfter = 10 * time.Minute // since a follower last answered or was named
	// perNode stretches Options.Every in a large fleet, so that a Watcher makes at most 1,000 calls a second for long.
	perNode = time.Millisecond
)

// elsewhere is the place of the followers that give none, or one that no View has room for.
var elsewhere = place.Place{Region: "elsewhere"}

// A source is who has named an address. They are in the order of what their word is worth.
type source int

const (
	byFollower source = iota // of a roster, which may lie
	byOperator               // in --join, where there may be no node
	byMember                 // or by any node, where there is no roster: a node was there lately
)

// A follower is an address that a Watcher has heard of.
type follower struct {
	peerRecord
	asking chan struct{} // nil, or closed by its answer
	joined bool          // it is among the first of --join
	source source        // the best that has named it
	named  time.Time
}

// hearOf notes some addresses of followers. The lock is held.
func (w *Watcher) hearOf(addresses []string, by source) {
	room := maxFollowers
	if by == byFollower {
		room = maxHearsay
	}
	for _, address := range addresses {
		if w.followers[address] == nil && len(w.followers) < room {
			w.followers[address] = &follower{peerRecord: peerRecord{address: address}}
		}
		if f := w.followers[address]; f != nil && by >= f.source {
			f.named, f.source = time.Now(), by
		}
	}
}

// metBy returns the followers that a node has met: all of them, if the question is for all and they are due.
func (w *Watcher) metBy(q question, p *peerRecord) (addresses []string) {
	if q.whole && q.as.HasSeats() && mesh.LacksDataset(p.err) { // a node of --join knows who has it
		return mesh.Referrals(w.ctx, w.dialer, q.as, q.to.Address, w.options.Dataset)
	} else if p.err != nil {
		return nil
	}
	if all := p.report.MetInAll; q.whole && all > len(p.report.Met) {
		if time.Since(p.listed) >= rareEvery || all > p.inList {
			_, _ = w.call(w.ctx, q.as, q.to, mesh.DirectoryProtocol, func(conn *tls.Conn) (err error) { // a part of the list is of use too
				addresses, err = mesh.ReadDirectory(conn)
				return err
			})
			p.listed, p.inList = time.Now(), len(addresses)
		}
	}
	return append(addresses, p.report.Met...)
}

// askFollowers is askMembers for followers. With onlyNew, it leaves out those that have been asked before.
func (w *Watcher) askFollowers(onlyNew bool) (answers []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for address, f := range w.followers {
		q, gap := question{w.identity, mesh.At(address), w.open, f.joined, byFollower}, w.every()
		if len(w.roster.Peers) == 0 {
			q.word = byMember
		}
		if f.source == byFollower {
			q.lane = w.hearsay
		}
		if f.err != nil && !f.joined && f.source != byMember {
			gap = max(gap, rareEvery)
		}
		switch {
		case f.asking == nil && min(time.Since(f.named), time.Since(f.answered)) > forgetAfter && f.err != nil && !w.roll.answeredAt(f):
			delete(w.followers, address)
		case !onlyNew || f.asked.IsZero():
			answers = w.askIfDue(answers, q, &f.peerRecord, &f.asking, gap)
		}
	}
	return answers
}

// placeFollowers fills in the Peers that come after the roster's. A follower's place is its own word,
// so only the most populous of the zones that the roster lacks are shown. Liars then cannot make up series without end.
func (v *View) placeFollowers(roster *fleet.Roster, records []peerRecord) {
	shown, counts := map[place.Place]bool{}, map[place.Place]int{}
	for _, p := range roster.Peers {
		shown[place.Place{Region: p.Region, Zone: p.Zone}] = true
	}
	zoneOf := func(w peerRecord) place.Place { return place.Parse(cmp.Or(w.report, new(Report)).Place).WholeZone() }
	for _, w := range records[len(roster.Peers):] {
		if at := zoneOf(w); !shown[at] && fleet.CheckPlace(at) == nil {
			counts[at]++
		}
	}
	zones := slices.SortedFunc(maps.Keys(counts), func(a, b place.Place) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a.String(), b.String())) })
	for _, at := range zones[:min(len(zones), maxNewZones)] {
		shown[at] = true
	}
	for i := len(roster.Peers); i < len(records); i++ {
		at := zoneOf(records[i])
		if !shown[at] {
			at = elsewhere
		}
		v.Peers[i] = Peer{Name: cmp.Or(records[i].name, records[i].address), Region: at.Region, Zone: at.Zone, Address: records[i].address,
			Follower: len(roster.Peers) > 0 || records[i].report != nil && records[i].report.Follower}
	}
}
