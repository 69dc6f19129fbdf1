// Package draft builds the pieces of a sealed job from the hints in its seal: runs of bytes that the last copy has, and pieces of zeros.
//
// A piece that the hints cover wholly is built by every peer for itself. Any other is read by one peer, which buys only the gaps, and
// sends the piece on as a delta. Either way the seal's hash judges the piece, so a wrong hint costs only the read that it would have spared.
package draft

import (
	"io"
	"maps"
	"slices"
	"sync"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/job"
	"mete/internal/runs"
)

// An OldFile is a file of the last copy, open for reading.
type OldFile interface {
	io.ReaderAt
	io.Closer
}

// Hints are what a Drafter works from.
type Hints struct {
	// Runs lead back to the last copy, and Open opens the files that they name. Both may be nil.
	Runs runs.Map
	Open func(runs.File) (OldFile, error)
	// Zeros has the job's pieces that are said to hold nothing else. It may be nil.
	Zeros bitset.Set
}

// A Drafter is a depot.Earlier and a depot.Drafter. Its methods may be called concurrently.
type Drafter struct {
	job     *job.Job
	hints   Hints
	runs    map[int][]runs.Run // by the job's file
	sources map[int]runs.File  // by file: where most of its runs come from
	earlier depot.Earlier      // which is asked first; it may be nil
	roots   sync.Map           // by piece: the seal's root, if there are hints for it
}

// New returns nil if the hints say nothing about the job's files.
func New(j *job.Job, h Hints, earlier depot.Earlier) *Drafter {
	d := &Drafter{job: j, hints: h, earlier: earlier, runs: map[int][]runs.Run{}, sources: map[int]runs.File{}}
	for file := 0; file < j.Files.Len() && len(h.Runs) > 0; file++ {
		f := j.Files.Ref(file)
		if some := h.Runs[runs.File{Name: f.Name, Size: f.Size}]; len(some) > 0 && !f.Seal {
			d.runs[file], d.sources[file] = some, mainSource(some)
		}
	}
	if len(d.runs) == 0 && h.Zeros == nil {
		return nil
	}
	return d
}

func mainSource(some []runs.Run) (main runs.File) {
	bytes := map[runs.File]int64{}
	for _, r := range some {
		if bytes[*r.Source] += r.Size; bytes[*r.Source] > bytes[main] {
			main = *r.Source
		}
	}
	return main
}

func (d *Drafter) isZeros(piece int) bool { return d.hints.Zeros != nil && d.hints.Zeros.Has(piece) }

// runsIn returns the runs that fill whole chunks of an extent.
func (d *Drafter) runsIn(e dataset.Extent) []runs.Run {
	all := d.runs[e.File]
	if all == nil {
		return nil
	}
	return d.wholeChunks(e, slices.Collect(runs.Within(all, e.Offset, e.Offset+int64(e.Size))))
}

func (d *Drafter) wholeChunks(e dataset.Extent, some []runs.Run) []runs.Run {
	return runs.WholeChunks(some, d.job.Files.Size(e.File), int64(d.job.ChunkSize))
}

// hinted returns how many bytes of a piece the hints give.
func (d *Drafter) hinted(piece int) (size int) {
	if d.isZeros(piece) {
		return d.job.Layout.Piece(piece).Size
	}
	for e := range d.job.Layout.Extents(piece) {
		for _, r := range d.runsIn(e) {
			size += int(r.Size)
		}
	}
	return size
}

// Has takes note of a piece's roots, and reports whether the piece can be built without the vault.
func (d *Drafter) Has(piece int, roots []dataset.Hash) bool {
	hinted := d.hinted(piece)
	if hinted > 0 {
		d.roots.Store(piece, job.JoinRoots(roots))
	}
	return d.earlier != nil && d.earlier.Has(piece, roots) || hinted == d.job.Layout.Piece(piece).Size
}

// Read builds a piece that Has has promised. Otherwise it finds only what the older copies have of it by its roots.
func (d *Drafter) Read(piece int, buf []byte) (found []dataset.Extent, err error) {
	if d.earlier != nil && !d.isZeros(piece) {
		if found, err = d.earlier.Read(piece, buf); len(found) > 0 || err != nil {
			return found, err
		}
	}
	if root, known := d.roots.Load(piece); known && d.hinted(piece) == len(buf) {
		if d.Draft(piece, buf, nil); d.job.Root(piece, buf) == root {
			return slices.Collect(d.job.Layout.Extents(piece)), nil
		}
	}
	return nil, nil
}

// Refuses reports whether the seal is known to have another root for a piece.
func (d *Drafter) Refuses(piece int, root dataset.Hash) bool {
	sealed, known := d.roots.Load(piece)
	return known && sealed != root || d.earlier != nil && d.earlier.Refuses(piece, root)
}

// MayDraft reports whether there are hints for a piece, and its reader will know if they are wrong.
func (d *Drafter) MayDraft(piece int) bool {
	_, known := d.roots.Load(piece)
	return known
}

// Draft puts what the hints give of a piece in buf, and returns those parts, which are whole chunks. What cannot be read is left out.
// last is as in depot.Drafter, and may be nil.
func (d *Drafter) Draft(piece int, buf []byte, last func() []byte) (filled []dataset.Extent) {
	layout := d.job.Layout
	if d.isZeros(piece) {
		clear(buf)
		return slices.Collect(layout.Extents(piece))
	}
	old := opener{open: d.hints.Open}
	defer old.close()
	for e := range layout.Extents(piece) {
		read := d.runsIn(e)
		moved := func(r runs.Run) bool { return r.From != r.To || r.Source.Name != d.job.Files.At(e.File).Name }
		if len(read) == 0 || last == nil || slices.ContainsFunc(read, moved) || copy(buf, last()) == 0 {
			read = d.wholeChunks(e, old.read(read, e.Offset, e.Of(buf)))
		}
		for from, to := range runs.Stretches(read) {
			filled = slices.AppendSeq(filled, layout.ExtentsIn(piece, e.At+int(from-e.Offset), e.At+int(to-e.Offset)))
		}
	}
	return filled
}

// Edited returns the files that have runs, in order. Like Source and Places, it may be called on a nil Drafter.
func (d *Drafter) Edited() []int {
	if d == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(d.runs))
}

// Source returns the old file from which most of a file's runs come, if it has any.
func (d *Drafter) Source(file int) (source runs.File, ok bool) {
	if d != nil {
		source, ok = d.sources[file]
	}
	return source, ok
}

// Places returns where in that file a piece would begin, by each of its runs and by those on either side of it.
func (d *Drafter) Places(file int, offset int64, size int) (places []int64) {
	source, ok := d.Source(file)
	if !ok {
		return nil
	}
	all := d.runs[file]
	first, _ := slices.BinarySearchFunc(all, offset, func(r runs.Run, at int64) int { return int(min(max(r.To-at, -1), 1)) })
	for _, r := range all[max(first-1, 0):] {
		if place := offset + r.From - r.To; *r.Source == source && !slices.Contains(places, place) {
			places = append(places, place)
		}
		if r.To >= offset+int64(size) || len(places) == maxPlaces {
			break
		}
	}
	return places
}

const maxPlaces = 64

// An opener keeps one old file open at a time.
type opener struct {
	open func(runs.File) (OldFile, error)
	name *runs.File
	file OldFile // nil if it could not be opened
}

// read copies runs into buf, which holds a new file from an offset on. It returns those that it could.
func (o *opener) read(some []runs.Run, offset int64, buf []byte) (read []runs.Run) {
	for len(some) > 0 {
		// Runs that have kept their distance are read at once, gaps and all, since a disk takes longer for a request than for a few more chunks.
		first, n := some[0], 1
		for n < len(some) && *some[n].Source == *first.Source && some[n].From-some[n].To == first.From-first.To {
			n++
		}
		into := buf[first.To-offset : some[n-1].To+some[n-1].Size-offset]
		if f := o.use(first.Source); f != nil {
			if got, _ := f.ReadAt(into, first.From); got == len(into) {
				read = append(read, some[:n]...)
			}
		}
		some = some[n:]
	}
	return read
}

func (o *opener) use(name *runs.File) OldFile {
	if o.name == nil || *o.name != *name {
		o.close()
		if f, err := o.open(*name); err == nil {
			o.file = f
		}
		o.name = name
	}
	return o.file
}

func (o *opener) close() {
	if o.file != nil {
		o.file.Close()
		o.file = nil
	}
}
