package mesh

// With no roster, nodes find each other only through the nodes of --join, and those need not sync every dataset.
// So any node serves as a meeting place for the datasets that it lacks: it notes who has introduced itself for each,
// and refers later callers to them. Such a call names its fleet in place of a job, since that says which secret admits it.

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/proxy"

	"mete/internal/dataset"
	"mete/internal/fleet"
)

const (
	maxOtherDatasets = 256 // for which one Host is a meeting place
	maxReferred      = 32  // addresses in one answer
)

// SectionProtocol is the ALPN name of package sections' calls. Their Service is also given those that are about a dataset which the process lacks.
const SectionProtocol = "mete-section"

// A rendezvous has a directory for each dataset that its Host's callers sync and the process does not.
type rendezvous struct {
	mu       sync.Mutex
	byLabel  map[string]*directory
	lastUsed map[string]time.Time
}

// of returns the directory for a datasetLabel. To make room it drops the one that has been idle for longest.
func (r *rendezvous) of(label string) *directory {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byLabel == nil {
		r.byLabel, r.lastUsed = map[string]*directory{}, map[string]time.Time{}
	}
	if r.lastUsed[label] = time.Now(); r.byLabel[label] != nil {
		return r.byLabel[label]
	}
	if len(r.byLabel) == maxOtherDatasets {
		idlest := label
		for other := range r.byLabel {
			if idlest == label || r.lastUsed[other].Before(r.lastUsed[idlest]) {
				idlest = other
			}
		}
		delete(r.byLabel, idlest)
		delete(r.lastUsed, idlest)
	}
	r.byLabel[label] = new(directory)
	return r.byLabel[label]
}

// services answers the calls that are about one such dataset.
func (r *rendezvous) services(label string) map[string]Service {
	return map[string]Service{
		DirectoryProtocol: func(ctx context.Context, from Remote, conn net.Conn) { r.of(label).answer(ctx, from, conn) },
		introduceProtocol: func(_ context.Context, from Remote, conn net.Conn) {
			if words, ok := readWords(from, conn); ok {
				d := r.of(label)
				earlier := d.sample(maxReferred)
				if _, ok := d.met(words[0], conn.RemoteAddr().String()); ok {
					io.WriteString(conn, string(rune(referred))+strings.Join(earlier, "\n")) // a caller that has gone needs no answer
				}
			}
		},
	}
}

// meetingCall prepares a call that any node of the fleet may answer. job leads it to the right dataset, if that has no name.
func meetingCall(id *fleet.Identity, to Target, purpose, name string, job dataset.Hash) Call {
	call := NewCall(id, to, purpose)
	if call.job = job; name != "" && id.HasSeats() {
		call.job = id.RosterID()
	}
	return call
}

// Referrals returns some of the addresses that the node at an address has for a named dataset, whether or not it syncs that.
// They are hearsay. With any error there are none.
func Referrals(ctx context.Context, dialer proxy.ContextDialer, id *fleet.Identity, address, name string) []string {
	return referrals(ctx, dialer, meetingCall(id, At(address), DirectoryProtocol, name, dataset.Hash{}), name)
}

// Referrals asks one node of --join, which answers even if it has not begun the job. Its answer does not enter this Host's directory.
func (m *Mesh) Referrals(ctx context.Context) []string {
	m.mu.Lock()
	entries := m.joinAddresses
	m.mu.Unlock()
	if len(entries) == 0 {
		return nil
	}
	to := At(entries[rand.IntN(len(entries))])
	return referrals(ctx, m.host.dialer, meetingCall(m.cfg.Identity, to, DirectoryProtocol, m.host.name, m.cfg.Job), m.host.name)
}

func referrals(ctx context.Context, dialer proxy.ContextDialer, call Call, name string) (addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	_ = call.Request(ctx, dialer, name, func(conn *tls.Conn) (err error) { // the caller asks again
		addresses, err = readReferrals(conn)
		return err
	})
	return addresses
}

// readReferrals reads the start of a list of followers, and returns their addresses.
func readReferrals(conn io.Reader) ([]string, error) {
	const mostBytes = 2 << 10
	start := &io.LimitedReader{R: conn, N: mostBytes}
	addresses, err := ReadDirectory(start)
	if start.N == 0 {
		addresses = addresses[:max(len(addresses)-1, 0)] // the last may be cut short
	}
	return addresses, err
}
