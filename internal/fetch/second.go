package fetch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/event"
	"mete/internal/job"
	"mete/internal/node"
	"mete/internal/protocol"
	"mete/internal/protocol/step"
	"mete/internal/protocol/verify"
	"mete/internal/replica"
	"mete/internal/runner"
	"mete/internal/state"
	"mete/internal/store"
)

// Once done has been said, an analysis may be at work in the output, so no job is opened there again. But peers
// that start under a late seal need those that are done. These join the sealed job with a second copy, which lies in
// the state folder if that has room, and goes when the run ends. It borrows the output's files, so it holds only records, and files that differ.

var errOutdated = errors.New("a seal that came after done describes other content than this copy has, or an object was overwritten; run again to sync that")

var errShapeless = errors.New("a seal that came after done describes links, folders or modes that this copy lacks; run again to get them")

// moveToSecondCopy points a job at the second copy, which is filled from the output.
func (f *Fetch) moveToSecondCopy(ctx context.Context, j *job.Job, p *runner.Place) error {
	output, err := replica.Open(f.Peer.Out)
	if err != nil {
		return err
	}
	if p.Policy.Lender, err = state.Locate(f.Peer.Out); err != nil {
		return err
	}
	p.Out, p.StandsFor, p.Older = f.secondCopies()[f.second], f.Peer.Out, []*replica.Replica{output}
	p.Base = p.Out
	second, policy, wasIntact := p.Out, p.Policy, false
	policy.Lender = ""
	p.Report = func(e event.Event) {
		switch e.Event {
		case event.Saved: // it is about to be thrown away
			return
		case event.Failed: // which is true of the output only if the seal speaks against its bytes
			if !f.node.Load().FoundWrong() {
				return
			}
			f.unfit = errOutdated
		case event.Done: // the second copy may have its own version of a file
			switch {
			case e.Digest != f.digest:
				f.unfit = errOutdated
			case lacksShape(output.Job.Files, j.Files):
				f.unfit = errShapeless
			// What an analysis did to the output before this job is left as it is. Damage since is repaired, as it was under the first job.
			case output.Intact(ctx) || wasIntact && f.mend(ctx, output, second, policy):
				f.unfit, wasIntact = nil, true
				_ = output.NoteRetimed(j) // or else the next run reads those objects again
			case ctx.Err() != nil:
				return
			default:
				f.unfit = errDamaged
			}
			if f.unfit != nil {
				e = event.Event{Event: event.Failed, Reason: f.unfit.Error()}
			} else if chunks := dataChunks(j); chunks > 0 { // which is true of the output, and comes before every done
				f.report(event.Event{Event: event.Saved, Ranges: [][2]int64{{0, chunks}}})
			}
		}
		f.report(e)
	}
	return nil
}

// mend repairs the output with the files that the second copy has fetched again, and reports whether that has left it intact.
func (f *Fetch) mend(ctx context.Context, output *replica.Replica, second string, p depot.Policy) bool {
	if err := output.MendFrom(ctx, state.StagePath(second), p); err != nil {
		f.Peer.Log.Warn("could not repair the output", "err", err)
	}
	return output.Intact(ctx)
}

// secondCopies returns the places for the second copy, in the order in which they are tried. The second is for an output whose disk has no room.
func (f *Fetch) secondCopies() []string {
	out, _ := state.Locate(f.Peer.Out)
	name := fmt.Sprintf("mete-serving-%d-%.8x", os.Geteuid(), sha256.Sum256([]byte(out)))
	return []string{state.ServingPath(f.Peer.Out), filepath.Join(os.TempDir(), name)}
}

// moveSecondCopy follows a failure that may be the disk's, and reports whether there is another place to try.
func (f *Fetch) moveSecondCopy(why error) bool {
	places := f.secondCopies()
	if f.second+1 == len(places) {
		return false
	}
	f.dropSecondCopy()
	f.second++
	f.Peer.Log.Warn("there is no room for the records of the job that only serves; keeping them elsewhere", "at", filepath.Dir(places[f.second]), "err", why)
	return true
}

// lacksShape reports whether a copy lacks something of a sealed tree that no digest covers.
// Of modes only the rights to read and to run count, since a umask decides who may write to a file with no known mode.
func lacksShape(copied, sealed dataset.List) bool {
	return sealed.ContainsFunc(func(f dataset.File) bool {
		had, _ := dataset.Find(copied, f.Name)
		mode := fs.FileMode(0o444)
		if f.Mode.IsDir() {
			mode = 0o555
		}
		otherMode := f.Link.String() == "" && f.Mode.Perm() != 0 && (f.Mode^cmp.Or(had.Mode.Perm(), mode))&0o555 != 0
		return !f.Seal && (!dataset.HasName(copied, f.Name) || had.Link != f.Link || otherMode)
	})
}

// dataChunks leaves out those of a seal's table.
func dataChunks(j *job.Job) int64 {
	if first, end := j.Pages(); first < end {
		return j.Layout.BilledBefore(j.Files.Len() - 1)
	}
	return j.Layout.BilledBefore(j.Files.Len())
}

// served is what a job gained with the second copy, that the output cannot give back. The next run of that job may
// find the fleet gone. Without the seal's table it would then wait, and without the farewells it would never leave.
type served struct {
	Job   dataset.Hash
	Reads int64
	Table []page
	Notes [][]byte // records of the core
}

type page struct {
	Piece store.Piece
	Data  []byte
}

var servedNote = state.Gob[served](state.Served)

// dropSecondCopy removes the second copy, if there is one, and keeps a note of what it gained.
func (f *Fetch) dropSecondCopy() {
	for n, second := range f.secondCopies() {
		if n > 0 && !state.Owned(second) { // anybody may write to that folder
			continue
		} else if err := f.noteServed(second); err != nil {
			f.Peer.Log.Warn("could not keep what was learnt under the late seal; the next run will ask for it again", "err", err)
		}
		if n > 0 {
			_ = disk.RemoveAll(disk.OS, state.Dir(second)) // a failure costs only room
		}
	}
	state.RemoveServing(f.Peer.Out)
}

func (f *Fetch) noteServed(second string) error {
	past, err := depot.ReadPast(second)
	if disk.Missing(err) {
		return nil
	} else if err != nil {
		return err
	}
	j := past.Job
	st, found, err := depot.OpenStore(second, j, f.Peer.Policy)
	if err != nil {
		return err
	}
	defer st.Close()
	_, records := depot.Left(j, found.Records)
	s := served{Job: j.ID, Reads: found.Reads, Notes: verify.Notes(records)}
	for _, p := range found.Pieces {
		if firstPage, _ := j.Pages(); p.Index >= firstPage {
			if data := make([]byte, j.Layout.Piece(p.Index).Size); st.ReadPiece(p.Index, data) == nil && j.Root(p.Index, data) == p.Root {
				s.Table = append(s.Table, page{p, data})
			}
		}
	}
	return servedNote.Write(f.Peer.Out, s)
}

// takeUpServed gives a job what an earlier run gained for it with a second copy. It may be repeated.
func (f *Fetch) takeUpServed(peer node.Config) error {
	s, err := servedNote.ReadIfAny(f.Peer.Out)
	if err != nil || s.Job != peer.Job.ID {
		return err
	}
	st, found, err := depot.OpenStore(peer.Out, peer.Job, peer.Policy)
	if err != nil {
		return err
	}
	kept := depot.New(st, found, &protocol.Config{Job: peer.Job})
	defer kept.Close()
	for _, p := range s.Table {
		if !st.Holds(p.Piece) {
			if err := st.WritePiece(p.Piece, p.Data); err != nil {
				return err
			}
		}
	}
	for _, note := range s.Notes {
		kept.Remember(step.Record{Data: note})
	}
	st.SetReads(max(found.Reads, s.Reads))
	_, err = st.Sync()
	return err
}

// forgetServed follows done, after which the output's own record has all that is of use.
func (f *Fetch) forgetServed() { _ = servedNote.Remove(f.Peer.Out) }
