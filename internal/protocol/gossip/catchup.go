package gossip

// CatchUp is the part of Tick that a small job cannot wait for. Batches of claims are rationed,
// so between ticks it signs only the one that follows this peer's last read.
func (g *Gossip) CatchUp(lastRead bool) {
	if lastRead && len(g.Reads()) == 0 {
		g.sign()
	}
	for _, l := range g.links {
		g.offer(l)
	}
}
