package node

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/store"
)

// What a quorum has settled stays settled, and what was signed stays signed. So once peers have signed a file that then
// changes under its ETag, their job can never succeed, though its hash is right. That takes a job of another name: the next try.
//
// A try costs a quorum's reads, and a peer that goes on alone gets nowhere. So only one that has failed in an earlier run leads the way:
//
//   - if it blamed the hash, it reads a small part again, and goes on if that has changed;
//   - if it found more liars than were declared, it goes on when it finds that again. Once may be a damaged read of its own.
//
// The others follow it.

// ErrNextTry stops a node that has given up its job. Resolve now gives the next; run that at once.
var ErrNextTry = errors.New("this job has failed before, and a file seems to have changed under its ETag; beginning again under a new name")

const (
	tryNote     = "try"     // describes the job that this peer has come to, unless that is a first try
	refutedNote = "refuted" // the ID of a job that has found too many liars. Its own record is put by
)

// tries is a node's part in all this.
type tries struct {
	suspects []step.Held // the pieces that it falls to this peer to read again

	// These are under the node's lock.
	failed bool        // an earlier run of the job did, and none has finished
	ahead  map[int]int // by peer: the later try that it is at
	over   bool        // the node has stopped for the next
}

// hasTries reports whether a job can get stuck so. Where nobody lies, the core reads a failed file afresh.
func hasTries(j *job.Job) bool { return j.Rule == job.Checksum && j.Liars > 0 }

// atNotedTry returns the try of a job that this peer has come to.
func atNotedTry(j *job.Job, home string) (*job.Job, error) {
	if !hasTries(j) {
		return j, nil
	}
	body, _, err := store.ReadNote(home, tryNote)
	if try := j.TryIn(string(body)); try > 0 {
		return j.AtTry(try), nil
	}
	return j, err
}

func newTries(cfg Config, core protocol.Config) tries {
	j, t := core.Job, tries{ahead: map[int]int{}}
	if !hasTries(j) {
		return t
	}
	refuted, _, _ := store.ReadNote(cfg.home, refutedNote) // failing that, it takes another run
	t.failed = bytes.Equal(refuted, j.ID[:])
	was := verify.Testify(j, core.Records)
	for _, p := range core.Pieces {
		file := j.Layout.Piece(p.Index).File
		if was.Blamed[file] == 0 || !j.Files[file].Checksum.Trusted() {
			continue
		}
		t.failed = true
		// A piece falls to another peer in each run, as some may be absent or lie. A disputed read of
		// this peer's own is left out: that may only have been damaged, and then the fleet is right to stay.
		_, own := was.Read[p.Index]
		if p.Settled && (p.Index+was.Blamed[file])%j.Peers == core.Self && !(own && was.Disputed) {
			t.suspects = append(t.suspects, p)
		}
	}
	if t.failed { // those marks outlast a later success
		if past, err := store.ReadPast(cfg.Disk, cfg.Out); err != nil || past.Finished {
			t.failed, t.suspects = false, nil
		}
	}
	return t
}

// lookForChange comes before the core's first step, which would blame the hash again.
func (n *Node) lookForChange() {
	for _, p := range n.tries.suspects {
		at := n.job.Layout.Piece(p.Index)
		if n.cfg.MaxReads > 0 && n.vault.count()+2*int64(at.Chunks) > n.cfg.MaxReads {
			return
		}
		data := make([]byte, at.Size)
		read := func() dataset.Hash {
			if err := n.vault.reader.ReadWhile(n.ctx, n.ctx, n.job.Files[at.File], at.Offset, data, nil); err != nil {
				n.stop(err)
			}
			return n.job.Root(p.Index, data)
		}
		root := read()
		changed := root != p.Root && n.ctx.Err() == nil && read() == root // once may be a flipped bit
		if n.ctx.Err() != nil {
			return
		} else if changed {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.moveOn(n.job.Try + 1)
			return
		}
	}
}

// refuted follows the finding that more peers lie than were declared. The lock is held.
func (n *Node) refuted() {
	switch {
	case !hasTries(n.job) || n.cfg.home == "":
	case n.tries.failed:
		n.moveOn(n.job.Try + 1)
	default:
		_ = store.WriteNote(n.cfg.home, refutedNote, n.job.ID[:]) // failing that, it takes another run
	}
}

// follow goes on to the try of more members than can lie, as one of those has seen this one fail.
// A peer that has seen that itself, in an earlier run, has nothing to lose but reads, and takes anyone's word. The lock is held.
func (n *Node) follow(e step.Stranger) {
	if !hasTries(n.job) {
		return
	}
	try := n.job.TryIn(e.About)
	if try <= n.job.Try {
		return
	}
	n.tries.ahead[e.Peer] = try
	if ahead := slices.Sorted(maps.Values(n.tries.ahead)); len(ahead) > n.job.Liars {
		n.moveOn(ahead[len(ahead)-1-n.job.Liars])
	} else if n.tries.failed {
		n.moveOn(n.job.Try + 1)
	}
}

// moveOn notes a later try, and stops the node for it, unless that has its copy already. The lock is held.
func (n *Node) moveOn(try int) {
	if n.stopping || n.cfg.home == "" {
		return
	}
	err := store.WriteNote(n.cfg.home, tryNote, []byte(n.job.AtTry(try).String()))
	if n.core.Status().Complete {
		clear(n.tries.ahead) // or each further member would cost a write
		n.tries.failed = false
	} else if n.stopping = true; err != nil {
		n.stop(fmt.Errorf("noting that the fleet begins again: %w", err))
	} else {
		n.tries.over = true
		n.stop(ErrNextTry)
	}
}
