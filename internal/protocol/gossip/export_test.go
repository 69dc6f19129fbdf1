package gossip

import (
	"weak"

	"mete/internal/protocol/step"
)

// Watch returns a function that reports whether a link's state was still in memory at the last collection.
func (g *Gossip) Watch(id step.LinkID) (kept func() bool) {
	l := weak.Make(g.link(id))
	return func() bool { return l.Value() != nil }
}
