package mesh

// A run says goodbye for the earlier runs on its folder. But that folder may be a copy, and the run that it names may still be going on
// elsewhere. Its secret would take that run off every roll, so it is first called at its address.

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
)

// maxReport is more than any answer under StatusProtocol.
const maxReport = 1 << 20

// locate notes where other nodes will call this run, given the address that it has stated on a connection.
func (e *enrolment) locate(stated string, conn net.Conn) {
	host, port, _ := net.SplitHostPort(stated)
	local, _, _ := net.SplitHostPort(conn.LocalAddr().String())
	e.mu.Lock()
	_, known := e.addresses[e.secret]
	e.addresses[e.secret] = net.JoinHostPort(cmp.Or(host, local), port)
	e.mu.Unlock()
	if tell := e.located.Load(); !known && tell != nil {
		(*tell)()
	}
}

// OnLocated has save called when this run first learns its own address, which SaveRoll gives from then on.
func (h *Host) OnLocated(save func()) { h.enrolment.located.Store(&save) }

// endedRuns returns the secrets of the earlier runs to say goodbye for, and forgets those of runs that still answer.
// A run is called once, unless ctx cuts that call short.
func (h *Host) endedRuns(ctx context.Context, self introduction) (secrets []string) {
	e := &h.enrolment
	e.mu.Lock()
	secrets, uncalled := slices.Clone(e.earlier), maps.Clone(e.addresses)
	e.mu.Unlock()
	delete(uncalled, e.secret)
	var calls sync.WaitGroup
	for secret, address := range uncalled {
		calls.Go(func() {
			if h.tokenAt(ctx, self, address) == TokenOf(secret) {
				e.told([]string{secret})
			} else if ctx.Err() != nil {
				return
			}
			e.mu.Lock()
			defer e.mu.Unlock()
			delete(e.addresses, secret)
		})
	}
	calls.Wait()
	kept, _, _ := e.state() // which may have gained some that were not called
	return slices.DeleteFunc(secrets, func(secret string) bool { return !slices.Contains(kept, secret) })
}

// tokenAt returns the token of the run that answers at an address, if any does.
func (h *Host) tokenAt(ctx context.Context, self introduction, address string) string {
	ctx, cancel := context.WithTimeout(ctx, goodbyeTimeout)
	defer cancel()
	var report struct {
		Token string `json:"token"`
	}
	call := NewCall(self.id, At(address), StatusProtocol)
	call.job = self.job
	_ = call.Request(ctx, h.dialer, h.name, func(conn *tls.Conn) error { // a run that has ended gives no answer
		return json.NewDecoder(io.LimitReader(conn, maxReport)).Decode(&report)
	})
	return report.Token
}
