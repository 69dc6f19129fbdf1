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

	presence map[mesh.Target]mesh.Presence // what each member that could not call it has last said
}

// hasLeft reports whether its port refuses because it has gone. Where that has always refused, its tethers must tell:
// none is open, and any that has broken is outweighed by more members than may lie, who have seen theirs closed.
func (f *follower) hasLeft(liars int) bool {
	said := map[mesh.Presence]int{}
	for _, p := range f.presence {
		said[p]++
	}
	return f.gone && (f.report != nil || said[mesh.Tethered] == 0 && (said[mesh.Unknown] == 0 || said[mesh.Departed] > liars))
}

// mostLiars is the largest number of liars that any member allows for. The lock is held.
func (w *Watcher) mostLiars() (liars int) {
	for _, p := range w.peers {
		if p.report != nil {
			liars = max(liars, p.report.Job.Liars)
		}
	}
	return liars
}

// hearOf notes some entries of a list of followers. The lock is held.
func (w *Watcher) hearOf(entries []string, by source, namer mesh.Target) {
	room := maxFollowers
	if by == byFollower {
		room = maxHearsay
	}
	for _, entry := range entries {
		address, presence := mesh.ParseFollower(entry)
		if w.followers[address] == nil && len(w.followers) < room {
			w.followers[address] = &follower{peerRecord: peerRecord{address: address}}
		}
		if f := w.followers[address]; f != nil && by >= f.source {
			f.named, f.source = time.Now(), by
			if delete(f.presence, namer); presence != mesh.Callable && by == byMember {
				if f.presence == nil {
					f.presence = map[mesh.Target]mesh.Presence{}
				}
				f.presence[namer] = presence
			}
		} else if f == nil && by == byMember {
			w.dropped = time.Now()
		}
	}
}

// metBy returns the followers that a node has met: all of them, if the question is for all and they are due.
func (w *Watcher) metBy(q question, p *peerRecord) (addresses []string) {
	if p.unlisted = 0; q.whole && q.as.HasSeats() && mesh.LacksDataset(p.err) { // a node of --join knows who has it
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
		if q.word == byMember {
			p.unlisted = max(all-p.inList, 0)
		}
	}
	return append(addresses, p.report.Met...)
}

// askFollowers is askMembers for followers. With onlyNew, it leaves out those that have been asked before.
func (w *Watcher) askFollowers(onlyNew bool) (answers []chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	liars := w.mostLiars()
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
		case f.asking == nil && min(time.Since(f.named), time.Since(f.answered)) > forgetAfter && f.err != nil && (f.hasLeft(liars) || !w.waiting):
			delete(w.followers, address)
		case !onlyNew || f.asked.IsZero():
			answers = w.askIfDue(answers, q, &f.peerRecord, &f.asking, gap)
		}
	}
	return answers
}

// followerRecords returns one record for each follower that is known to be in the fleet, in the order of their names:
// it has answered, or a member has heard from it. One that has left is shown only if it was a get that was done. The lock is held.
func (w *Watcher) followerRecords() []peerRecord {
	byName, liars := map[string]peerRecord{}, w.mostLiars()
	for address, f := range w.followers {
		switch {
		case f.hasLeft(liars) && (f.report == nil || f.report.Agent || !f.report.Done || w.waiting):
		case f.report == nil && f.source == byMember:
			byName[address] = f.peerRecord
		case f.report != nil && f.name != "" && f.answered.After(byName[f.name].answered):
			byName[f.name] = f.peerRecord
		}
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b peerRecord) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.address, b.address))
	})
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
