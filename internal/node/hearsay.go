package node

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/mesh"
	"mete/internal/protocol/step"
	"mete/internal/store"
	"mete/internal/wire"
)

// A host or a permission can hide a file's weak sum from one peer. The others read that file only once, since the sum
// will show any damage, and so that peer needs the sum too. Where nobody lies, it takes their word for it.
//
// It asks first thing on every link, and the answer goes out ahead of any piece. If that tells it a new sum, it
// takes nothing more, and begins the job again with the sum. So no piece that relies on a sum travels without it.

// ErrNewSums stops a node that has learnt of checksums. Resolve now gives the same job with them; run that at once.
var ErrNewSums = errors.New("other peers see checksums that the vault hides from this one; going on with theirs")

const sumsNote = "sums"

// maxSumsList bounds the memory of one answer: a hundred thousand sums, or so.
const maxSumsList = 16 << 20

// heardSums are the weak sums of a job, by file.
type heardSums struct {
	Job  dataset.Hash
	Sums map[int]dataset.Checksum
}

// sharesSums reports whether one peer's read can settle a piece for another, with only a sum to check it.
func sharesSums(j *job.Job) bool { return j.Rule == job.Crash || j.Rule.Signed() && j.Liars == 0 }

// keepsSums reports whether a saved piece may rest on one read and a weak sum. That sum must then outlast a restart, though the vault hides it.
func keepsSums(j *job.Job) bool {
	return sharesSums(j) || j.Rule == job.Direct && len(j.SealPages) == 0
}

// weakSums returns those that another peer may lack. A presumed one is in the listing, for all to see.
func weakSums(j *job.Job) heardSums {
	h := heardSums{j.ID, map[int]dataset.Checksum{}}
	for n, f := range j.Files {
		if f.Size > 0 && f.Checksum.Known() && !f.Checksum.Trusted() && !f.Checksum.Presumed {
			h.Sums[n] = f.Checksum
		}
	}
	return h
}

// newTo returns those of the sums that a job lacks.
func (h heardSums) newTo(j *job.Job) map[int]dataset.Checksum {
	sums := maps.Clone(h.Sums)
	maps.DeleteFunc(sums, func(n int, sum dataset.Checksum) bool {
		return h.Job != j.ID || n < 0 || n >= len(j.Files) || j.Files[n].Checksum.Known() || !sum.Known() || sum.Trusted() || sum.Presumed
	})
	return sums
}

// readSums returns the files in the note, by name. One with no sum has failed by a sum that this peer saw.
func readSums(home string) (heard map[string]dataset.File, err error) {
	body, _, err := store.ReadNote(home, sumsNote)
	if err != nil || json.Unmarshal(body, &heard) != nil {
		return nil, err
	}
	return heard, nil
}

func writeSums(home string, heard map[string]dataset.File) error {
	body, _ := json.Marshal(heard)
	return store.WriteNote(home, sumsNote, body)
}

// withHeardSums returns a job with the sums that were learnt of its files, and which files those are. The sums are
// no part of its name. They outlast the job that heard them, as the pieces that rely on them do.
func withHeardSums(j *job.Job, home string) (_ *job.Job, files []int, err error) {
	heard, err := readSums(home)
	if len(heard) == 0 || !keepsSums(j) {
		return j, nil, err
	}
	spec := j.Spec
	spec.Files = slices.Clone(spec.Files)
	for n, f := range spec.Files {
		if was, ok := heard[f.Name]; ok && was.Same(f) && was.Checksum.Known() && !f.Checksum.Known() {
			spec.Files[n].Checksum = was.Checksum
			files = append(files, n)
		}
	}
	j, err = job.New(spec)
	return j, files, err
}

// noteSums keeps the weak sums that a job has, and some fresh ones.
func noteSums(j *job.Job, home string, fresh map[int]dataset.Checksum) error {
	sums, heard := weakSums(j).Sums, map[string]dataset.File{}
	maps.Copy(sums, fresh)
	for n, sum := range sums {
		f := j.Files[n]
		f.Checksum = sum
		heard[f.Name] = f
	}
	if noted, err := readSums(home); err == nil && maps.Equal(noted, heard) {
		return nil
	}
	return writeSums(home, heard)
}

// dropUnjudged comes before a job's store is taken up. It lets go of the files that failed by a sum which the vault has since
// stopped showing: that may have been right, and nothing else would speak against them. Only then does the note forget them.
func dropUnjudged(cfg Config, st *store.Store, r *store.Recovered) error {
	j := cfg.Job
	if cfg.home == "" || cfg.sumsWaived || !keepsSums(j) {
		return nil
	}
	noted, err := readSums(cfg.home)
	dropped := false
	for n, f := range j.Files {
		if was, ok := noted[f.Name]; ok && was.Same(f) && !was.Checksum.Known() && !f.Checksum.Known() {
			cfg.Log.Warn("the vault no longer shows the checksum that this file failed; fetching it afresh", "file", f.Name)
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
	return noteSums(j, cfg.home, nil)
}

// noteOwnSums comes before a job's first read. A job that waives the sums leaves none for the next.
func noteOwnSums(cfg Config) error {
	if cfg.home == "" || !keepsSums(cfg.Job) || len(weakSums(cfg.Job).Sums) == 0 && !cfg.sumsWaived {
		return nil
	}
	return noteSums(cfg.Job, cfg.home, nil)
}

// closeDisk ends a run. If that has failed, it strikes from the note each sum that did not match: the vault may be mended
// without a new version. Whoever still sees the sum tells it again in the next run. But it may be right, so where this peer
// does not see it the file's pieces go too, and first: without the sum, nothing would speak against them.
func (n *Node) closeDisk() error {
	seen := map[string]bool{} // whether this peer sees the sum itself, of each file that failed
	for file, f := range n.job.Files {
		first, end := n.job.Layout.FilePieces(file)
		if n.failure == nil || first == end || !n.core.Doubts(first) {
			continue
		}
		_, heard := slices.BinarySearch(n.cfg.heard, file)
		if seen[f.Name] = !heard; !heard {
			continue
		}
		n.cfg.Log.Warn("the checksum that failed is one that the vault no longer shows this peer, or never did; the next run fetches the file afresh", "file", f.Name)
		n.disk.depot.Forget(first, end)
		for piece := first; piece < end; piece++ {
			n.disk.depot.Drop(piece)
		}
	}
	if err := n.disk.close(); err != nil || len(seen) == 0 || n.cfg.home == "" || !keepsSums(n.job) {
		return err
	}
	noted, err := readSums(n.cfg.home)
	if len(noted) > 0 {
		for name, itself := range seen {
			if f, ok := noted[name]; ok && itself { // for dropUnjudged
				f.Checksum = dataset.Checksum{}
				noted[name] = f
			} else {
				delete(noted, name)
			}
		}
		err = writeSums(n.cfg.home, noted)
	}
	if err != nil {
		n.cfg.Log.Warn("could not let go of the checksums that failed, so the next run holds to them", "err", err)
	}
	return err
}

// hearsay is a node's part in all this.
type hearsay struct {
	list  []byte // its own weak sums, or nil if it tells none
	known wire.Check
	asks  bool

	// These are under the node's lock.
	answers  map[step.LinkID][]byte // as far as they have come
	needless bool                   // the copy was complete without new sums, so it took nothing that relies on one
}

func newHearsay(cfg Config) (h hearsay) {
	j := cfg.Job
	if !sharesSums(j) || cfg.sumsWaived {
		return h
	}
	own := weakSums(j)
	list, _ := json.Marshal(own)
	if h.known = wire.CheckOf(sha256.Sum256(list)); len(own.Sums) > 0 {
		h.list = list
	}
	h.asks = cfg.home != "" && slices.ContainsFunc(j.Files, func(f dataset.File) bool { return f.Size > 0 && !f.Checksum.Known() })
	h.answers = map[step.LinkID][]byte{}
	return h
}

// askForSums comes before the core knows of a link. A host takes nothing from its visitor.
func (n *Node) askForSums(l *mesh.Link) {
	if n.hearsay.asks && (l.Dialed || !l.Visit) {
		l.Send(&wire.Sums{Job: n.job.ID, Known: n.hearsay.known})
	}
}

// takeSums answers a question, or takes part of an answer.
func (n *Node) takeSums(l *mesh.Link, m *wire.Sums) {
	switch h := &n.hearsay; {
	case m.Job != n.job.ID:
	case len(m.List) > 0 && h.asks:
		n.takeAnswer(l, m)
	case len(m.List) == 0 && m.Known != h.known:
		left := len(h.list)
		for part := range slices.Chunk(h.list, wire.MaxSums) {
			left -= len(part)
			l.Send(&wire.Sums{Job: n.job.ID, More: left > 0, List: part})
		}
		l.Flush()
	}
}

// takeAnswer stops the node before the link's next message, if the answer is whole and has news.
func (n *Node) takeAnswer(l *mesh.Link, m *wire.Sums) {
	n.mu.Lock()
	defer n.mu.Unlock()
	id := step.LinkID(l.ID)
	list := append(n.hearsay.answers[id], m.List...)
	if delete(n.hearsay.answers, id); len(list) > maxSumsList {
		l.Close()
		return
	} else if m.More {
		n.hearsay.answers[id] = list
		return
	}
	var theirs heardSums
	if n.stopping || n.hearsay.needless || json.Unmarshal(list, &theirs) != nil {
		return
	}
	fresh := theirs.newTo(n.job)
	if len(fresh) == 0 {
		return
	}
	if err := noteSums(n.job, n.cfg.home, fresh); err != nil {
		n.stop(fmt.Errorf("noting the checksums that other peers see: %w", err))
	} else {
		n.stop(ErrNewSums)
	}
	n.stopping = true
}
