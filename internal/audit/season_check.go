package audit

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// What the record of a season has, besides the usual kinds. Where N is 1 or 0, it says whether the files were exact.
const (
	Released Kind = "released" // the release Text was published. Ranges are its chunks, and N is above 0 if the agents must reject it
	Pointed  Kind = "pointed"  // the pointer is about to move to the release Text. With a Peer, that is a roll-out to that peer
	Keeps    Kind = "keeps"    // just before that, the peer had the release Text ready for use
	Shows    Kind = "shows"    // the peer's link current leads to the release Text, or to none
	Ready    Kind = "ready"    // the peer has the release Text ready for use
	Holds    Kind = "holds"    // a job on the peer holds the release Text
	Waited   Kind = "waited"   // 'mete status --wait' has exited with status N, and every peer's Shows has just been noted
	Fetched  Kind = "fetched"  // a get of the release Text has ended. N is 2 if it said done and is exact, and 0 if neither
	Switched Kind = "switched" // an agent's event
	Rejected Kind = "rejected" // likewise
)

// The promises that only a season can break.
const (
	FollowsPointer Promise = "follows-pointer"
	HeldIsKept     Promise = "held-is-kept"
	TrueWait       Promise = "true-wait"
)

// A move is one state of the pointer.
type move struct{ current, rollout, to string }

func (m move) gives(peer string) string {
	if m.to == peer {
		return m.rollout
	}
	return m.current
}

// An agentHistory follows one agent through a season.
type agentHistory struct {
	shows    string
	move     int             // the earliest that explains what it shows
	ready    string          // the last release that it was seen to have
	rejected bool            // it has said so since the last move
	keeps    map[int]bool    // the chunks that it had when the pointer last moved, and needs no more of the vault for
	keeping  map[int]bool    // the same, for the next move
	harmedAt int             // one more than the move during which its disk last suffered
	damaged  bool            // its version in use may be, as it has not switched since its disk suffered
	rotten   bool            // any of its versions may be
	held     map[string]bool // the releases that jobs have held since its disk last suffered
	lost     map[string]bool // and those that they held before
	signal   string
}

// A seasonCheck holds a season's record against the promises.
type seasonCheck struct {
	Verdict
	terms    Terms
	at       time.Duration
	releases map[string]Entry
	moves    []move
	agents   map[string]*agentHistory
}

// CheckSeason is Check for a season.
func CheckSeason(t Terms, entries []Entry) Verdict {
	c := &seasonCheck{Verdict: Verdict{Counts: map[string]int{}}, terms: t, releases: map[string]Entry{}, moves: []move{{}}, agents: map[string]*agentHistory{}}
	for _, name := range t.Honest {
		c.agents[name] = &agentHistory{keeping: map[int]bool{}, held: map[string]bool{}, lost: map[string]bool{}}
	}
	for _, e := range entries {
		if c.at = e.At; e.Kind == Fault {
			c.Counts[e.Text]++
		} else {
			c.Counts[string(e.Kind)]++
		}
		if c.takeOfFleet(e); c.agents[e.Peer] != nil && e.Kind != Pointed {
			c.take(c.agents[e.Peer], e)
		}
	}
	return c.Verdict
}

func (c *seasonCheck) broke(p Promise, peer, format string, args ...any) {
	if !slices.ContainsFunc(c.Violations, func(v Violation) bool { return v.Promise == p && v.Peer == peer }) {
		c.Violations = append(c.Violations, Violation{p, peer, c.at, fmt.Sprintf(format, args...)})
	}
}

func (c *seasonCheck) latest() move { return c.moves[len(c.moves)-1] }

func (c *seasonCheck) isBad(release string) bool { return c.releases[release].N > 0 }

func (c *seasonCheck) takeOfFleet(e Entry) {
	switch e.Kind {
	case Released:
		c.releases[e.Text] = e
	case Pointed:
		next := move{current: e.Text}
		if e.Peer != "" {
			next = move{c.latest().current, e.Text, e.Peer}
		}
		c.moves = append(c.moves, next)
		for _, a := range c.agents {
			a.keeps, a.keeping, a.rejected = a.keeping, map[int]bool{}, a.rejected && c.isBad(next.current) && next.rollout != ""
		}
	case Served:
		if _, isAgent := c.agents[e.Peer]; !isAgent || slices.Contains(c.terms.Followers, e.Peer) {
			c.broke(OnlyMembersRead, e.Peer, "is a follower, and reads chunk %d", e.N)
		}
	case Fetched:
		if e.N == 0 {
			c.broke(Finishes, e.Peer, "has not got %s, which a member keeps", e.Text)
		} else if e.N == 1 {
			c.broke(ExactCopy, e.Peer, "has a copy of %s that is wrong, or that it has not called done", e.Text)
		}
	case Waited:
		c.waited(e)
	case Deadline:
		for _, name := range c.terms.Honest {
			if why := c.lacks(name); why != "" {
				c.broke(Finishes, name, "%s", why)
			}
		}
	}
}

// lacks says what an agent has yet to do about the latest move.
func (c *seasonCheck) lacks(name string) string {
	a, m := c.agents[name], c.latest()
	switch due := m.gives(name); {
	case m.rollout != "" && a.ready != m.rollout:
		return "has not prepared " + m.rollout
	case c.isBad(due) && !a.rejected:
		return "has not rejected " + due
	case !c.isBad(due) && a.shows != due:
		return fmt.Sprintf("shows %q, and not %s", a.shows, due)
	}
	return ""
}

// waited judges the members alone, since nobody knows of a follower that has yet to call. A node may lose its disk just after it was seen done.
func (c *seasonCheck) waited(e Entry) {
	m := c.latest()
	if e.N != 0 && !c.isBad(m.current) {
		c.broke(Finishes, "status", "exits with status %d: %s", e.N, e.Text)
	}
	for _, name := range c.terms.Honest {
		a := c.agents[name]
		if e.N == 0 && a.shows != m.gives(name) && a.harmedAt < len(c.moves) && !slices.Contains(c.terms.Followers, name) {
			c.broke(TrueWait, name, "shows %q and not %s, though the wait has succeeded", a.shows, m.gives(name))
		}
	}
}

func (c *seasonCheck) take(a *agentHistory, e Entry) {
	switch e.Kind {
	case Keeps:
		if !a.rotten {
			maps.Copy(a.keeping, c.releases[e.Text].Ranges.set())
		}
	case Served:
		if a.keeps[e.N] {
			c.broke(NeverReread, e.Peer, "reads chunk %d, which is in a release that it keeps", e.N)
		}
	case Shows:
		c.shows(a, e)
	case Ready:
		a.ready = e.Text
	case Switched:
		a.damaged = false
	case Rejected:
		if a.rejected = true; !c.isBad(c.latest().current) && !c.isBad(c.moves[len(c.moves)-2].current) {
			c.broke(FollowsPointer, e.Peer, "rejects a sound release: %s", e.Text)
		}
	case Holds:
		if a.held[e.Text] = true; e.N == 0 && !a.lost[e.Text] && !a.rotten && !a.damaged {
			c.broke(HeldIsKept, e.Peer, "has changed or pruned %s, which a job holds", e.Text)
		}
	case Damaged, RolledBack:
		maps.Copy(a.lost, a.held)
		a.move, a.ready, a.keeps, a.harmedAt, a.damaged = 0, "", nil, len(c.moves), true
	case Fault:
		a.rotten = e.Text == "rotten-disk" || a.rotten && e.Text != "empty-disk"
	case Convicted:
		if slices.Contains(c.terms.Honest, e.Text) {
			c.broke(NoFalseGuilt, e.Peer, "convicts %s, who is honest", e.Text)
		}
	case Memory:
		if e.N > memoryLimit {
			c.broke(BoundedMemory, e.Peer, "has used %d MiB", e.N>>20)
		}
	case Launched:
		a.signal = ""
	case Signalled:
		a.signal = e.Text
	case Exited:
		if a.signal == "" || e.N > 0 {
			c.broke(ExitStatus, e.Peer, "is an agent, and exits with status %d after the signal %q", e.N, a.signal)
		}
	}
}

func (c *seasonCheck) shows(a *agentHistory, e Entry) {
	was := a.shows
	if a.shows = e.Text; e.N == 0 && !a.damaged {
		c.broke(ExactCopy, e.Peer, "shows %s with other files than that release has", e.Text)
	}
	switch given := slices.IndexFunc(c.moves[a.move:], func(m move) bool { return m.gives(e.Peer) == e.Text || m.current == e.Text && was == "" }); {
	case a.damaged && e.Text == "", e.Text == was:
	case e.Text == "":
		c.broke(WholeOutput, e.Peer, "has lost its link current")
	case c.isBad(e.Text):
		c.broke(FollowsPointer, e.Peer, "shows %s, which its own test must reject", e.Text)
	case given < 0:
		c.broke(FollowsPointer, e.Peer, "moves from %q to %s, which the pointer has not given it since", was, e.Text)
	default:
		a.move += given
	}
}
