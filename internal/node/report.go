package node

import (
	"encoding/json"
	"os"
	"path/filepath"

	"mete/internal/job"
	"mete/internal/ledger"
	"mete/internal/protocol"
	"mete/internal/store"
	"mete/internal/wire"
)

// An Event is something that the operator, or a program, may want to know.
// Its JSON form is a line of `mete get --json`.
type Event struct {
	// Event is start, progress, saved, convicted, waiting, mismatch or done.
	// An agent adds switched, postponed and failed.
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

// A Dossier is evidence with all that is needed to check it, but the roster and the vault.
type Dossier struct {
	Accused  string   `json:"accused"`
	Offence  string   `json:"offence"`
	Job      job.Spec `json:"job"`
	Evidence []byte   `json:"evidence"` // a wire.Evidence
}

// convicted leaves a dossier beside the output, and tells the operator.
func (n *Node) convicted(c protocol.Convicted) {
	d := Dossier{Accused: n.cfg.Roster.Peers[c.Peer].Name, Offence: ledger.Describe(c.Evidence.Offence), Job: n.job.Spec, Evidence: wire.Encode(nil, c.Evidence)}
	path := filepath.Join(EvidenceDir(n.cfg.Out), d.Accused+".json")
	text, err := json.Marshal(d)
	if err == nil {
		err = os.MkdirAll(filepath.Dir(path), 0o755)
	}
	// No sync: the store has the conviction, and a restart writes this again.
	if err == nil {
		err = os.WriteFile(path, append(text, '\n'), 0o644)
	}
	if err != nil {
		n.cfg.Log.Warn("could not write the evidence", "err", err)
		path = ""
	}
	n.report(Event{Event: "convicted", Peer: d.Accused, Reason: d.Offence, Evidence: path})
}

// EvidenceDir is where a peer leaves the dossiers of the liars that it convicted.
func EvidenceDir(out string) string { return store.StateDir(out) + "-evidence" }
