package status

// Nobody has a list of the followers. Each Report names some that its author has met, and a Watcher asks those in turn.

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
	maxNewZones  = 64      // that followers may add to a View, beyond the roster's

	rareEvery   = 30 * time.Second // between calls to a follower that does not answer, and between requests for one directory
	forgetAfter = 10 * time.Minute // since a follower last answered or was named
	// perNode stretches Options.Every in a large fleet, so that a Watcher makes at most 1,000 calls a second for long.
	perNode = time.Millisecond
)

// elsewhere is the place of the followers that give none, or one that no View has room for.
var elsewhere = place.Place{Region: "elsewhere"}

// A follower is an address that a Watcher has heard of.
type follower struct {
	peerRecord
	asking chan struct{} // nil, or closed by its answer
	joined bool          // it comes from --join
	named  time.Time
}

// hearOf notes some followers' addresses. The lock is held.
func (w *Watcher) hearOf(addresses []string, joined bool) {
	for _, address := range addresses {
		if w.followers[address] == nil && len(w.followers) < maxFollowers {
			w.followers[address] = new(follower)
		}
		if f := w.followers[address]; f != nil {
			f.named, f.joined = time.Now(), f.joined || joined
		}
	}
}

// freshenAt is Options.Fresh where there is no roster, and so no key to choose an agent by. The first to answer checks the vault.
func (w *Watcher) freshenAt(addresses []string) {
	for _, address := range addresses[:min(len(addresses), maxMet)] {
		if !w.options.Fresh || len(w.roster.Peers) > 0 || w.freshened.Load() {
			return
		}
		_, err := w.call(mesh.At(address), FreshProtocol, func(conn *tls.Conn) error {
			_, err := readReport(conn)
			return err
		})
		w.freshened.Store(err == nil)
	}
}

// metBy returns the followers that a node has met: all of them, if whole is set and they are due.
func (w *Watcher) metBy(to mesh.Target, p *peerRecord, whole bool) (addresses []string) {
	if p.err != nil {
		return nil
	}
	if whole && p.report.MetInAll > len(p.report.Met) && time.Since(p.listed) >= rareEvery {
		p.listed = time.Now()
		_, _ = w.call(to, mesh.DirectoryProtocol, func(conn *tls.Conn) (err error) { // a part of the list is of use too
			addresses, err = mesh.ReadDirectory(conn)
			return err
		})
	}
	return append(addresses, p.report.Met...)
}

// askFollowers is askDue for followers. With onlyNew, it leaves out those that have been asked before. The lock is held.
func (w *Watcher) askFollowers(onlyNew bool) (answers []chan struct{}) {
	for address, f := range w.followers {
		gap := w.every()
		if f.err != nil && !f.joined {
			gap = max(gap, rareEvery)
		}
		switch {
		case f.asking == nil && min(time.Since(f.named), time.Since(f.answered)) > forgetAfter && f.err != nil:
			delete(w.followers, address)
		case !onlyNew || f.asked.IsZero():
			answers = w.askIfDue(answers, mesh.At(address), &f.peerRecord, &f.asking, gap, f.joined)
		}
	}
	return answers
}

// followerRecords returns one record for each follower that has answered lately, in the order of their names. The lock is held.
func (w *Watcher) followerRecords() []peerRecord {
	byName := map[string]peerRecord{}
	for _, f := range w.followers {
		if f.report != nil && f.name != "" && (f.err == nil || time.Since(f.answered) <= forgetAfter) && f.answered.After(byName[f.name].answered) {
			byName[f.name] = f.peerRecord
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b peerRecord) int { return cmp.Compare(a.name, b.name) })
}

// placeFollowers fills in the Peers that come after the roster's. A follower's place is its own word,
// so only the most populous of the zones that the roster lacks are shown. Liars then cannot make up series without end.
func (v *View) placeFollowers(roster *fleet.Roster, records []peerRecord) {
	shown, counts := map[place.Place]bool{}, map[place.Place]int{}
	for _, p := range roster.Peers {
		shown[place.Place{Region: p.Region, Zone: p.Zone}] = true
	}
	zoneOf := func(w peerRecord) place.Place { return place.Parse(w.report.Place).WholeZone() }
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
		v.Peers[i] = Peer{Name: records[i].name, Region: at.Region, Zone: at.Zone, Address: records[i].address,
			Follower: len(roster.Peers) > 0 || records[i].report.Follower}
	}
}
