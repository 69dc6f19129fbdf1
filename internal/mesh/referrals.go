package mesh

import (
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
)

// Referrals returns some of the addresses that one node of --join has met. That node answers even if it has
// not begun the job, and so gives no link. They are hearsay, and do not enter this Host's directory.
func (m *Mesh) Referrals(ctx context.Context) (addresses []string) {
	const mostBytes = 2 << 10
	m.mu.Lock()
	entries := m.joinAddresses
	m.mu.Unlock()
	if len(entries) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, introduceTimeout)
	defer cancel()
	call := NewCall(m.cfg.Identity, At(entries[rand.IntN(len(entries))]), DirectoryProtocol)
	call.job = m.cfg.Job
	_ = call.Request(ctx, m.host.dialer, m.host.name, func(conn *tls.Conn) (err error) { // the caller asks again
		start := &io.LimitedReader{R: conn, N: mostBytes}
		if addresses, err = ReadDirectory(start); start.N == 0 {
			addresses = addresses[:max(len(addresses)-1, 0)] // the last may be cut short
		}
		return err
	})
	for i, entry := range addresses {
		addresses[i], _ = ParseFollower(entry)
	}
	return addresses
}
