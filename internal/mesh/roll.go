package mesh

// A node that is on no roster belongs to the fleet from its first introduction until it says goodbye. The nodes that accept
// an introduction enter it on their roll, from which 'mete status' learns whom to expect. Silence or a refused call removes nobody.
//
// Each run of a node has a secret, and introduces itself with the hash of that, which is its token. Its goodbye is the secret.
// So any node can pass a goodbye on, and none can forge one. An agent keeps the secret in its folder, and after a crash
// its next run says goodbye for the last. A node that leaves hands its roll on; see goodbye.go.

import (
	"bufio"
	"cmp"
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
	Secret string `json:"secret,omitempty"`
}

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
	if !known {
		r.changes, r.text = r.changes+1, nil
	}
	return !known
}

// add enters what a caller says of itself. An entry supersedes the runs that it ends.
func (r *roll) add(e RollEntry, m Meeting) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.put(e, m) {
		return
	}
	token := TokenOf(e.Secret)
	maps.DeleteFunc(r.entries, func(old RollEntry, met Meeting) bool {
		ended := old.Secret == "" && (old.Token == token || old.Address == e.Address && old.Seat() == e.Seat())
		return ended && old != e && !met.At.After(m.At)
	})
	if len(r.entries) > MaxDirectory {
		r.evict()
	}
}

// inherit adds the whole roll of a node that leaves. The entries keep their ages. If there are too many, the oldest goodbyes go first.
func (r *roll) inherit(entries map[RollEntry]time.Time, from string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for e, at := range entries {
		r.put(e, Meeting{At: at, From: from})
	}
	r.expire()
	goodbyes := map[string]time.Time{} // by token
	for e, m := range r.entries {
		if e.Secret != "" {
			goodbyes[TokenOf(e.Secret)] = m.At
		}
	}
	maps.DeleteFunc(r.entries, func(e RollEntry, m Meeting) bool { return !m.At.After(goodbyes[e.Token]) })
	if len(r.entries) > MaxDirectory {
		byWorth := slices.SortedFunc(maps.Keys(r.entries), func(a, b RollEntry) int {
			return cmp.Or(min(len(a.Secret), 1)-min(len(b.Secret), 1), r.entries[b].At.Compare(r.entries[a].At))
		})
		for _, e := range byWorth[MaxDirectory:] {
			delete(r.entries, e)
		}
	}
}

// addresses returns those of the runs that have not said goodbye.
func (r *roll) addresses() (addresses []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for e := range r.entries {
		if e.Secret == "" {
			addresses = append(addresses, e.Address)
		}
	}
	return addresses
}

// evict drops the oldest entry of the host that has made most, so that one liar cannot push out the rest. Goodbyes go before introductions.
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
		if e.Secret != "" {
			m.At = m.At.Add(-EnrolledFor)
		}
		if m.From == busiest && (at.IsZero() || m.At.Before(at)) {
			oldest, at = e, m.At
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
		r.expire()
		var text []byte
		for e, m := range r.entries {
			if line, _ := json.Marshal(rollLine{e, max(time.Since(m.At), 0)}); len(line) < maxRollEntry {
				text = append(append(text, line...), '\n')
			}
		}
		r.text, r.written = append(text, '\n'), time.Now()
	}
	return r.text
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
		if l.Secret != "" && l.Run == (Run{}) || l.Secret == "" && fleet.CheckAddress(l.Address) == nil {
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

	mu      sync.Mutex
	earlier []string // the secrets of earlier runs, until enough nodes have been told them
	self    introduction
	holders []Target // that were sent an introduction, the latest first
}

func (e *enrolment) init() { e.secret, e.turn = rand.Text(), make(chan struct{}, 1) }

// Token returns that of this Host's Run.
func (h *Host) Token() string { return TokenOf(h.enrolment.secret) }

func (e *enrolment) sentTo(to Target, self introduction) {
	e.mu.Lock()
	defer e.mu.Unlock()
	others := slices.DeleteFunc(e.holders, func(old Target) bool { return old == to })
	e.self, e.holders = self, append([]Target{to}, others[:min(len(others), mostTried-1)]...)
}

// told notes that enough nodes have the goodbyes of these earlier runs.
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
	h.roll.mu.Lock()
	defer h.roll.mu.Unlock()
	h.roll.expire()
	return SavedRoll{maps.Clone(h.roll.entries), append(earlier, h.enrolment.secret), addresses}
}

// RestoreRoll adds the roll of an earlier process, and has the next introductions say goodbye for that process.
func (h *Host) RestoreRoll(saved SavedRoll) {
	h.roll.mu.Lock()
	heard := h.roll.entries
	h.roll.entries, h.roll.changes, h.roll.text = maps.Clone(saved.Entries), h.roll.changes+1, nil
	h.roll.mu.Unlock()
	for e, m := range heard {
		h.roll.add(e, m)
	}
	e := &h.enrolment
	e.mu.Lock()
	defer e.mu.Unlock()
	earlier := slices.DeleteFunc(slices.Clone(saved.Secrets), func(s string) bool { return s == e.secret })
	e.earlier = earlier[max(len(earlier)-maxSecrets+1, 0):]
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
		if e.Token == token {
			return true
		}
	}
	return false
}

func areTokens(words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return len(word) > maxToken })
}
