package status

// A node that is on no roster is in the fleet once it has answered, or once it is on the roll of a member; see mesh/roll.go.
// With no roster, every node's roll counts. It stays in the fleet until it has said goodbye, a later run has taken its place,
// or it has been silent for mesh.EnrolledFor. No answer, or lack of one, at its address removes it.

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"mete/internal/mesh"
)

// shownAfterLeaving is how long a get that was done and has said goodbye stays on the page.
const shownAfterLeaving = time.Hour

var errDisplaced = errors.New("another node answers at its address")

// A heldRoll is the last copy that a Watcher has of one node's roll.
type heldRoll struct {
	entries map[mesh.RollEntry]time.Time // never written in place
	version string
	read    time.Time
	err     error // of the last attempt to read it
}

// A roll is what a Watcher has found out itself, which outlasts the nodes that told it.
type roll struct {
	answers  map[string]peerRecord // the last of each run, by its name
	goodbyes map[string]time.Time  // by token
}

// learn takes the outcome of a question.
func (r *roll) learn(p *peerRecord) {
	if _, known := r.answers[p.name]; p.err == nil && p.name != "" && (known || len(r.answers) < maxFollowers) {
		r.answers[p.name] = *p
	}
}

// answeredAt reports whether the node that last answered at an address is still remembered.
func (r *roll) answeredAt(f *follower) bool {
	last, known := r.answers[f.name]
	return known && last.address == f.address
}

// readRoll brings the copy of a node's roll up to date, and returns the addresses on it.
func (w *Watcher) readRoll(q question, p *peerRecord) (addresses []string) {
	held := &p.roll
	if q.word != byMember {
		return nil
	} else if p.err == nil && p.report.Roll == "" {
		*held = heldRoll{}
	} else if p.err == nil && (p.report.Roll != held.version || held.err != nil || time.Since(held.read) >= rareEvery) {
		_, held.err = w.call(w.ctx, q.as, q.to, mesh.RollProtocol, func(conn *tls.Conn) error {
			entries, err := mesh.ReadRoll(conn)
			if err == nil {
				*held = heldRoll{entries: entries, version: p.report.Roll, read: time.Now()}
			}
			return err
		})
	}
	for e, at := range held.entries {
		if e.IsExpected() && time.Since(at) < mesh.EnrolledFor {
			addresses = append(addresses, e.Address)
		}
	}
	return addresses
}

// A sighting sums up what is known of one run.
type sighting struct {
	at      time.Time // when it was last heard from
	holders []int     // the records whose rolls expect it, each once
}

// A testimony has, for each run or seat and each holder of a roll, when that last heard of it. The run may have left since.
type testimony map[mesh.Run]map[int]time.Time

func (t testimony) note(of mesh.Run, holder int, at time.Time) {
	if t[of] == nil {
		t[of] = map[int]time.Time{holder: at}
	} else if at.After(t[of][holder]) {
		t[of][holder] = at
	}
}

// vouched returns the latest time at which each was heard of, by the word of more holders than may lie.
func (t testimony) vouched(liars int) map[mesh.Run]time.Time {
	latest := map[mesh.Run]time.Time{}
	for of, heard := range t {
		if len(heard) > liars {
			latest[of] = slices.SortedFunc(maps.Values(heard), time.Time.Compare)[len(heard)-1-liars]
		}
	}
	return latest
}

// records returns the members' records, and then one for each other node of the fleet, in the order of their names. The lock is held.
func (w *Watcher) records() []peerRecord {
	members, liars := slices.Clone(w.peers), w.mostLiars()
	runs, held := w.sightings()
	w.dropLeavers(runs, held.vouched(liars), liars)
	byName := w.answering()
	unconfirmed := map[int][]string{}
	for _, run := range slices.SortedFunc(maps.Keys(runs), func(a, b mesh.Run) int { return runs[b].at.Compare(runs[a].at) }) {
		name := cmp.Or(printable(run.Name, maxText), run.Address)
		if _, listed := byName[name]; listed {
			continue
		}
		r, answered := w.roll.answers[run.Name]
		r.name, r.address = name, cmp.Or(r.address, run.Address)
		if f := w.followers[r.address]; f == nil || f.asked.IsZero() {
			r.report = nil
		} else if r.err = cmp.Or(f.err, errDisplaced); f.denied {
			continue
		}
		if holders := runs[run].holders; liars > 0 && !answered && len(holders) == 1 {
			unconfirmed[holders[0]] = append(unconfirmed[holders[0]], name)
		}
		byName[name] = r
	}
	// One member that may lie must not count for more than one node.
	for holder, names := range unconfirmed {
		if holder < len(members) {
			members[holder].doubt = fmt.Sprintf("it alone knows of %s, such as %s", english.Plural(len(names), "silent node", ""), slices.Min(names))
			for _, name := range names {
				delete(byName, name)
			}
		}
	}
	for name, r := range w.roll.answers {
		if _, listed := byName[name]; !listed && r.left {
			r.err = errors.New("it has said goodbye")
			byName[name] = r
		}
	}
	records := append(members, slices.SortedFunc(maps.Values(byName), func(a, b peerRecord) int { return cmp.Compare(a.name, b.name) })...)
	for i := range records {
		if r := &records[i]; r.roll.err != nil {
			r.doubt = "it has not said which nodes it knows of: " + printable(r.roll.err.Error(), maxText)
		}
	}
	return records
}

// answering returns the nodes that have answered their last question, by name. The lock is held.
func (w *Watcher) answering() map[string]peerRecord {
	byName := map[string]peerRecord{}
	for _, f := range w.followers {
		if f.err == nil && f.name != "" && f.answered.After(byName[f.name].answered) {
			byName[f.name] = f.peerRecord
		}
	}
	return byName
}

// standingHearsay returns what holders have only been told, but for the runs whose seats two rolls give to later runs.
// Two members are enough to start hearsay, and so to end it. named is what all the rolls say of each run.
func standingHearsay(hearsay, named testimony) testimony {
	heard, last := named.vouched(1), map[mesh.Run]time.Time{}
	for run, at := range heard {
		if at.After(last[run.Seat()]) {
			last[run.Seat()] = at
		}
	}
	maps.DeleteFunc(hearsay, func(run mesh.Run, _ map[int]time.Time) bool { return heard[run].Before(last[run.Seat()]) })
	return hearsay
}

// sightings merges all the rolls with the answers, and notes the goodbyes. It also returns who has met a run in each seat. The lock is held.
func (w *Watcher) sightings() (map[mesh.Run]sighting, testimony) {
	runs, taken, hearsay, named := map[mesh.Run]sighting{}, testimony{}, testimony{}, testimony{}
	goodbyes, left := map[string]time.Time{}, map[mesh.Run]time.Time{}
	expired := func(at time.Time) bool { return time.Since(at) > mesh.EnrolledFor && w.checks == nil }
	see := func(run mesh.Run, at time.Time, holder ...int) {
		s := runs[run]
		if at.After(s.at) {
			s.at = at
		}
		if len(holder) > 0 && !slices.Contains(s.holders, holder[0]) {
			s.holders = append(s.holders, holder[0])
		}
		runs[run] = s
	}
	merge := func(holder int, held heldRoll) {
		for e, at := range held.entries {
			if expired(at) {
				continue
			} else if e.Secret != "" {
				if token := mesh.TokenOf(e.Secret); at.After(goodbyes[token]) {
					goodbyes[token] = at
				}
				continue
			}
			if named.note(e.Run, holder, at); !e.Hearsay {
				taken.note(e.Seat(), holder, at)
			}
			switch {
			case e.IsExpected() && e.Hearsay:
				hearsay.note(e.Run, holder, at)
			case e.IsExpected():
				see(e.Run, at, holder)
			case at.After(left[e.Run]):
				left[e.Run] = at
			}
		}
	}
	for i := range w.peers {
		merge(i, w.peers[i].roll)
	}
	for _, f := range w.followers {
		merge(len(w.peers), f.roll)
	}
	for run, heard := range standingHearsay(hearsay, named) {
		for holder, at := range heard {
			see(run, at, holder)
		}
	}
	for name, r := range w.roll.answers {
		f := w.followers[r.address]
		gone := r.report.Token == "" && (f == nil || f.err != nil || f.name != name) // with no token, it could never say goodbye
		if gone || expired(r.answered) || r.left && time.Since(r.answered) > shownAfterLeaving {
			delete(w.roll.answers, name)
		} else {
			see(mesh.Run{Name: name, Issuer: r.issuer, Address: r.address, Token: r.report.Token}, r.answered)
		}
	}
	maps.DeleteFunc(w.roll.goodbyes, func(_ string, at time.Time) bool { return expired(at) })
	for run := range runs {
		see(run, left[run]) // or it would seem to have replaced itself
		if at, said := goodbyes[run.Token]; said && at.After(w.roll.goodbyes[run.Token]) {
			w.roll.goodbyes[run.Token] = at
		}
	}
	return runs, taken
}

// dropLeavers deletes the runs that have said goodbye or been shut out, and those whose name and address a later run has taken.
// A member that lies could invent such a run, so then that run must have answered, or be among the latest that the rolls vouch for. The lock is held.
func (w *Watcher) dropLeavers(runs map[mesh.Run]sighting, latest map[mesh.Run]time.Time, liars int) {
	trusted := w.roster
	if w.options.Access != nil {
		trusted = w.options.Access.Roster()
	}
	for run, s := range runs {
		last, answered := w.roll.answers[run.Name]
		if liars > 0 && (!answered || last.address != run.Address) {
			continue
		} else if liars > 0 {
			s.at = last.answered
		}
		if s.at.After(latest[run.Seat()]) {
			latest[run.Seat()] = s.at
		}
	}
	for run, s := range runs {
		at, said := w.roll.goodbyes[run.Token]
		f := w.followers[run.Address]
		isMember := f != nil && f.name == "" && f.answered.After(s.at) // it has been put on the roster since
		replaced := isMember || s.at.Before(latest[run.Seat()]) || trusted.ShutsOut(run.Seat().Name, run.Issuer)
		if !replaced && (!said || s.at.After(at.Add(mesh.GoodbyeSlack))) {
			continue
		}
		delete(runs, run)
		if last, answered := w.roll.answers[run.Name]; answered && last.address == run.Address && last.report.Token == run.Token {
			last.left = true
			if w.roll.answers[run.Name] = last; replaced {
				delete(w.roll.answers, run.Name)
			}
		}
	}
}

// mostLiars is the largest number of liars that any member allows for. The lock is held.
func (w *Watcher) mostLiars() (liars int) {
	for _, p := range w.peers {
		if p.report != nil {
			liars = max(liars, p.report.Job.mayLie())
		}
	}
	return liars
}
