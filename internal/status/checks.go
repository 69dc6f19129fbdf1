package status

// A wait counts an agent as current only once that agent has itself checked the vault, since any other may read another mirror, or lie.

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// FreshProtocol asks an agent to check the vault.
const FreshProtocol = "mete-status-fresh"

const checkAccepted = "checking"

// AcceptCheck is an agent's answer under FreshProtocol. The check is over once its Report.Checked has reached number.
func AcceptCheck(conn io.Writer, number int64) { fmt.Fprintln(conn, checkAccepted, number) }

// askForCheck asks an agent that has just answered for a check, if a wait has begun and the agent has yet to agree to one.
// A new version may be what ends its trouble. If the call fails, the next round asks again.
func (w *Watcher) askForCheck(q question, name string) {
	w.mu.Lock()
	_, agreed := w.checks[name]
	waiting := w.checks != nil
	w.mu.Unlock()
	if agreed || !waiting {
		return
	}
	var answer string
	callee, err := w.call(w.ctx, q.as, q.to, FreshProtocol, func(conn *tls.Conn) (err error) {
		answer, err = bufio.NewReader(io.LimitReader(conn, maxWord)).ReadString('\n')
		return err
	})
	if number, accepted := strings.CutPrefix(answer, checkAccepted); err == nil && accepted {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.checks[callee.Name], _ = strconv.ParseInt(strings.TrimSpace(number), 10, 64) // a false number misleads only about its author
	}
}
