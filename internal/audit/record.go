// Package audit holds mete to its promises from the outside. It runs the shipped
// program under faults, writes down all that goes in and comes out, and checks
// that record afterwards. It imports nothing of mete, so that no mistake can be
// made on both sides at once. cmd/audit/README.md lists what it checks.
//
//	record.go     what is written down
//	check.go      the promises, as tests of a record
//	dataset.go    the data, as a file or a tree
//	vault.go      a vault that notes every chunk it serves
//	stores.go     how it speaks as a web server, S3, Google, Azure or the Hub
//	parts.go      uploads to S3 whose parts have hashes
//	path_linux.go how it meters a folder
//	access.go     how each reader reaches it
//	watch.go      one peer's process and events
//	inspect.go    its output and folder
//	network.go    partitions
//	disk.go       old, empty, rotten and full disks
//	device.go     real file systems, which lose power and rot from beneath
//	draw.go       a night's fleet and faults, from a seed
//	variant.go    the same with other sources, shapes of data and forms of fleet
//	night.go      running a night
//	terms.go      what the operator prepares for it
//	actor.go      taking one peer through its faults
//	week.go       several nights of one fleet, and what befalls it between them
//	season.go     agents that follow a repository; season_draw.go draws that, and season_check.go judges it
//	followers.go  followers and seats
//	agents.go     agents with several datasets
//	staged.go     fleets that 'mete stage' starts
package audit

import (
	"encoding/json"
	"io"
	"sync"
	"time"
)

// A Kind says what an Entry is about.
type Kind string

// What the auditor did or saw.
const (
	Launched    Kind = "launched"     // a process starts; N is its --max-reads
	Alone       Kind = "alone"        // the process just launched can reach neither peers nor chunks, and must say what it kept
	Mistaken    Kind = "mistaken"     // the process just launched has a wrong command, and gets no chunks
	Published   Kind = "published"    // the vault has a new version; Text is its SHA-256
	Signalled   Kind = "signalled"    // Text is kill or term
	Exited      Kind = "exited"       // N is the exit status, or -1 after a signal
	Served      Kind = "served"       // the vault gave out chunk N, which was asked for at Asked; Text may be replaced
	SealChecked Kind = "seal-checked" // as Served, for the end of a seal whose ETag may be only its mtime, which each run must read
	Unconfirmed Kind = "unconfirmed"  // a server of plain files failed a HEAD, so the peer cannot know that its last reads were of one version
	Counted     Kind = "counted"      // N is the count of reads in a done event
	Output      Kind = "output"       // Text is the SHA-256 of what is at the output path, N its modification time
	OnDisk      Kind = "on-disk"      // Ranges are the chunks whose true bytes are in the peer's folder
	Memory      Kind = "memory"       // N is the process's peak, in bytes
	Received    Kind = "received"     // N is the bytes that it has read, from sockets and files
	Copied      Kind = "copied"       // the folder was copied
	RolledBack  Kind = "rolled-back"  // and is now replaced by that copy
	Damaged     Kind = "damaged"      // the folder was wiped, or rotted
	PowerLost   Kind = "power-lost"   // the disk has dropped all that was not synced
	DiskFull    Kind = "disk-full"
	Fault       Kind = "fault"       // any other; it excuses nothing
	Deadline    Kind = "deadline"    // for all who are not Dead, or else for Peer
	StageEnded  Kind = "stage-ended" // 'mete stage' has exited with status N; Text is the signal that it was sent, if any
	Outlived    Kind = "outlived"    // the peer still runs, long after that
)

// What a peer said. Its other events are recorded too, under their own names.
const (
	Start     Kind = "start" // Text is the rule
	Job       Kind = "job"   // Text is its ID. It follows one of the next two
	Member    Kind = "member"
	Follower  Kind = "follower"
	Progress  Kind = "progress"
	Saved     Kind = "saved"
	Convicted Kind = "convicted" // Text is the accused
	Done      Kind = "done"
)

// replaced marks a chunk that was served of a version which the vault no longer has.
const replaced = "replaced"

// Ranges are chunks, end exclusive.
type Ranges [][2]int

// An Entry is one line of a record.
type Entry struct {
	At     time.Duration `json:"at"`
	Peer   string        `json:"peer,omitempty"`
	Kind   Kind          `json:"kind"`
	N      int           `json:"n,omitempty"`
	Asked  time.Duration `json:"asked,omitempty"`
	Text   string        `json:"text,omitempty"`
	Ranges Ranges        `json:"ranges,omitempty"`
	// Rest marks the bytes of a Served chunk that lie after the end of an upload's part. They are billed apart from the others.
	Rest bool `json:"rest,omitempty"`
}

// Terms are what a record is held against.
type Terms struct {
	Rule     string
	Chunks   int    // of the dataset; a seal's are numbered after them
	SHA256   string // of the dataset's first version
	Steady   int    // so many of its first chunks are a file that no version changes
	Leaves   bool   // peers must have exited by each deadline
	Bound    int    // the most chunks that a peer may read
	PowerCut int    // the most reads that one power cut may lose; 0 if that is not known
	Honest   []string
	Dead     []string // those of them that need not finish

	Form      string   // of the fleet; see Night
	Followers []string // those of the honest that a roster admits, but does not list
}

// A Record is a night's entries, in order and on one clock.
type Record struct {
	began   time.Time
	mu      sync.Mutex
	entries []Entry
}

// NewRecord starts the clock.
func NewRecord() *Record { return &Record{began: time.Now()} }

func (r *Record) now() time.Duration { return time.Since(r.began) }

// Add stamps an entry, and appends it.
func (r *Record) Add(e Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.At = r.now()
	r.entries = append(r.entries, e)
}

// Entries returns what has been added so far.
func (r *Record) Entries() []Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[:len(r.entries):len(r.entries)]
}

// Unsaid counts the chunks that a peer has called saved on its present disk, and
// that its latest process has yet to call saved again.
func (r *Record) Unsaid(peer string) int {
	h := newHistory(&Terms{}, &Verdict{}, peer)
	for _, e := range r.Entries() {
		if e.Peer == peer {
			h.take(e)
		}
	}
	return len(h.lacking(h.run.saved))
}

// Write prints the entries, a JSON object per line.
func (r *Record) Write(w io.Writer) error {
	out := json.NewEncoder(w)
	for _, e := range r.Entries() {
		if err := out.Encode(e); err != nil {
			return err
		}
	}
	return nil
}
