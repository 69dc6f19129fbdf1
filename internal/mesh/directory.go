package mesh

import (
	"bufio"
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"

	"mete/internal/dataset"
	"mete/internal/fleet"
	"mete/internal/wire"
)

// MaxDirectory is the most followers that a Host remembers.
const MaxDirectory = 1 << 14

// A directory has the addresses of the followers that a Host has met in this job or the last. Nobody
// has a list of all followers, so status and notifications find them through these. No promise depends on it.
type directory struct {
	mu        sync.Mutex
	job       dataset.Hash
	now, last map[string]string // addresses by proved name, so that one certificate gets one entry
}

func (d *directory) beginJob(job dataset.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if job != d.job || d.now == nil {
		d.job, d.now, d.last = job, map[string]string{}, d.now
	}
}

// Met records where the follower at the other end of a link can be called.
func (m *Mesh) Met(l *Link, address string) {
	d := &m.host.followers
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.last, l.Remote.Name)
	d.now[l.Remote.Name] = address
	for _, entries := range []map[string]string{d.last, d.now} {
		for name := range entries { // in a random order
			if len(d.now)+len(d.last) <= MaxDirectory {
				return
			}
			delete(entries, name)
		}
	}
}

// Followers returns the addresses of the followers that this Host has met lately. Some may have gone.
func (h *Host) Followers() []string { return h.followers.list() }

func (d *directory) list() []string {
	d.mu.Lock()
	all := slices.AppendSeq(slices.Collect(maps.Values(d.now)), maps.Values(d.last))
	d.mu.Unlock()
	slices.Sort(all)
	return slices.Compact(all)
}

// answer is the Service for DirectoryProtocol. It writes an address on each line.
func (d *directory) answer(_ context.Context, _ Remote, conn net.Conn) {
	io.WriteString(conn, strings.Join(d.list(), "\n")) // an asker that has gone needs no answer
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
