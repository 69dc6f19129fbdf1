// Package fleet says who the nodes are: the public roster, each member's secret key, the
// authorities that admit followers and viewers, and the TLS settings by which all know each other.
package fleet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"sync"

	"mete/internal/dataset"
	"mete/internal/place"
	"mete/internal/textfile"
)

// MaxPeers lets a peer's index fit in two bytes.
const MaxPeers = 1<<16 - 1

// ManyFollowers is the number of followers for each member beyond which the operator is advised to add members.
const ManyFollowers = 10

// A Peer is one member of the fleet.
type Peer struct {
	Name   string            `json:"name"` // safe as a file name
	Addr   string            `json:"addr"` // host:port
	Region string            `json:"region"`
	Zone   string            `json:"zone,omitempty"`
	Rack   string            `json:"rack,omitempty"` // only with a zone
	Key    ed25519.PublicKey `json:"key"`
}

// Place is the region, zone and rack as a hosts file gives them, such as "eu-west/b/r7".
func (p Peer) Place() string {
	return place.Place{Region: p.Region, Zone: p.Zone, Rack: p.Rack}.String()
}

// A Roster lists the fleet. The protocol knows a peer by its index here.
type Roster struct {
	// Seed is drawn at random after the members and keys are fixed. It decides who reads
	// what, so no member can choose that. A roster from before mete/5 has none.
	Seed  string `json:"seed,omitempty"`
	Peers []Peer `json:"peers"`
	// Trust and Deny say who else is admitted. They are no part of the ID.
	Trust []Authority `json:"trust,omitempty"`
	Deny  []string    `json:"deny,omitempty"` // patterns, as in an Authority
	// Seats is the number of members of a fleet that has no Peers; see Secret.Roster.
	Seats int `json:"-"`
}

// Members is how many nodes share the reads.
func (r *Roster) Members() int { return len(r.Peers) + r.Seats }

// Load reads and checks a roster file.
func Load(path string) (*Roster, error) { return Loader(path)() }

// Loader returns a function that loads a roster file. While the file's text stays the same, so does the Roster.
func Loader(path string) func() (*Roster, error) {
	var (
		mu   sync.Mutex
		sum  dataset.Hash
		last *Roster
	)
	return func() (*Roster, error) {
		mu.Lock()
		defer mu.Unlock()
		text, err := textfile.Read(path)
		if err != nil {
			return nil, fmt.Errorf("%w; name the fleet.json that 'mete fleet init' wrote", err)
		}
		if now := sha256.Sum256(text); now != sum {
			r, err := parseRoster(text)
			if err != nil {
				return nil, fmt.Errorf("roster %s: %w", path, err)
			}
			sum, last = now, r
		}
		return last, nil
	}
}

// SameMembers reports whether two rosters differ at most in whom else they admit. other may be nil.
func (r *Roster) SameMembers(other *Roster) bool {
	return r == other || other != nil && r.Seed == other.Seed && reflect.DeepEqual(r.Peers, other.Peers)
}

func parseRoster(text []byte) (*Roster, error) {
	r := new(Roster)
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields() // a misspelt field would otherwise pass unseen
	err := dec.Decode(r)
	if _, end := dec.Token(); err == nil && end != io.EOF {
		err = errors.New("text follows its end")
	}
	if err != nil {
		return nil, fmt.Errorf("malformed (%w); copy it again from where 'mete fleet init' wrote it", err)
	}
	if err := r.check(); err != nil {
		return nil, err
	}
	return r, nil
}

// encode gives each entry a line, so that a change to the fleet is a small diff.
func (r *Roster) encode() []byte {
	return fmt.Appendf(nil, "{\"seed\": %q%s%s%s}\n", r.Seed, encodeList("peers", r.Peers), encodeList("trust", r.Trust), encodeList("deny", r.Deny))
}

func encodeList[T any](field string, entries []T) string {
	if len(entries) == 0 {
		return ""
	}
	lines := make([]string, len(entries))
	for i, entry := range entries {
		line, _ := json.Marshal(entry) // strings and bytes always encode
		lines[i] = "  " + string(line)
	}
	return fmt.Sprintf(", %q: [\n%s\n]", field, strings.Join(lines, ",\n"))
}

// Find returns the index of the peer with the given key.
func (r *Roster) Find(key ed25519.PublicKey) (index int, ok bool) {
	for i := range r.Peers {
		if bytes.Equal(r.Peers[i].Key, key) {
			return i, true
		}
	}
	return 0, false
}

// ID hashes the seed and the names, in order. Addresses and regions are left out, so
// that a peer can move. So are keys: a member could try out millions of its own, and
// keep the one that seats its allies together.
func (r *Roster) ID() dataset.Hash {
	text := []byte("mete roster\x00" + r.Seed + "\x00")
	for _, p := range r.Peers {
		text = append(text, byte(len(p.Name)))
		text = append(text, p.Name...)
	}
	return sha256.Sum256(text)
}

// NewRoster checks a roster that comes from no file.
func NewRoster(seed string, peers []Peer) (*Roster, error) {
	r := &Roster{Seed: seed, Peers: peers}
	return r, r.check()
}

func (r *Roster) check() error {
	if err := checkPeers(r.Peers); err != nil {
		return err
	}
	if r.Seed != "" && !isWord(r.Seed, maxName) {
		return fmt.Errorf("%q cannot be a seed; %s", r.Seed, wordRule)
	}
	owners := make(map[[ed25519.PublicKeySize]byte]string, len(r.Peers))
	for _, p := range r.Peers {
		if len(p.Key) != ed25519.PublicKeySize {
			return fmt.Errorf("the key of %s has %d bytes, not %d; copy the roster again from where 'mete fleet init' wrote it", p.Name, len(p.Key), ed25519.PublicKeySize)
		}
		key := [ed25519.PublicKeySize]byte(p.Key)
		if other, taken := owners[key]; taken {
			return fmt.Errorf("%s and %s have the same key; each peer needs its own", other, p.Name)
		}
		owners[key] = p.Name
	}
	return r.checkTrust()
}

// checkPeers checks everything but the keys, so that it can run before any is made.
func checkPeers(peers []Peer) error {
	if len(peers) == 0 {
		return errors.New("a fleet needs at least one peer")
	}
	if len(peers) > MaxPeers {
		return fmt.Errorf("%d peers are more than the %d of one fleet; split it", len(peers), MaxPeers)
	}
	names := make(map[string]string, len(peers))
	addrs := make(map[endpoint]string, len(peers))
	for _, p := range peers {
		at, err := p.check()
		if err != nil {
			return err
		}
		name := strings.ToLower(p.Name) // some file systems ignore case
		if other, taken := names[name]; taken {
			return fmt.Errorf("%s and %s have the same name; rename one", other, p.Name)
		}
		if other, taken := addrs[at]; taken {
			return fmt.Errorf("%s and %s both listen at %s; give one another port", other, p.Name, p.Addr)
		}
		names[name], addrs[at] = p.Name, p.Name
	}
	return nil
}

// An endpoint is an address in a form that can be compared.
type endpoint struct {
	ip   netip.Addr
	host string // if it is not an IP address
	port uint64
}

const (
	maxName  = 128
	maxHost  = 253
	wordRule = "use up to 128 letters, digits, '.', '-' and '_', starting with a letter or digit"
)

func (p Peer) check() (at endpoint, err error) {
	if !isWord(p.Name, maxName) {
		return at, fmt.Errorf("%q cannot be a peer's name; %s", p.Name, wordRule)
	}
	if err = CheckPlace(place.Place{Region: p.Region, Zone: p.Zone, Rack: p.Rack}); err == nil {
		at, err = parseEndpoint(p.Addr)
	}
	if err != nil {
		return at, fmt.Errorf("%s: %w", p.Name, err)
	}
	return at, nil
}

// CheckPlace refuses a place whose names are not plain words.
func CheckPlace(p place.Place) error {
	if !isWord(p.Region, maxName) || p.Zone+p.Rack != "" && !isWord(p.Zone, maxName) || p.Rack != "" && !isWord(p.Rack, maxName) {
		return fmt.Errorf("%q is not a region, region/zone or region/zone/rack; for each, %s", p, wordRule)
	}
	return nil
}

// CheckAddress refuses what is not a HOST:PORT that another node could dial.
func CheckAddress(addr string) error {
	_, err := parseEndpoint(addr)
	return err
}

func parseEndpoint(addr string) (at endpoint, err error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return at, fmt.Errorf("%q is not an address; write host:port, or [host]:port for IPv6", addr)
	}
	if at.port, err = strconv.ParseUint(port, 10, 16); err != nil || at.port == 0 {
		return at, fmt.Errorf("%q is not a port; use a number from 1 to 65535", port)
	}
	ip, err := netip.ParseAddr(host)
	switch {
	case err == nil && !ip.IsUnspecified() && (ip.Zone() == "" || isWord(ip.Zone(), maxName)):
		at.ip = ip.Unmap()
	case err != nil && isWord(host, maxHost):
		at.host = strings.ToLower(host)
	default:
		return at, fmt.Errorf("other peers cannot dial %q; give the host's name or IP address", host)
	}
	return at, nil
}

// isWord reports whether s is safe in a file name, a log line and a web page.
func isWord(s string, limit int) bool {
	for i, c := range []byte(s) {
		plain := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !plain && (i == 0 || c != '.' && c != '-' && c != '_') {
			return false
		}
	}
	return s != "" && len(s) <= limit
}
