package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/protocol/step"
	"mete/internal/store"
	"mete/internal/wire"
)

// A mirror or a permission can hide a file's weak checksum from one peer. The other peers read that file only once, since
// the sum will show any damage, so whoever takes their pieces needs the sum too. Where nobody lies, peers tell each other.
//
// A peer asks first thing on every link, and the answer goes out ahead of any piece. If the answer has a new sum, the peer
// takes nothing more, and begins the job again with that sum. So no piece that relies on a sum travels without it.

// ErrNewSums stops a node that has learnt of checksums. Resolve now gives the same job with them; run that at once.
var ErrNewSums = errors.New("other peers or the vault's reads have shown checksums that the listing lacks; going on with those")

// maxSumText bounds one file's entry in an answer, and so the memory of a link. An answer may have any number of them.
const maxSumText = 1 << 20

// dropUnjudged drops the pieces of each file that once failed a checksum which the vault no longer shows this peer.
// The sum may have been right, and nothing else would catch the damage. A peer that still sees the sum tells it again.
func dropUnjudged(cfg Config, st *store.Store, r *store.Recovered) error {
	j := cfg.Job
	if cfg.Home == "" || cfg.SumsWaived || !depot.KeepsSums(j) {
		return nil
	}
	noted, err := depot.ReadSums(j, cfg.Home)
	dropped := false
	for n, was := range noted {
		if f := j.Files.At(n); was.FailedAs(f) && !was.Dropped {
			cfg.Log.Warn("the vault no longer shows this peer the checksum that this file failed, or never did; fetching it afresh", "file", f.Name)
			dropped = true
			first, end := j.Layout.FilePieces(n)
			depot.Disown(st, r, first, end)
		}
	}
	if !dropped {
		return err
	}
	if _, err := st.Sync(); err != nil {
		return err
	}
	return depot.NoteSums(j, cfg.Home, nil)
}

// noteOwnSums comes before a job's first read. A job that waives the sums leaves none for the next.
func noteOwnSums(cfg Config) error {
	if cfg.Home == "" || !depot.KeepsSums(cfg.Job) || !cfg.Job.Files.ContainsFunc(depot.HasWeakSum) && !cfg.SumsWaived {
		return nil
	}
	return depot.NoteSums(cfg.Job, cfg.Home, nil)
}

// peerSums is a node's state in the exchange of weak checksums.
type peerSums struct {
	answer func() []byte // the frames that list its own weak sums, which are made when a peer first needs them; nil if it tells none
	known  wire.Check
	asks   bool

	// These are under the node's lock.
	answers  map[step.LinkID][]byte   // what has come of each, and has yet to be parsed
	fresh    map[int]dataset.Checksum // the news in them so far
	late     lateDigests
	needless bool // the copy was completed without the new checksums, so no piece in it relies on them
}

func newPeerSums(cfg Config) (h peerSums) {
	j := cfg.Job
	if !depot.SharesSums(j) || cfg.SumsWaived {
		return h
	}
	own := sha256.New()
	for f := range j.Files.Values() {
		if depot.HasWeakSum(f) {
			fmt.Fprintln(own, f.Name, f.Checksum)
		}
	}
	if h.known = wire.CheckOf(dataset.Hash(own.Sum(nil))); j.Files.ContainsFunc(depot.HasWeakSum) {
		h.answer = sync.OnceValue(func() []byte { return sumFrames(j) })
	}
	h.asks = cfg.Home != "" && j.Files.ContainsFunc(func(f dataset.File) bool { return f.Size > 0 && !f.Checksum.Known() })
	h.answers, h.fresh = map[step.LinkID][]byte{}, map[int]dataset.Checksum{}
	return h
}

func sumFrames(j *job.Job) (frames []byte) {
	for m := range sumMessages(j, depot.WeakSums(j).Sums) {
		frames = wire.AppendFrame(frames, m)
	}
	return frames
}

// sumMessages yields the parts of an answer that has some sums, by file. Peers may number their files differently, so
// the answer names each file by its first chunk.
func sumMessages(j *job.Job, byFile map[int]dataset.Checksum) iter.Seq[*wire.Sums] {
	return func(yield func(*wire.Sums) bool) {
		sums := depot.HeardSums{Job: j.FleetID(), Sums: make(map[int]dataset.Checksum, len(byFile))}
		for file, sum := range byFile {
			sums.Sums[int(j.Layout.FirstChunk(file))] = sum
		}
		list, _ := json.Marshal(sums)
		left := len(list)
		for part := range slices.Chunk(list, wire.MaxSums) {
			if left -= len(part); !yield(&wire.Sums{Job: sums.Job, More: left > 0, List: part}) {
				return
			}
		}
	}
}

// newsIn returns, by file, those of an answer's sums that a job lacks.
func newsIn(answer depot.HeardSums, j *job.Job) map[int]dataset.Checksum {
	own := depot.HeardSums{Job: j.ID, Sums: map[int]dataset.Checksum{}}
	for chunk, sum := range answer.Sums {
		if answer.Job == j.FleetID() && chunk >= 0 && int64(chunk) < j.Layout.Chunks() {
			own.Sums[j.Layout.Chunk(int64(chunk)).File] = sum
		}
	}
	return own.NewTo(j)
}

// askForSums comes before the core knows of a link. It skips inbound visits, which bring this peer no pieces.
func (n *Node) askForSums(l *mesh.Link) {
	if n.peerSums.asks && (l.Dialed || !l.Visit) {
		l.Send(&wire.Sums{Job: n.job.FleetID(), Known: n.peerSums.known})
	}
}

// takeSums answers a question, or takes part of an answer.
func (n *Node) takeSums(l *mesh.Link, m *wire.Sums) {
	switch h := &n.peerSums; {
	case m.Job != n.job.FleetID():
	case l.Peer == step.Follower && n.job.Declaration.Byzantine && (len(m.List) > 0 || m.More): // only the members are trusted
	case len(m.List) == 0 && m.More:
		n.hearMark(m.Known)
	case len(m.List) > 0 && h.asks:
		n.takeAnswer(l, m)
		n.step(step.Trickle{Link: step.LinkID(l.ID)}) // heartbeats wait behind a long answer
	case len(m.List) == 0:
		if m.Known != h.known && h.answer != nil {
			l.SendShared(h.answer())
			l.Flush()
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		tellDigests(l, n.job, h.late.sums)
	}
}

// takeAnswer stops the node before the link's next message, if the answer is whole and has news.
func (n *Node) takeAnswer(l *mesh.Link, m *wire.Sums) {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := step.LinkID(l.ID)
	h := &n.peerSums
	theirs, rest, err := parseSums(append(h.answers[id], m.List...), m.More)
	if delete(h.answers, id); err != nil || len(rest) > maxSumText {
		l.Close()
		return
	}
	news := newsIn(theirs, n.job)
	n.learnDigests(news)
	if maps.Copy(h.fresh, news); m.More {
		h.answers[id] = rest
		return
	}
	if !h.needless && len(h.fresh) > 0 {
		n.restartWithSums()
	}
}

// restartWithSums notes every checksum that the job lacks, and stops the node. The lock is held.
func (n *Node) restartWithSums() {
	if n.stopping {
		return
	}
	news := maps.Collect(maps.All(n.peerSums.fresh))
	maps.Copy(news, n.peerSums.late.sums)
	if err := n.sums.Learn(news); err != nil {
		n.stop(fmt.Errorf("noting the checksums that other peers see: %w", err))
	} else {
		n.stop(ErrNewSums)
	}
	n.stopping = true
}

// parseSums takes the entries that are whole from the start of a depot.HeardSums in JSON, of which there may be more to come.
// The rest is such a start again. No string in an entry has a brace.
func parseSums(text []byte, more bool) (h depot.HeardSums, rest []byte, err error) {
	if more {
		head, _, _ := bytes.Cut(text, []byte(`"Sums":{`))
		end := bytes.LastIndex(text, []byte("},"))
		if end < len(head) {
			return h, text, nil
		}
		text, rest = slices.Concat(text[:end], []byte("}}}")), slices.Concat(head, []byte(`"Sums":{`), text[end+2:])
	}
	err = json.Unmarshal(text, &h)
	return h, rest, err
}
