// Package event defines what a peer reports to its operator, and the JSON form of that.
package event

import "slices"

// A Kind says what an Event is about. Scripts match these strings, so they never change.
type Kind string

// The kinds, each with the fields that it sets.
const (
	Start     Kind = "start"     // a job has begun: Rule, Why, TotalBytes
	Job       Kind = "job"       // this node's part in the job, at its start and whenever that changes: ID, Role, Members
	Progress  Kind = "progress"  // HeldBytes, TotalBytes, Reads
	Saved     Kind = "saved"     // the chunks in Ranges are verified and durable, and will not be read again
	Convicted Kind = "convicted" // Peer has been proved to lie: Reason, Evidence
	Waiting   Kind = "waiting"   // the job makes no progress: Reason
	Mismatch  Kind = "mismatch"  // Peer works on another job: Reason
	SetAside  Kind = "set_aside" // files that were in the way have been moved: Path, Names
	Failed    Kind = "failed"    // the job cannot succeed: Reason
	Done      Kind = "done"      // the copy is complete and in place: Digest, Job, Reads and the counts of bytes
	Switched  Kind = "switched"  // an agent has made the version at Path current
	Postponed Kind = "postponed" // an agent has put off a sync: Reason
	Pinned    Kind = "pinned"    // somebody else has pointed an agent's link at Path, and the agent leaves it there: Reason
	Rejected  Kind = "rejected"  // an agent's --prepare has failed in the version at Path: Reason
	Cost      Kind = "cost"      // what was taken since the last such event: ReadBytes, Reads, Requests, MovedBytes
)

// A Role is a node's part in a job.
type Role string

// The roles.
const (
	Member   Role = "member"   // shares the reads of the vault
	Follower Role = "follower" // takes pieces from other nodes, and passes them on
)

// An Event is something that the operator, or a program, may want to know.
// Its JSON form is a line of `mete get --json`.
type Event struct {
	Event   Kind   `json:"event"`
	Dataset string `json:"dataset,omitempty"` // if the operator has named it

	Digest     string     `json:"digest,omitempty"` // of the content alone; see package digest
	Rule       string     `json:"rule,omitempty"`
	Why        string     `json:"why,omitempty"`
	HeldBytes  int64      `json:"held_bytes,omitempty"`
	TotalBytes int64      `json:"total_bytes,omitempty"`
	Reads      int64      `json:"reads,omitempty"`
	Requests   int64      `json:"requests,omitempty"` // to the vault
	Ranges     [][2]int64 `json:"ranges,omitempty"`   // chunks, end exclusive
	Peer       string     `json:"peer,omitempty"`
	Reason     string     `json:"reason,omitempty"`
	Evidence   string     `json:"evidence,omitempty"` // the file that holds it
	Path       string     `json:"path,omitempty"`     // the version switched to, or what was set aside
	Names      []string   `json:"names,omitempty"`    // what was set aside, below Path

	Passing bool `json:"-"` // with mismatch: it is to be expected for a moment, and is no cause for a warning

	ID      string `json:"id,omitempty"` // of the job; nodes that work together have the same
	Role    Role   `json:"role,omitempty"`
	Members int    `json:"members,omitempty"`

	// With done: where this run's bytes came from.
	ReusedBytes       int64 `json:"reused_bytes,omitempty"`       // this machine, in whole pieces
	RecalledBytes     int64 `json:"recalled_bytes,omitempty"`     // those of them that were hashed only in the last pass
	ReadBytes         int64 `json:"read_bytes,omitempty"`         // the vault, as asked for: an answer that was cut counts whole
	MovedBytes        int64 `json:"moved_bytes,omitempty"`        // other peers, as sent; recipes spared them the next two
	CopiedBytes       int64 `json:"copied_bytes,omitempty"`       // from last night's version of a file
	DecompressedBytes int64 `json:"decompressed_bytes,omitempty"` // gained by compression

	OldestCheck float64 `json:"oldest_check_seconds,omitempty"` // with done: the longest time since any piece was read from the disk

	Job string `json:"job,omitempty"` // that is done; peers with the same job and digest have the same links and modes too
}

// ReportAside returns a store.Policy's SetAside that reports an Event.
func ReportAside(report func(Event)) func(path string, names []string) {
	return func(path string, names []string) {
		report(Event{Event: SetAside, Path: path, Names: slices.DeleteFunc(names, func(name string) bool { return name == "" })})
	}
}
