package status

// A wait counts an agent as current only once that agent has itself checked the vault, since any other may read another mirror, or lie.

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// FreshProtocol asks an agent to check the vault.
const FreshProtocol = "mete-status-fresh"

const checkAccepted = "checking"

// AcceptCheck is an agent's answer under FreshProtocol. The check is over once its Report.Checked has reached number.
func AcceptCheck(conn io.Writer, number int64) { fmt.Fprintln(conn, checkAccepted, number) }

// askForChecks asks each agent that answers and has yet to agree to a check. A new version may be what ends its trouble.
func (w *Watcher) askForChecks(ctx context.Context, v *View) {
	var calls errgroup.Group
	calls.SetLimit(cap(w.fast))
	for i := range v.Peers {
		p := &v.Peers[i]
		w.mu.Lock()
		_, agreed := w.checks[p.Name]
		w.mu.Unlock()
		if p.agent && p.answers && !agreed {
			calls.Go(func() error { return w.askForCheck(ctx, p) })
		}
	}
	_ = calls.Wait() // the next round asks again
}

func (w *Watcher) askForCheck(ctx context.Context, p *Peer) error {
	w.mu.Lock()
	identity := w.identity
	w.mu.Unlock()
	var answer string
	callee, err := w.call(ctx, identity, p.target, FreshProtocol, func(conn *tls.Conn) (err error) {
		answer, err = bufio.NewReader(io.LimitReader(conn, maxWord)).ReadString('\n')
		return err
	})
	if number, accepted := strings.CutPrefix(answer, checkAccepted); err == nil && accepted {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.checks[callee.Name], _ = strconv.ParseInt(strings.TrimSpace(number), 10, 64) // a false number misleads only about its author
	}
	return err
}
