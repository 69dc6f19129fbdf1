package node

import (
	"mete/internal/evidence"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/store"
)

// An Event is something that the operator, or a program, may want to know.
// Its JSON form is a line of `mete get --json`.
type Event struct {
	// Event is start, progress, saved, convicted, waiting, mismatch, failed or done.
	// An agent adds switched and postponed.
	Event string `json:"event"`

	Rule       string     `json:"rule,omitempty"`
	Why        string     `json:"why,omitempty"`
	HeldBytes  int64      `json:"held_bytes,omitempty"`
	TotalBytes int64      `json:"total_bytes,omitempty"`
	Reads      int64      `json:"reads,omitempty"`
	Ranges     [][2]int64 `json:"ranges,omitempty"` // chunks, end exclusive
	Peer       string     `json:"peer,omitempty"`
	Reason     string     `json:"reason,omitempty"`
	Evidence   string     `json:"evidence,omitempty"` // the file that holds it
	Path       string     `json:"path,omitempty"`     // the version switched to
}

func (n *Node) report(e Event) {
	n.reporting.Lock()
	defer n.reporting.Unlock()
	n.cfg.Report(e)
}

func (n *Node) stranger(e protocol.Stranger) {
	n.report(Event{Event: "mismatch", Peer: n.cfg.Roster.Peers[e.Peer].Name,
		Reason: "it works on another job, so it counts as crashed here; give all peers the same roster, version and flags. Here: " +
			n.job.String() + ". There: " + e.About})
}

// convicted leaves a dossier beside the output, and tells the operator.
func (n *Node) convicted(c protocol.Convicted) {
	// Convictions come by the hundred, and each write that blocks would take a thread of its own.
	n.filing.Lock()
	defer n.filing.Unlock()
	name := n.cfg.Roster.Peers[c.Peer].Name
	path, err := evidence.Write(EvidenceDir(n.cfg.Out), n.job, name, c.Evidence)
	if err != nil {
		n.cfg.Log.Warn("could not write the evidence", "err", err)
		path = ""
	}
	n.report(Event{Event: "convicted", Peer: name, Reason: ledger.Describe(c.Evidence.Offence), Evidence: path})
}

// EvidenceDir is where a peer leaves the dossiers of the liars that it convicted.
func EvidenceDir(out string) string { return store.StateDir(out) + "-evidence" }
