package node

import (
	"fmt"
	"maps"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/mesh"
)

// A web server may send a file's Repr-Digest with its reads, though the listing had none. Only the file's readers see that digest,
// so it cannot be part of the job's ID, and it counts as a weak checksum. Where nobody lies, a peer that learns of a digest tells
// every link before it can pass on a piece of the file. For other fleets see rumours.go.
//
// Thousands of files may bring their digests one by one. So the job does not begin again for each, as it does
// for the news in peersums.go, but once, when the peer has every piece and would otherwise publish them.

// lateDigests are the digests that a running job has learnt of and does not check. They are under the node's lock.
type lateDigests struct {
	sums    map[int]dataset.Checksum // by file
	unnoted bool                     // some are not yet on the disk
	rumours rumours
}

// sawDigest takes a digest that has come with a read.
func (n *Node) sawDigest(f dataset.File, digest dataset.Checksum) {
	if file, found := dataset.Search(n.job.Files, f.Name); found && len(n.job.SealPages) == 0 {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.learnDigests(map[int]dataset.Checksum{file: digest})
	}
}

// learnDigests takes the digests out of sums, and passes on those that are new. The lock is held.
func (n *Node) learnDigests(sums map[int]dataset.Checksum) {
	late, news := &n.peerSums.late, map[int]dataset.Checksum{}
	maps.DeleteFunc(sums, func(file int, sum dataset.Checksum) bool {
		if sum.Algorithm() == dataset.VaultSHA256 && !late.sums[file].Known() {
			news[file] = sum
		}
		return sum.Algorithm() == dataset.VaultSHA256
	})
	if len(news) == 0 || n.cfg.SumsWaived || n.cfg.Home == "" || n.peerSums.needless {
		return
	}
	if late.unnoted = true; late.sums == nil {
		late.sums = map[int]dataset.Checksum{}
	}
	maps.Copy(late.sums, news)
	for _, l := range n.links {
		tellDigests(l, n.job, news)
	}
}

func tellDigests(l *mesh.Link, j *job.Job, sums map[int]dataset.Checksum) {
	if len(sums) == 0 || !depot.SharesSums(j) {
		return
	}
	for m := range sumMessages(j, sums) {
		l.Send(m)
	}
	l.Flush()
}

// saveDigests is part of each sync, so that no piece is saved without the digest of its file, or the rumour of one.
func (n *Node) saveDigests() (err error) {
	var sums map[int]dataset.Checksum
	late := &n.peerSums.late
	n.mu.Lock()
	if late.unnoted {
		sums, late.unnoted = maps.Clone(late.sums), false
	}
	rumoured := n.unnotedRumours()
	n.mu.Unlock()
	if sums != nil {
		err = n.sums.Learn(sums)
	}
	if rumoured != nil && err == nil { // second, since a rumour goes once its digest is known
		err = rumoursNote.Write(n.cfg.Home, rumoured)
	}
	if err == nil {
		return nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	late.unnoted, late.rumours.unnoted = late.unnoted || sums != nil, late.rumours.unnoted || rumoured != nil
	return fmt.Errorf("noting the digests that the vault sends with its reads: %w", err)
}

// lastRequests is how long a node goes on serving before it restarts. Its neighbours finish at about the same time and restart
// too, so one whose last request was cut off would find nobody to ask, and would pay the vault for that piece.
const lastRequests = time.Second

// completed follows step.Complete. The lock is held.
func (n *Node) completed() {
	if n.looksIntoRumours() {
		return
	}
	if n.peerSums.needless = true; !n.restartsForDigests() {
		n.workers.Go(n.finish)
	}
}

// restartsForDigests is for a job that has every piece. It reports whether the job must begin again, to check some digests. The lock is held.
func (n *Node) restartsForDigests() bool {
	if len(n.peerSums.late.sums) == 0 {
		return false
	}
	if len(n.links) == 0 {
		n.restartWithSums()
		return true
	}
	n.after(lastRequests, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.restartWithSums()
	})
	return true
}
