package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"mete/internal/mesh"
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// step gives the core an event, and carries out what it asks.
func (n *Node) step(e step.Event) {
	for _, s := range n.stepLocked(e) {
		if !n.pieces.Put(s, e) {
			return
		}
	}
}

// stepLocked starts every effect but the writes, which it returns.
func (n *Node) stepLocked(e step.Event) (writes []step.Store) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stopping {
		return nil
	}
	n.watchForOwnVault(e)
	var room [16]*mesh.Link
	touched := room[:0]
	on := func(id step.LinkID) *mesh.Link {
		l := n.links[id]
		if l != nil && !slices.Contains(touched, l) {
			touched = append(touched, l)
		}
		return l
	}
	_, reused := e.(step.Proved)
	for _, effect := range n.machine.Step(time.Since(n.began), e) {
		switch e := effect.(type) {
		case step.Send:
			if l := on(e.Link); l != nil {
				if want, ok := e.Message.(*wire.Want); ok {
					n.exchange.Asked(e.Link, want)
				}
				l.Send(e.Message)
			}
		case step.Serve:
			if l := on(e.Link); l != nil && e.Yields {
				l.ServeYielding(e.Piece, n.job.Layout.Piece(e.Piece).Size, e.Check)
			} else if l != nil {
				l.Serve(e.Piece, n.job.Layout.Piece(e.Piece).Size, e.Check)
			}
		case step.Speeds:
			n.rememberSpeeds(e)
		case step.Pace:
			n.mesh.SetPace(e)
		case step.Window:
			if l := on(e.Link); l != nil {
				l.SetWindow(e.Bytes)
			}
		case step.Hangup:
			if l := on(e.Link); l != nil {
				l.Close()
			}
		case step.Store:
			if !reused {
				n.fetched.add(e.Index, len(e.Data))
			}
			e.Stamp = n.depot.Stamp()
			writes = append(writes, e)
		default:
			n.start(effect)
		}
	}
	for _, l := range touched {
		l.Flush()
	}
	n.paceTicks()
	return writes
}

// start begins an effect that is rare beside the traffic on links. The lock is held.
func (n *Node) start(effect step.Effect) {
	switch e := effect.(type) {
	case step.Dial:
		n.dial(e)
	case step.Visit:
		n.visit(e)
	case step.SetAlarm:
		time.AfterFunc(e.After, func() { n.step(step.Alarm{}) })
	case step.Read:
		n.reads.StartPiece(e.Piece)
	case step.CancelRead:
		n.reads.CancelPiece(e.Piece)
	case step.ReadChunk:
		n.reads.StartChunk(e.Chunk)
	case step.CancelChunk:
		n.reads.CancelChunk(e.Chunk)
	case step.Forget:
		n.doubt.Raise()
		n.depot.Forget(e.From, e.To, e.Sealed...)
	case step.Retract:
		n.depot.Retract(e)
	case step.Settle:
		e.Stamp = n.depot.Stamp()
		n.pieces.Do(e)
	case step.Load, step.Hash:
		n.pieces.Do(e)
	case step.Drop:
		n.done, n.dropped = false, true
		n.pieces.Do(e)
	case step.Record:
		n.remember(e)
	case step.Complete:
		n.completed()
	case step.DigestRumoured:
		n.hearRumour(e)
	case step.Flush:
		n.workers.Go(n.flush)
	case step.FleetDone:
		n.onFleetDone()
	case step.Accuse:
		n.workers.Go(func() { n.file(e) })
	case step.Convicted:
		n.workers.Go(func() { n.convicted(e) })
	case step.Waiting:
		n.workers.Go(func() { n.reportWait(e.Reason, func() bool { return n.waitsFor(e.Reason) }) })
		if status := n.core.Status(); len(n.links) == 0 || status.Deserted {
			began, reads := time.Now(), !n.cfg.Follows() || n.job.Seats
			n.reads.StopIfUnreadable(func() bool { return reads && status.Deserted && n.awaitDeparture(e.Reason, began) })
		}
		if n.cfg.Linger == Forever && n.core.InSecondTry() {
			n.endTry(errors.New("a file does not match its checksum, and the second try has come to a halt: "+e.Reason),
				func() bool { return n.failure == nil && n.core.InSecondTry() && n.core.Status().Waiting == e.Reason })
		}
	case step.Seated:
		n.seated(e)
	case step.Stranger:
		n.workers.Go(func() { n.stranger(e) })
	case step.Fail:
		n.fail(e)
	default:
		panic(fmt.Sprintf("node: unknown effect %T", effect))
	}
}
