package stage

import (
	"bufio"
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"time"

	"mete/internal/event"
	"mete/internal/fleet"
	"mete/internal/wire"
)

// The coordinator and a peer talk over the launcher's standard input and output, in lines of JSON:
//
//	peer         Build
//	coordinator  the Task, which alone is in gob, its files, and a post, if that build is its own
//	peer         Ready
//	coordinator  a Round, any number of times
//	peer         Job, Event, Log and End, each with its round's number
//	both         heartbeats throughout; the coordinator's is an empty line
//	coordinator  closes the input, on which the peer stops and exits
//
// Only the first line must keep its form, since both sides run the same build after that.

// A post tells a peer who it is.
type post struct {
	Host
	Port  int  // 0 is any
	Again bool // an earlier peer of this run may still be on the host
}

// A Round is one attempt at the copy, among the hosts that were ready when it began.
type Round struct {
	Number int // from 1
	Roster *fleet.Roster
	Seed   string // as --seed; empty if the Task gives one
	Draw   int    // counts the rosters and seeds so far, where hosts may lie; see job.Declaration
	Hold   bool   // this is no new round: the peer is to stop, and hold its copy; see hold.go

	Moved     bool              // the data has changed since an earlier round found it, so a vault with no whole release is in mid-upload
	Found     Found             // by some honest host, since a peer that is launched again has forgotten
	Pause     time.Duration     // before the peer looks at the vault, so that an upload can go on
	Fallbacks map[string]string // by a peer's address in the roster: where to call if that name does not resolve
}

// A report is a line from a peer. A heartbeat has a Stand, or is empty.
type report struct {
	Build    string     `json:",omitempty"`
	Platform string     `json:",omitempty"` // from the script that receives the program: what 'uname -sm' prints
	Ready    *seat      `json:",omitempty"`
	Reached  netip.Addr `json:",omitzero"`  // with Ready: where ssh reached the host
	Proof    []byte     `json:",omitempty"` // with Ready: its key's signature of keyClaim
	Hold     hold       `json:",omitempty"`

	Round int             `json:",omitempty"`
	Job   *Job            `json:",omitempty"`
	Stand *Stand          `json:",omitempty"`
	Event *event.Event    `json:",omitempty"`
	Log   json.RawMessage `json:",omitempty"` // as slog writes it
	End   *End            `json:",omitempty"` // with no Round: the peer could not get ready
}

// A seat is what the roster needs to know of a peer.
type seat struct {
	Key  ed25519.PublicKey
	Addr string
}

// keyClaim is what a host signs to show that a key is its own. Keys persist, so a liar knows the public halves of the others.
func keyClaim(host string) []byte { return []byte("mete stage: the key of " + host) }

// A Stand is how a peer's job stands now.
type Stand struct {
	Waiting   string // why it makes no progress, or nothing if it does
	Repairing bool   // it has found damage in its copy, and is not done
	Stranded  bool   // only other peers, or other flags, can end that wait
}

// A Job names the version of the data that a peer has found.
type Job struct {
	ID    string // covers the job's own ID, and the shape of its copy
	Terms wire.Terms
	Found Found
}

// Found says what a release has had in this run, and its publisher would remove before an upload.
type Found struct{ Files, Seal bool }

// Add takes in another finding.
func (f *Found) Add(more Found) { f.Files, f.Seal = f.Files || more.Files, f.Seal || more.Seal }

// An End says why a peer's work on a round is over.
type End struct {
	Cause  Cause
	Reason string
}

// A Cause is a kind of End.
type Cause string

const (
	Stopped Cause = "stopped" // the copy is done and intact
	Changed Cause = "changed" // the vault has another version now
	Absent  Cause = "absent"  // this peer finds no whole release, and knows of no upload
	Misused Cause = "misused" // the flags are wrong
	Failed  Cause = "failed"

	deserted Cause = "deserted" // the coordinator's heartbeats have stopped
)

// marker begins each report. Login scripts and Slurm's prologs may print on the same stream.
const marker = "mete-stage "

// maxReport bounds a line from a host, which may be broken or hostile.
const maxReport = 16 << 20

type reportReader struct{ lines *bufio.Scanner }

func newReportReader(r io.Reader) reportReader {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxReport)
	return reportReader{lines}
}

// next skips what is no report. It returns io.EOF at the end.
func (r reportReader) next() (report report, err error) {
	for r.lines.Scan() {
		if at := bytes.Index(r.lines.Bytes(), []byte(marker+"{")); at >= 0 {
			if err = json.Unmarshal(r.lines.Bytes()[at+len(marker):], &report); err != nil {
				err = fmt.Errorf("its output is garbled: %w", err)
			}
			return report, err
		}
	}
	if err = r.lines.Err(); err != nil {
		return report, fmt.Errorf("reading its output: %w", err)
	}
	return report, io.EOF
}

// jsonLine encodes a message.
func jsonLine(message any) []byte {
	line, err := json.Marshal(message)
	if err != nil {
		panic(err) // every message is plain data
	}
	return append(line, '\n')
}
