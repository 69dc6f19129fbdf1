package mesh

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/wire"
)

// MaxDirectory is the most followers that a Host remembers.
const MaxDirectory = 1 << 14

// textLife is how long all askers share one answer, so that a flood of them costs little memory or processor.
const textLife = 5 * time.Second

// A directory has the addresses of the followers that a Host has met in this job or the last. Nobody
// has a list of all followers, so status and notifications find them through these. No promise depends on it.
type directory struct {
	mu        sync.Mutex
	job       dataset.Hash
	now, last map[string]string // addresses by proved name
	text      []byte            // the last answer
	written   time.Time
}

func (d *directory) beginJob(job dataset.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if job != d.job || d.now == nil {
		d.job, d.now, d.last = job, map[string]string{}, d.now
	}
}

// OwnAddress is where others can call this follower. It has no host unless the operator has chosen one.
func (h *Host) OwnAddress(advertise string) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.ports[h.listenAddress()]; p != nil {
		return StatedAddress(p.Addr(), advertise)
	}
	return ""
}

// StatedAddress is OwnAddress for a port that is known.
func StatedAddress(listening net.Addr, advertise string) string {
	at, _ := netip.ParseAddrPort(listening.String())
	if at.Addr().IsUnspecified() {
		return cmp.Or(advertise, fmt.Sprint(":", at.Port()))
	}
	return cmp.Or(advertise, at.String())
}

// CallbackAddress completes the address that a follower has stated with the host that it was seen at.
func CallbackAddress(stated, seenAt string) (address string, ok bool) {
	host, port, err := net.SplitHostPort(stated)
	seen, _, _ := net.SplitHostPort(seenAt)
	address = net.JoinHostPort(cmp.Or(host, seen), port)
	return address, err == nil && fleet.CheckAddress(address) == nil
}

// Met records where the follower at the other end of a link can be called.
func (m *Mesh) Met(l *Link, address string) { m.host.Met(l.Remote.Name, address) }

// Met records where the follower that has proved a name can be called.
func (h *Host) Met(name, address string) {
	d := &h.followers
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.now == nil {
		d.now = map[string]string{}
	}
	delete(d.last, name)
	d.now[name] = address
	for _, entries := range []map[string]string{d.last, d.now} {
		for name := range entries { // in a random order
			if len(d.now)+len(d.last) <= MaxDirectory {
				return
			}
			delete(entries, name)
		}
	}
}

// Followers returns the addresses of up to limit followers that this Host has met lately, and how many it has.
// Each call picks others. Some may have gone.
func (h *Host) Followers(limit int) (addresses []string, total int) {
	h.followers.mu.Lock()
	defer h.followers.mu.Unlock()
	return h.followers.pick(limit), len(h.followers.now) + len(h.followers.last)
}

func (d *directory) pick(limit int) (addresses []string) {
	for _, entries := range []map[string]string{d.now, d.last} {
		for _, address := range entries { // from a random start
			if len(addresses) == limit {
				break
			}
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// answer is the Service for DirectoryProtocol. It writes an address on each line.
func (d *directory) answer(_ context.Context, _ Remote, conn net.Conn) {
	d.mu.Lock()
	if time.Since(d.written) > textLife {
		d.text, d.written = []byte(strings.Join(d.pick(MaxDirectory), "\n")), time.Now()
	}
	text := d.text
	d.mu.Unlock()
	conn.Write(text) // an asker that has gone needs no answer
}

// ReadDirectory reads the answer to a call under DirectoryProtocol, and keeps the addresses that are well formed.
func ReadDirectory(conn io.Reader) (addresses []string, err error) {
	lines := bufio.NewScanner(conn)
	lines.Buffer(nil, 2*wire.MaxAddress)
	for n := 0; n < MaxDirectory && lines.Scan(); n++ {
		if fleet.CheckAddress(lines.Text()) == nil {
			addresses = append(addresses, lines.Text())
		}
	}
	return addresses, lines.Err()
}
