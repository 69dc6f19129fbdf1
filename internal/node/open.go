package node

import "mete/internal/bitset"

func (n *Node) privatePieces() bitset.Set {
	pieces := bitset.New(n.job.Layout.Pieces())
	for _, p := range n.cfg.Private {
		for piece := range p.Roots {
			pieces.Add(piece)
		}
	}
	return pieces
}
