package node

import (
	"mete/internal/protocol/step"
	"mete/internal/state"
)

// It takes a node a second or two to find the limits of its links, and longer for a thin uplink. So a job starts from those of the last.

var speedsNote = state.Gob[step.Speeds](state.Speeds)

// recallSpeeds prefers what this process has measured, for any output, to the note beside this one. Speeds only advise, so errors are ignored.
func (n *Node) recallSpeeds() step.Speeds {
	if speeds := n.mesh.Speeds(); speeds.Down > 0 {
		return speeds
	}
	speeds, _ := speedsNote.Read(n.cfg.Out)
	return speeds
}

func (n *Node) rememberSpeeds(speeds step.Speeds) {
	n.mesh.SetSpeeds(speeds)
	n.workers.Go(func() { _ = speedsNote.Write(n.cfg.Out, speeds) })
}
