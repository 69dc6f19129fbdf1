package mesh

// A node that is on no roster belongs to the fleet from its first introduction until it says goodbye. The nodes that accept
// an introduction enter it on their roll, from which 'mete status' learns whom to expect. Silence or a refused call removes nobody.
//
// Each run of a node has a secret, and introduces itself with the hash of that, which is its token. Its goodbye is the secret.
// So any node can pass a goodbye on, and none can forge one. An agent keeps the secret in its folder, and after a crash
// its next run says goodbye for the last. A node hands its roll on while it runs, and when it leaves;
// see spread.go and goodbye.go.
//
// A goodbye leaves the run's entry on the roll, marked as left. That entry may be the only proof that the run took the seat of one which crashed.

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/fleet"
)

const (
	// RollProtocol asks for a node's roll.
	RollProtocol = "mete-roll"

	// EnrolledFor is how long a silent node stays on a roll. That outlasts the shipped alerts, and reaches the next night's wait.
	EnrolledFor = 25 * time.Hour

	// GoodbyeSlack covers the doubt in the ages on a roll. A run that is heard from later than this after its goodbye
	// has not left: a copy of its folder has spoken for it.
	GoodbyeSlack = time.Minute
	// ageDoubt is how far apart two runs in one seat must have been heard from, for hearsay to show which came later.
	ageDoubt = 2 * textLife

	maxSecrets   = 4  // in one call
	maxToken     = 32 // bytes, of a secret too
	maxRollEntry = 2 << 10
)

// A Run is one process of a node that is on no roster.
type Run struct {
	Name    string `json:"name,omitempty"`   // as in fleet.Node
	Issuer  uint64 `json:"issuer,omitempty"` // likewise
	Address string `json:"address,omitempty"`
	Token   string `json:"token,omitempty"`
}

// Seat returns what a node keeps when it is started again in the same place: its name without the tag, and its address.
func (r Run) Seat() Run {
	return Run{Name: r.Name[:max(strings.LastIndex(r.Name, "#"), 0)], Address: r.Address}
}

// A RollEntry is a Run's introduction, or else the goodbye that reveals a Secret.
type RollEntry struct {
	Run
	Left   bool   `json:"left,omitempty"` // the Run has said goodbye since
	Secret string `json:"secret,omitempty"`
	// Hearsay marks a Run that the holder knows of only from members that may lie; see hearsay.go.
	Hearsay bool `json:"hearsay,omitempty"`
}

// IsExpected reports whether the entry is the introduction of a Run that has not said goodbye.
func (e RollEntry) IsExpected() bool { return e.Secret == "" && !e.Left }

// A rollLine is a RollEntry as it is sent. It gives an age, since the clocks of two machines may differ.
type rollLine struct {
	RollEntry
	Age time.Duration `json:"age"`
}

// TokenOf returns the token of the Run that has a secret.
func TokenOf(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:maxToken/2])
}

// A roll has the introductions and the goodbyes that a Host has heard or inherited.
type roll struct {
	mu      sync.Mutex
	entries map[RollEntry]Meeting
	changes int    // counts the entries that have come and gone
	text    []byte // the last answer, until the next change
	written time.Time
	grown   chan struct{} // is full if there is an entry that has yet to be offered to the heirs

	news      bool      // some such entry was not inherited
	inherited time.Time // when another node last offered its own
	offered   offers    // by members that may lie
}

// changed follows the entry of something new. The lock is held.
func (r *roll) changed() {
	r.changes, r.text = r.changes+1, nil
	select {
	case r.grown <- struct{}{}:
	default:
	}
}

// put keeps the later of two introductions and the earlier of two goodbyes, and reports whether the entry is new. The lock is held.
func (r *roll) put(e RollEntry, m Meeting) bool {
	if r.entries == nil {
		r.entries = map[RollEntry]Meeting{}
	}
	last, known := r.entries[e]
	if !known || m.At.After(last.At) == (e.Secret == "") {
		r.entries[e] = m
	}
	return !known
}

// markLeft notes that an expected run has said goodbye. The entry keeps the time at which the run was last heard from. The lock is held.
func (r *roll) markLeft(e RollEntry) {
	r.put(RollEntry{Run: e.Run, Left: true, Hearsay: e.Hearsay}, r.entries[e])
	delete(r.entries, e)
}

// add enters what a caller says of itself. An entry supersedes the runs that it ends.
func (r *roll) add(e RollEntry, m Meeting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.put(e, m) {
		return
	}
	r.news = true
	r.changed()
	token := TokenOf(e.Secret)
	for old, met := range r.entries {
		if old.Secret != "" || old == e || met.At.After(m.At) {
			continue
		} else if old.Address == e.Address && old.Seat() == e.Seat() {
			delete(r.entries, old)
		} else if old.Token == token && !old.Left {
			r.markLeft(old)
		}
	}
	if len(r.entries) > MaxDirectory {
		r.evict()
	}
}

// inherit adds another node's roll. The entries keep their ages. If there are too many, the oldest of those that expect nobody go first.
func (r *roll) inherit(entries map[RollEntry]time.Time, from string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inherited = time.Now()
	var added []RollEntry
	for e, at := range entries {
		// Each hop makes an entry a little younger, so one that goes to and fro between two heirs would never expire.
		last, known := r.entries[e]
		if (!known || at.Sub(last.At).Abs() > GoodbyeSlack) && r.put(e, Meeting{At: at, From: from, inherited: true}) {
			added = append(added, e)
		}
	}
	r.expire()
	goodbyes, latest := map[string]time.Time{}, map[RollEntry]time.Time{} // by token, and by seat and Hearsay
	for e, m := range r.entries {
		if e.Secret != "" {
			goodbyes[TokenOf(e.Secret)] = m.At
		} else if seat := (RollEntry{Run: e.Seat(), Hearsay: e.Hearsay}); m.At.After(latest[seat]) {
			latest[seat] = m.At
		}
	}
	for e, m := range r.entries {
		seat, until := e.Seat(), m.At.Add(ageDoubt)
		if e.Secret == "" && (until.Before(latest[RollEntry{Run: seat}]) || until.Before(latest[RollEntry{Run: seat, Hearsay: e.Hearsay}])) {
			delete(r.entries, e)
		} else if e.IsExpected() && !m.At.After(goodbyes[e.Token].Add(GoodbyeSlack)) {
			r.markLeft(e)
		}
	}
	if slices.ContainsFunc(added, func(e RollEntry) bool { return !r.entries[e].At.IsZero() }) {
		r.changed()
	}
	if len(r.entries) > MaxDirectory {
		byWorth := slices.SortedFunc(maps.Keys(r.entries), func(a, b RollEntry) int {
			return worth(b, r.entries[b]).Compare(worth(a, r.entries[a]))
		})
		for _, e := range byWorth[MaxDirectory:] {
			delete(r.entries, e)
		}
	}
}

// worth orders the entries of a full roll: the expected runs are worth more than all else, and then the later more than the earlier.
func worth(e RollEntry, m Meeting) time.Time {
	if e.IsExpected() {
		return m.At
	}
	return m.At.Add(-EnrolledFor)
}

// inheritDoubted is inherit for the roll of a node that may lie. A follower's counts only for its goodbyes, which prove themselves,
// and a member's for what another confirms. No such entry may push out another.
func (r *roll) inheritDoubted(entries map[RollEntry]time.Time, caller fleet.Node, from string) {
	if caller.Index == fleet.NoMember {
		maps.DeleteFunc(entries, func(e RollEntry, _ time.Time) bool { return e.Secret == "" })
	} else {
		entries = r.offered.confirm(caller.Name, entries)
	}
	r.mu.Lock()
	room := MaxDirectory/2 - len(r.entries)
	r.mu.Unlock()
	maps.DeleteFunc(entries, func(RollEntry, time.Time) bool { return len(entries) > room })
	r.inherit(entries, from)
}

// addresses returns those of the runs that have not said goodbye.
func (r *roll) addresses() (addresses []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := range r.entries {
		if e.IsExpected() {
			addresses = append(addresses, e.Address)
		}
	}
	return addresses
}

// evict drops the entry of least worth of the host that has made most, so that one liar cannot push out the rest.
func (r *roll) evict() {
	counts, busiest := map[string]int{}, ""
	for _, m := range r.entries {
		if counts[m.From]++; counts[m.From] > counts[busiest] {
			busiest = m.From
		}
	}
	var oldest RollEntry
	var at time.Time
	for e, m := range r.entries {
		if m.From == busiest && (at.IsZero() || worth(e, m).Before(at)) {
			oldest, at = e, worth(e, m)
		}
	}
	delete(r.entries, oldest)
}

// addGoodbyes takes the secrets that a caller has revealed.
func (r *roll) addGoodbyes(secrets []string, conn net.Conn) {
	for _, secret := range secrets[:min(len(secrets), maxSecrets)] {
		r.add(RollEntry{Secret: secret}, meetingOn(conn))
	}
}

func meetingOn(conn net.Conn) Meeting {
	from, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return Meeting{At: time.Now(), From: from}
}

// expire drops the entries that are older than EnrolledFor. The lock is held.
func (r *roll) expire() {
	maps.DeleteFunc(r.entries, func(_ RollEntry, m Meeting) bool { return time.Since(m.At) > EnrolledFor })
}

// answer is the Service for RollProtocol.
func (r *roll) answer(_ context.Context, _ Remote, conn net.Conn) {
	conn.Write(r.lines()) // an asker that has gone needs no answer
}

// lines returns an entry on each line, and then an empty line.
func (r *roll) lines() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.text == nil || time.Since(r.written) > textLife {
		r.text, r.written = r.write(true), time.Now()
	}
	return r.text
}

// ownLines is lines without the inherited entries.
func (r *roll) ownLines() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.write(false)
}

// write returns the text of the roll, whole or without the inherited entries. The lock is held.
func (r *roll) write(whole bool) (text []byte) {
	r.expire()
	for e, m := range r.entries {
		if m.inherited && !whole {
			continue
		} else if line, _ := json.Marshal(rollLine{e, max(time.Since(m.At), 0)}); len(line) < maxRollEntry {
			text = append(append(text, line...), '\n')
		}
	}
	return append(text, '\n')
}

// ReadRoll reads the answer to a call under RollProtocol. It returns when each well-formed entry was heard, by this machine's clock.
func ReadRoll(conn io.Reader) (map[RollEntry]time.Time, error) {
	entries, began := map[RollEntry]time.Time{}, time.Now()
	lines := bufio.NewScanner(conn)
	lines.Buffer(nil, maxRollEntry)
	for n := 0; n <= MaxDirectory && lines.Scan(); n++ {
		var l rollLine
		if len(lines.Bytes()) == 0 {
			return entries, nil
		} else if json.Unmarshal(lines.Bytes(), &l) != nil || l.Age < 0 || len(l.Secret)+len(l.Token) > maxToken {
			continue
		}
		if l.Secret != "" && l.RollEntry == (RollEntry{Secret: l.Secret}) || l.Secret == "" && fleet.CheckAddress(l.Address) == nil {
			entries[l.RollEntry] = began.Add(-l.Age)
		}
	}
	if lines.Err() != nil {
		return nil, lines.Err()
	}
	return nil, io.ErrUnexpectedEOF
}

// RollVersion returns a text that changes whenever the Host's roll gains an entry. It is empty while the roll is.
func (h *Host) RollVersion() string {
	h.roll.mu.Lock()
	defer h.roll.mu.Unlock()
	if len(h.roll.entries) == 0 {
		return ""
	}
	return fmt.Sprintf("%.8s-%d", h.Token(), h.roll.changes)
}

// An enrolment is a Host's own place on the rolls of other nodes.
type enrolment struct {
	secret  string
	turn    chan struct{} // is full during a round of introductions, and from the goodbye on
	leaving atomic.Bool
	leave   sync.Once
	trusts  atomic.Pointer[func() bool] // see TrustMembers
	located atomic.Pointer[func()]      // see OnLocated

	mu      sync.Mutex
	earlier []string // the secrets of earlier runs, until enough nodes have been told them
	// addresses has this run's, and those of the earlier runs that have yet to be called, by secret. See earlier.go.
	addresses map[string]string
	self      introduction
	holders   []Target // that were sent an introduction, the latest first. Members are numbered by the roster of self
}

func (e *enrolment) init() {
	e.secret, e.turn, e.addresses = rand.Text(), make(chan struct{}, 1), map[string]string{}
}

// Token returns that of this Host's Run.
func (h *Host) Token() string { return TokenOf(h.enrolment.secret) }

func (e *enrolment) sentTo(to Target, self introduction) {
	e.mu.Lock()
	defer e.mu.Unlock()
	others := slices.DeleteFunc(renumber(e.holders, e.self.id, self.id), func(old Target) bool { return old == to })
	e.self, e.holders = self, append([]Target{to}, others[:min(len(others), mostTried-1)]...)
}

// renumber gives the members among some targets their indexes under another identity's roster, and leaves out those that are not on it.
func renumber(targets []Target, from, to *fleet.Identity) (kept []Target) {
	if from == to {
		return targets
	}
	for _, target := range targets {
		if target.Peer == fleet.NoMember {
			kept = append(kept, target)
			continue
		}
		for peer := range to.Members() {
			if to.Peer(peer).Name == from.Peer(target.Peer).Name {
				kept = append(kept, Member(peer))
			}
		}
	}
	return kept
}

// told notes that these earlier runs need no more goodbyes.
func (e *enrolment) told(secrets []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.earlier = slices.DeleteFunc(e.earlier, func(s string) bool { return slices.Contains(secrets, s) })
}

func (e *enrolment) state() (earlier []string, holders []Target, self introduction) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Clone(e.earlier), slices.Clone(e.holders), e.self
}

// A SavedRoll is what the next run on a Host's folder needs of it.
type SavedRoll struct {
	Entries map[RollEntry]Meeting
	Secrets []string // of the runs for which nobody may have said goodbye, the latest last
	Holders []string // the addresses of the nodes that have those runs on their rolls, if the fleet has no roster

	Addresses map[string]string // at which some of those runs may still answer, by secret
}

// SaveRoll returns what a later process is to give RestoreRoll.
func (h *Host) SaveRoll() SavedRoll {
	earlier, holders, _ := h.enrolment.state()
	var addresses []string
	for _, to := range holders[:min(len(holders), introductions)] {
		if to.Peer == fleet.NoMember {
			addresses = append(addresses, to.Address)
		}
	}
	slices.Sort(addresses)
	h.enrolment.mu.Lock()
	bySecret := maps.Clone(h.enrolment.addresses)
	h.enrolment.mu.Unlock()
	h.roll.mu.Lock()
	defer h.roll.mu.Unlock()
	h.roll.expire()
	return SavedRoll{maps.Clone(h.roll.entries), append(earlier, h.enrolment.secret), addresses, bySecret}
}

// RestoreRoll adds the roll of an earlier process, and has the next introductions say goodbye for that process.
func (h *Host) RestoreRoll(saved SavedRoll) {
	h.roll.mu.Lock()
	heard := h.roll.entries
	h.roll.entries = maps.Clone(saved.Entries)
	h.roll.news = true
	h.roll.changed()
	h.roll.mu.Unlock()
	for e, m := range heard {
		h.roll.add(e, m)
	}
	e := &h.enrolment
	e.mu.Lock()
	defer e.mu.Unlock()
	earlier := slices.DeleteFunc(slices.Clone(saved.Secrets), func(s string) bool { return s == e.secret })
	e.earlier = earlier[max(len(earlier)-maxSecrets+1, 0):]
	for _, secret := range e.earlier {
		if address := saved.Addresses[secret]; address != "" {
			e.addresses[secret] = address
		}
	}
	for _, address := range saved.Holders {
		if !slices.Contains(e.holders, At(address)) {
			e.holders = append(e.holders, At(address))
		}
	}
	h.Reintroduce()
}

func (r *roll) has(token string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := range r.entries {
		if e.Token == token && e.IsExpected() {
			return true
		}
	}
	return false
}

func areTokens(words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return len(word) > maxToken })
}
