package protocol

// This file keeps the fast path to its own links. It decides which events of the network the fast path sees, and which of its effects are carried out.

import (
	"fmt"
	"slices"
	"time"

	"mete/internal/protocol/step"
)

// route hands an event of the network to the part whose link or dial it is about.
func (p *Peer) route(now time.Duration, event step.Event) {
	p.departures.note(event)
	if p.leaver.Takes(event) {
		if e, ok := event.(step.Received); ok { // a partner's call begins as a visit, which the backstop must now forget
			p.poller.Forget(e.Link)
		}
		return
	}
	fast := false
	switch e := event.(type) {
	case step.LinkUp:
		if fast = !e.Visit; fast && p.poller.NeedsRoom() {
			p.out.Emit(step.Hangup{Link: e.Link})
			if e.Dialed {
				p.fast.Step(step.DialFailed{Peer: e.Peer, Address: e.Address})
			}
			return
		} else if fast {
			p.closeSurplus(now, e)
			p.links, p.origins[e.Link] = append(p.links, e.Link), e
		}
	case step.DialFailed:
		fast = !e.Visit
	case step.LinkDown:
		fast = p.release(e.Link)
	case step.Clogged:
		if fast = slices.Contains(p.links, e.Link); !fast {
			return
		}
	case step.Lanes:
		if fast = slices.Contains(p.links, e.Link); !fast {
			return
		}
	case step.Trickle:
		fast = slices.Contains(p.links, e.Link)
	case step.Received:
		fast = slices.Contains(p.links, e.Link)
	default:
		panic(fmt.Sprintf("protocol: unknown event %T", event))
	}
	if !fast {
		p.poller.Step(now, event)
		return
	}
	if e, ok := event.(step.Received); ok {
		peer := p.origins[e.Link].Peer
		if p.poller.Overhear(peer, e.Message); peer == step.Follower && e.Copy.Intact() {
			e.Copy = e.Copy.FromFollower()
			event = e
		}
	}
	before := p.state.Progress().FromPeers
	p.fast.Step(event)
	if e, ok := event.(step.Received); ok && p.state.Progress().FromPeers > before {
		p.poller.Discount(e.Spared())
	}
}

// takeAway closes one of the fast path's links, and tells it so.
func (p *Peer) takeAway(now time.Duration, link step.LinkID) {
	p.out.Emit(step.Hangup{Link: link})
	p.route(now, step.LinkDown{Link: link})
}

// linksPerNode is how many links the fast path may have with one node. The shipped one needs three: one each way, and a new call.
const linksPerNode = 4

// closeSurplus makes room for a new link by closing the oldest with the same node. Links share
// the downlink, so a fast path that kept ever more of them would leave visits ever less of it.
func (p *Peer) closeSurplus(now time.Duration, e step.LinkUp) {
	newer := 1
	for _, link := range slices.Backward(p.links) {
		if old := p.origins[link]; old.Peer == e.Peer && old.Name == e.Name {
			if newer++; newer > linksPerNode {
				p.takeAway(now, link)
				return
			}
		}
	}
}

// release reports whether a link was the fast path's.
func (p *Peer) release(link step.LinkID) bool {
	at := slices.Index(p.links, link)
	if at >= 0 {
		p.links = slices.Delete(p.links, at, at+1)
		delete(p.origins, link)
	}
	return at >= 0
}

// passOn adds the fast path's effects to the rest. It may only use the network, and only its own links.
func (p *Peer) passOn() {
	for _, effect := range p.fastOut.Effects {
		allowed := false
		switch e := effect.(type) {
		case step.Dial: // each callee's greeting would take the room that the backstop needs
			if allowed = !p.poller.NeedsRoom(); !allowed {
				p.refused = append(p.refused, e)
			}
		case step.Stranger, step.SetAlarm:
			allowed = true
		case step.Hangup:
			allowed = p.release(e.Link)
		case step.Send:
			allowed = slices.Contains(p.links, e.Link)
		case step.Pace, step.Speeds:
			allowed = true
		case step.Window:
			allowed = slices.Contains(p.links, e.Link)
		case step.Serve:
			allowed = slices.Contains(p.links, e.Link)
			p.uplink.sent += p.state.Job.Layout.Piece(e.Piece).Size
		}
		if allowed {
			p.out.Emit(effect)
		}
	}
	p.fastOut.Reset()
}
