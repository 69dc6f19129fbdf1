package protocol

import (
	"mete/internal/protocol/step"
	"mete/internal/wire"
)

// maxDepartures is more than a job has members, so only churn without end reaches it.
const maxDepartures = 4 * wire.MaxSeats

// departures finds the nodes that have exited, as distinct from those that are late, paused or cut off. Only Status uses it.
type departures struct {
	met  map[int]bool // members
	gone map[step.Dial]bool
}

func (d *departures) note(event step.Event) {
	if d.met == nil {
		d.met, d.gone = map[int]bool{}, map[step.Dial]bool{}
	}
	switch e := event.(type) {
	case step.LinkUp:
		d.met[e.Peer] = e.Peer != step.Follower
	case step.DialFailed:
		// Only the holder of a seat, or a finished neighbour, is visited by its address.
		if ran := d.met[e.Peer] || e.Visit && e.Peer == step.Follower; ran && e.Refused && len(d.gone) < maxDepartures {
			d.gone[step.Dial{Peer: e.Peer, Address: e.Address}] = true
		}
	}
}
