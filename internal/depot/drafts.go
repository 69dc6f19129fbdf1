package depot

import (
	"slices"

	"mete/internal/dataset"
	"mete/internal/store"
)

// A Drafter guesses at chunks of a sealed piece, so that its reader need buy only the others. An Earlier may be one too.
type Drafter interface {
	// MayDraft reports whether Draft is to be called for a piece. It does not wait for the disk.
	MayDraft(piece int) bool
	// Draft may write anywhere in buf, which has the piece's size. It returns the parts that it has guessed, in whole chunks.
	Draft(piece int, buf []byte) []dataset.Extent
}

func (d *Depot) mayDraft(piece int) bool {
	drafter, ok := d.earlier.(Drafter)
	return ok && drafter.MayDraft(piece)
}

// draft comes first for a Reading that has its buffer. It adds the guessed chunks to those that are not to be bought, unless better ones are known.
func (d *Depot) draft(r *Reading) {
	if !r.prepared || !d.mayDraft(r.Piece) {
		return
	}
	for _, e := range d.earlier.(Drafter).Draft(r.Piece, r.Data) {
		if r.salvaged == nil {
			r.salvaged = map[int][]byte{}
		}
		for at, end := e.At, e.At+e.Size; at < end; {
			from := at
			for ; at < end && r.salvaged[at] == nil; at += d.job.ChunkSize {
				r.salvaged[at] = r.Data[at:min(at+d.job.ChunkSize, end)]
			}
			if at > from {
				r.drafted = slices.AppendSeq(r.drafted, d.job.Layout.ExtentsIn(r.Piece, from, min(at, end)))
			}
			at += d.job.ChunkSize
		}
	}
}

// drafted returns the chunks of a piece's Reading that were guessed, as one of Guesses' ranks, or none.
func (d *Depot) drafted(piece int) [][]dataset.Extent {
	d.mu.Lock()
	defer d.mu.Unlock()
	if r := d.active[piece]; r != nil && len(r.drafted) > 0 {
		return [][]dataset.Extent{r.drafted}
	}
	return nil
}

// LastCopy returns the record of the finished copy at out, even if a later job has begun there. It is nil if there is none.
func LastCopy(out string) *Outline { return publishedOutline(out) }

// Table returns the table of the job's seal, as far as it is kept.
func (r *Outline) Table() ([]byte, error) { return store.ReadTable(r.beside) }

// Shareable reports whether there is a finished copy that all members may see.
func (p Previous) Shareable() bool { return p.sizes != nil }
