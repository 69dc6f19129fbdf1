package publish

import (
	"context"
	"encoding/binary"
	"slices"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/repo"
	"mete/internal/runs"
)

// A Change is a file, a link or an empty folder that differs from the current release in more than its time.
type Change struct {
	Kind string `json:"change"` // added, changed or removed
	Path string `json:"path"`
	// Bytes is the file's size: the new one, unless it is removed.
	Bytes int64 `json:"bytes"`
	// Reads is how many of its bytes a fleet that has the current release would read from the vault.
	Reads int64 `json:"reads"`
}

// A Preview is what a publish would do.
type Preview struct {
	Result
	// Against names the current release, or is empty if there is none.
	Against string
	Changes []Change // in order of path
	Reads   int64    // of all Changes
}

// Preview reads the folder as Publish does, and writes nothing.
func (r *Repository) Preview(ctx context.Context, o Options) (Preview, error) {
	ctx = r.warning(ctx)
	t, s, err := r.survey(ctx, o)
	if err == nil {
		err = r.hash(ctx, t, o)
	}
	if err == nil {
		err = t.stoodStill()
	}
	for err == nil {
		var preview Preview
		if preview, err = r.preview(ctx, t, s); err != errOvertaken {
			preview.Current = !o.NoSwitch || preview.Against == o.Name
			return preview, err
		}
		s, err = r.load(ctx)
	}
	return Preview{}, err
}

func (r *Repository) preview(ctx context.Context, t *tree, s *state) (Preview, error) {
	p, err := r.plan(ctx, t, s, false)
	if err != nil {
		return Preview{}, err
	}
	preview, base := Preview{Result: Result{Release: t.release, Uploaded: p.size()}}, base{pieces: map[uint64]bool{}, contents: map[digest.Sum]bool{}}
	if s.Current != nil {
		if err := r.readBase(ctx, s, &base); err != nil {
			return Preview{}, err
		}
		preview.Against = s.Current.Name
		base.isLast = slices.IndexFunc(s.list.Releases, named(s.Current.Name)) == len(s.list.Releases)-1
	}
	preview.Changes = base.changes(t)
	for _, c := range preview.Changes {
		preview.Reads += c.Reads
	}
	return preview, nil
}

// A base is the release that the fleet has.
type base struct {
	files    []dataset.File
	sums     []digest.Sum        // of each, or zero if no catalog has it
	contents map[digest.Sum]bool // of whole files, which nodes find under any name
	pieces   map[uint64]bool     // by pieceID
	isLast   bool                // the tree's runs lead straight to it
}

func (r *Repository) readBase(ctx context.Context, s *state, b *base) error {
	last, err := r.readSeal(ctx, s, *s.Current)
	if err != nil {
		return err
	}
	catalog, err := r.readCatalogs(ctx, s)
	if err != nil {
		return err
	}
	sums := map[string]digest.Sum{"": digest.SumOf(nil)}
	for _, o := range catalog {
		for _, m := range o.members {
			sums[repo.Place{Key: o.key, Offset: m.offset}.String()] = m.sum
		}
	}
	b.files = last.Files()
	for i, f := range b.files {
		b.sums, b.contents[sums[f.Object]] = append(b.sums, sums[f.Object]), true
		for entry := range slices.Chunk(last.Pieces(i), len(dataset.Hash{})) {
			b.pieces[pieceID(entry)] = true
		}
	}
	return nil
}

// pieceID is the part of an entry of a seal's table that does not depend on where the piece lies; see digest.Entry.
func pieceID(entry []byte) uint64 { return binary.BigEndian.Uint64(entry) }

// changes compares a tree with the base. It leaves out a folder that comes or goes with its files.
func (b *base) changes(t *tree) (changes []Change) {
	implied := func(f dataset.File, in []dataset.File) bool { return f.Mode.IsDir() && dataset.HasBelow(in, f.Name) }
	note := func(kind string, f dataset.File, reads int64) {
		if f.Mode.IsDir() {
			f.Name += "/"
		}
		changes = append(changes, Change{kind, f.Name, f.Size, reads})
	}
	for was, is := 0, 0; was < len(b.files) || is < len(t.Files); {
		switch {
		case is == len(t.Files) || was < len(b.files) && b.files[was].Name < t.Files[is].Name:
			if !implied(b.files[was], b.files) {
				note("removed", b.files[was], 0)
			}
			was++
		case was == len(b.files) || t.Files[is].Name < b.files[was].Name:
			if !implied(t.Files[is], t.Files) {
				note("added", t.Files[is], b.reads(t, is))
			}
			is++
		default:
			old, f := b.files[was], t.Files[is]
			if old.Mode != f.Mode || old.Link != f.Link || f.Mode.IsRegular() && b.sums[was] != t.Sums[is] {
				note("changed", f, b.reads(t, is))
			}
			was, is = was+1, is+1
		}
	}
	return changes
}

// reads returns the size of the pieces of a file that the base lacks, less their runs.
func (b *base) reads(t *tree, file int) (reads int64) {
	if b.contents[t.Sums[file]] {
		return 0
	}
	var known []runs.Run
	if b.isLast {
		known = t.Runs(file)
	}
	var from int64
	for entry := range slices.Chunk(t.Pieces(file), len(dataset.Hash{})) {
		to := min(from+int64(t.cut.PieceSize), t.Files[file].Size)
		if !b.pieces[pieceID(entry)] {
			reads += to - from
			for r := range runs.Within(known, from, to) {
				reads -= r.Size
			}
		}
		from = to
	}
	return reads
}
