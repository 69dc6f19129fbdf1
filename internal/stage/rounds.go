package stage

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"mete/internal/backoff"
	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/job"
)

// A roster is fixed, so whatever needs another one begins a new round: a host that comes late or comes back, the loss of more
// hosts than the rest can do without, or a release that gives them different versions. Peers keep all that they have saved.

// LongestUploadPause is the longest that hosts wait between two looks at an upload.
const LongestUploadPause = 30 * time.Second

// DoubtfulWait bounds the wait for what may as well be a lasting mistake: data that is gone, fails its manifest, or shows on only some hosts.
const DoubtfulWait = 15 * time.Minute

// lookAgain begins the round that follows a split. One liar can cause a split, and each new seed would be another chance
// for liars, as each new roster would be another ceiling for the bill. So where hosts may lie, both stay.
func (c *coordinator) lookAgain(why string) {
	c.splits, c.fruitless, c.lastSplit, c.moved = c.splits+1, c.fruitless+1, why, true
	c.Log.Warn("the hosts have found different versions of the data; they all look again", "how", why)
	seated := phase.member
	if !c.MayLie {
		c.draw()
		seated = phase.running
	}
	r := c.drawn
	if c.Piecemeal && c.splits > 1 {
		r.Pause = backoff.Doubled(time.Second, LongestUploadPause, c.splits-2)
	}
	c.handOut(r, seated)
}

// noteJob takes in a version once an honest host must have found it. It asks for a new seed if the one that was kept is growing too old to begin under.
func (c *coordinator) noteJob(found Job) {
	id := found.ID
	witnesses := 0
	for _, h := range c.hosts {
		if h.phase.member() && h.job.ID == id {
			witnesses++
		}
	}
	if witnesses > c.Tolerated && id != c.witnessed {
		c.witnessed, c.seedSpent = id, c.round > c.drawn.Number && time.Since(c.drawnAt) > c.SeedLife/2
		c.noteVersion(found)
	}
}

// A phase is where a host stands.
type phase int

const (
	launching phase = iota // for the first time
	down                   // it has no peer, and will be launched again
	ready                  // it has a key and a port, and waits for a round
	working                // on this round
	stalled                // its peer says that it waits
	done                   // in this round, and serving the others
	failed                 // for good
	phases
)

// member reports whether a host in this phase has a running peer on this round's roster.
func (p phase) member() bool { return p == working || p == stalled || p == done }

// running reports whether it has a peer at all.
func (p phase) running() bool { return p == ready || p.member() }

// A host is the coordinator's record of one. Other goroutines read only its Host.
type host struct {
	Host
	stop   context.CancelFunc
	phase  phase
	seat   fleet.Peer
	rounds chan []byte
	end    End // why it is down, stalled or failed

	round      int // the last that it was given
	job        Job
	hadJob     bool  // in any round
	found      Found // likewise
	digest     string
	held, size int64
	hold       hold

	reached       netip.Addr // where ssh reached it
	losses        int        // of its peer, since it was last ready
	stranded      bool       // see Stand
	interruptions int        // that it has caused since the last new version; see tries.go

	heard  time.Time
	silent bool // for longer than silence
}

// apply takes in news of a host. stopping says that all peers have been told to stop.
func (c *coordinator) apply(u update, stopping bool) {
	h := u.host
	if h.phase == failed {
		return
	}
	h.heard, h.silent = time.Now(), false
	current := u.Round == c.round && h.phase.member()
	switch {
	case u.lost != nil && u.final:
		c.fail(h, End{Failed, u.lost.Error()})
	case u.lost != nil && stopping && h.phase == done: // its copy stays
	case u.lost != nil:
		if h.phase != down {
			c.Log.Warn("going on without a host, and trying it again", "host", h.Name, "err", u.lost)
		}
		h.phase, h.end, h.losses = down, End{Failed, u.lost.Error()}, h.losses+1
	case u.Ready != nil && (h.phase == launching || h.phase == down):
		h.reached, h.losses, h.hold = u.Reached, 0, ""
		c.admit(h, *u.Ready, u.rounds)
	case u.Hold != "":
		h.hold = u.Hold
	case u.Log != nil:
		c.PeerLog(h.Name, u.Log)
	case u.Event != nil:
		if c.Event(h.Name, *u.Event); current {
			h.note(*u.Event)
		}
	case u.Job != nil && current:
		h.job, h.digest, h.phase, h.hadJob, c.begun = *u.Job, "", working, true, true
		h.found.Add(h.job.Found)
		c.lastJob = h.heard
		c.noteJob(h.job)
	case u.Stand != nil && current && !u.Stand.Repairing && h.digest != "": // it has said done of this job
		h.phase, h.end = done, End{}
	case u.Stand != nil && current && (h.phase != done || !stopping):
		h.phase, h.end, h.stranded = working, End{}, u.Stand.Stranded
		if u.Stand.Waiting != "" {
			h.phase, h.end = stalled, End{Failed, u.Stand.Waiting}
		}
	case u.End == nil || !current && u.Round != 0:
	case stopping && (h.phase != done || u.End.Cause == Stopped): // as it was told to
	case !stopping && current && c.mayInterrupt(h) && (u.End.Cause == Changed || u.End.Cause == Stopped || u.End.Cause == Absent && h.hadJob):
		h.interruptions++
		c.outdated = fmt.Sprintf("%s stopped: %s", h.Name, cmp.Or(u.End.Reason, "its copy is no longer the vault's version"))
	case current && u.End.Cause == Absent: // see failAbsent
		h.phase, h.end = stalled, *u.End
	default:
		c.fail(h, *u.End)
	}
}

func (h *host) hasJob() bool { return h.phase.member() && h.job.ID != "" }

func (h *host) note(e event.Event) {
	switch e.Event {
	case event.Start:
		h.size = e.TotalBytes
	case event.Progress:
		h.held = e.HeldBytes
	case event.Waiting:
		if h.phase != done {
			h.phase, h.end = stalled, End{Failed, e.Reason}
		}
	case event.Failed: // its peer serves on, so that the others need not read what it has
		h.phase, h.end = failed, End{Failed, e.Reason}
	case event.Done:
		h.phase, h.end, h.digest, h.held = done, End{}, e.Digest, h.size
	}
}

// admit makes a host ready, unless its key or address would spoil the roster.
func (c *coordinator) admit(h *host, s seat, rounds chan []byte) {
	p, err := h.peer(s.Addr)
	if strings.Contains(strings.ToLower(s.Addr), absentDomain) {
		err = fmt.Errorf("%q is no address", s.Addr)
	}
	if p.Key = s.Key; err == nil {
		c.evictFrom(h, p)
		_, err = fleet.NewRoster("", append(c.seats(), p))
	}
	if err != nil {
		c.fail(h, End{Failed, err.Error()})
		return
	}
	h.phase, h.end, h.seat, h.rounds, c.lastReady = ready, End{}, p, rounds, h.heard
}

// evictFrom fails any host whose seat clashes with that of h, if h is at the address that the operator gave for it.
func (c *coordinator) evictFrom(h *host, seat fleet.Peer) {
	_, unfit := fleet.NewRoster("", []fleet.Peer{seat})
	if unfit != nil || !h.isAt(seat) {
		return
	}
	for _, other := range c.hosts {
		if other.phase.running() && !other.isAt(other.seat) {
			if _, clash := fleet.NewRoster("", []fleet.Peer{other.seat, seat}); clash != nil {
				c.fail(other, End{Failed, "it gave the address of " + h.Name})
			}
		}
	}
}

// isAt reports whether a seat has the address that the operator gave for a host.
func (h *host) isAt(seat fleet.Peer) bool {
	name, _, _ := net.SplitHostPort(seat.Addr)
	return name == h.Address
}

// seats lists the peers that are running.
func (c *coordinator) seats() (peers []fleet.Peer) {
	for _, h := range c.hosts {
		if h.phase.running() {
			peers = append(peers, h.seat)
		}
	}
	return peers
}

// allSeats lists every host. One that has no peer gets an address that refuses calls, and a key that nobody holds.
// The declared liars are a fraction of the roster, so on a shorter one they could win a quorum by being the first to come.
func (c *coordinator) allSeats() (peers []fleet.Peer) {
	for i, h := range c.hosts {
		p := h.seat
		if !h.phase.running() {
			p, _ = h.peer(fmt.Sprint(i, absentDomain, "1")) // ParseHosts has checked the rest
			p.Key, _, _ = ed25519.GenerateKey(nil)
		}
		peers = append(peers, p)
	}
	return peers
}

func (c *coordinator) fallbacks() map[string]string {
	fallbacks := map[string]string{}
	for _, h := range c.hosts {
		if _, port, err := net.SplitHostPort(h.seat.Addr); err == nil && h.reached.IsValid() {
			fallbacks[h.seat.Addr] = net.JoinHostPort(h.reached.WithZone("").String(), port)
		}
	}
	return fallbacks
}

func (c *coordinator) fail(h *host, end End) {
	h.phase, h.end = failed, end
	h.stop()
	c.Event(h.Name, event.Event{Event: event.Failed, Reason: end.Reason})
}

// failAbsent fails the hosts that have never found the data, once no other can still say that it has vanished for all.
func (c *coordinator) failAbsent() {
	if slices.ContainsFunc(c.hosts, func(h *host) bool { return h.phase == working && h.hadJob && h.job.ID == "" }) {
		return
	}
	for _, h := range c.hosts {
		switch {
		case h.phase != stalled || h.end.Cause != Absent:
		case c.begun && c.round == c.drawn.Number: // the others may have looked before an upload began
			c.handOut(c.drawn, phase.member)
		default:
			c.fail(h, h.end)
		}
	}
}

// failSplit fails the members that are picked.
func (c *coordinator) failSplit(why string, picked func(*host) bool) {
	for _, h := range c.hosts {
		if h.phase.member() && picked(h) {
			c.fail(h, End{Failed, "the hosts do not find the same version in the vault: " + why})
		}
	}
}

// advance begins a round if one is due, and reports whether the run is over.
func (c *coordinator) advance(now time.Time) (over bool) {
	if why := c.split(); why != "" {
		c.settleSplit(why)
	}
	c.failAbsent()
	n := c.census()
	// To begin among a few would have each of them read much. So those that are on their way are waited for, until half have come.
	gathered := n.running >= n.in[launching]+n.returning && (n.in[launching] == 0 || now.Sub(c.lastReady) >= c.Patience)
	// Liars must not be able to interrupt the others, and have new seeds drawn, by saying that they wait.
	stuck := n.in[stalled] > 0 && (!c.MayLie || n.in[stalled] > c.Tolerated || n.atWork == 0)
	switch {
	case n.in[done]+n.in[failed] == len(c.hosts), n.in[failed] > 0 && c.Command != nil:
		return true
	case c.seedSpent, stuck && (n.in[ready] > 0 || n.lost > 0 && !c.MayLie) && n.running >= n.returning:
		c.beginRound()
	case c.MayLie && n.in[failed] > c.Tolerated && n.stranded+n.in[done]+n.in[failed] == len(c.hosts):
		return true
	case n.in[ready] > 0 && gathered && (n.atWork == 0 || 2*n.in[ready] > n.running):
		c.beginRound()
	case c.moved && n.jobless > 0 && slices.ContainsFunc(c.hosts, (*host).hasJob) && n.atWork == 0 && now.Sub(c.lastJob) >= DoubtfulWait:
		c.moved = false // so a host that still finds no release says so, and failAbsent decides
		c.handOut(c.drawn, phase.member)
	}
	return false
}

// A census counts the hosts.
type census struct {
	in        [phases]int
	running   int // have a peer
	atWork    int // would be interrupted by a new round
	stranded  int
	jobless   int // wait, and have found no release in this round
	lost      int // of this round's roster
	returning int // are down, and have not yet had their launchTries
}

func (c *coordinator) census() (n census) {
	for _, h := range c.hosts {
		n.in[h.phase]++
	}
	n.running = n.in[ready] + n.in[working] + n.in[stalled] + n.in[done]
	for _, h := range c.hosts {
		if h.round == c.round && !h.phase.member() {
			n.lost++
		}
		switch stuck := h.silent || h.job.ID == "" && n.in[done] > 0; {
		case h.phase == down && h.losses < launchTries:
			n.returning++
		case h.phase == stalled && h.stranded:
			n.stranded++
		case h.phase == stalled && h.job.ID == "":
			n.jobless++
		case h.phase == working && !stuck:
			n.atWork++
		}
	}
	return n
}

func (h *host) differenceFrom(other *host) string {
	if maps.Equal(h.job.Terms, other.job.Terms) {
		return fmt.Sprintf("%s has found other folders, links, permissions or hashes than %s", h.Name, other.Name)
	}
	return job.Difference(job.Party{Name: h.Name, Terms: h.job.Terms}, job.Party{Name: other.Name, Terms: other.job.Terms})
}

// split says how this round's members differ about the data, if they do. The job covers names, links and modes, and the digest the bytes.
func (c *coordinator) split() string {
	var begun, finished *host
	for _, h := range c.hosts {
		if !h.hasJob() {
			continue
		}
		if begun = cmp.Or(begun, h); h.job.ID != begun.job.ID {
			return h.differenceFrom(begun)
		}
	}
	for _, h := range c.hosts {
		if h.phase != done {
			continue
		}
		if finished = cmp.Or(finished, h); h.digest != finished.digest {
			return fmt.Sprintf("%s has the digest %s, and %s has %s", finished.Name, finished.digest, h.Name, h.digest)
		}
	}
	return c.outdated
}

func (c *coordinator) beginRound() {
	c.draw()
	c.handOut(c.drawn, phase.running)
}

// draw makes a roster and a seed for the next round.
func (c *coordinator) draw() {
	// Who reads what must be drawn after the hosts have chosen their keys. Either seed will do for that,
	// but under a steady roster a finished copy can be served where it stands.
	r := Round{Number: c.round + 1, Roster: &fleet.Roster{Seed: "stage", Peers: c.seats()}, Seed: job.NewSeed(time.Now()), Fallbacks: c.fallbacks()}
	if c.MayLie {
		r.Roster.Peers, r.Draw = c.allSeats(), c.drawn.Draw+1
	}
	if c.OwnSeed {
		r.Roster.Seed, r.Seed = rand.Text(), ""
	}
	c.drawn, c.drawnAt, c.seedSpent = r, time.Now(), false
}

// handOut begins a round with the roster and the seed of r, among the hosts that are seated in it.
func (c *coordinator) handOut(r Round, seated func(phase) bool) {
	c.round, c.outdated = c.round+1, ""
	r.Number, r.Moved = c.round, c.begun && c.moved
	r.Found = Found{c.honestlyFound(func(f Found) bool { return f.Files }), c.honestlyFound(func(f Found) bool { return f.Seal })}
	line, present := jsonLine(r), 0
	for _, h := range c.hosts {
		if seated(h.phase) {
			present++
			h.phase, h.end, h.round, h.job, h.digest, h.stranded = working, End{}, c.round, Job{}, "", false
			replace(h.rounds, line)
		}
	}
	c.Log.Info("starting", "hosts", present, "of", len(c.hosts), "round", c.round)
}

func (c *coordinator) honestlyFound(has func(Found) bool) bool {
	witnesses := 0
	for _, h := range c.hosts {
		if has(h.found) {
			witnesses++
		}
	}
	return witnesses > c.Tolerated || witnesses > 0 && !c.MayLie
}
