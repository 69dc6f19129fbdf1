package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"mete/internal/dataset"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/sections"
	"mete/internal/source"
	"mete/internal/state"
	"mete/internal/store"
)

// A sealReader gets the parts of a seal that a peer needs before its job begins. Whatever it reads from the vault is counted, resumed
// after a stop, and kept beside the output; see kept.go. Whatever the trailer has a hash of is taken from another node, if one has it.
type sealReader struct {
	source    source.Source
	chunkSize int
	out       string
	terms     Terms
	pending   pendingReads
	listed    dataset.List // the data beside the seal
}

// What is read before a job begins, by the names under which it is kept.
const (
	trailerPart = "trailer"
	listingPart = "listing"
	historyPart = "changes"
	tablePart   = "table"
	markerPart  = "marker"
)

// unusableSuffix names the note of which version of a part was last read in vain.
const unusableSuffix = "-unusable"

type readAt = func(off int64, buf []byte) error

// mayHideChange reports whether other bytes can have a file's version: its ETag is an mtime and a size,
// or its store may keep the ETag of an object that is overwritten, and two writes may share a second.
func mayHideChange(f dataset.File) bool { return source.VersionIsMtime(f) || f.Written != 0 }

// trailer returns the bytes for seal.Parse.
func (s sealReader) trailer(ctx context.Context, f dataset.File) ([]byte, error) {
	return s.once(ctx, trailerPart, f, mayHideChange(f),
		func(read readAt, kept []byte) ([]byte, error) {
			return seal.RereadTrailer(kept, f.Size, s.chunkSize, read)
		},
		func(b []byte) bool { _, err := seal.Parse(b); return err == nil })
}

// listing returns the bytes for seal.Trailer.Release. They are nil if the seal is damaged.
func (s sealReader) listing(ctx context.Context, f dataset.File, t *seal.Trailer) (b []byte, err error) {
	section, weighed := s.section(t.ListingRange(), t.IsListing), false
	if b = s.kept(listingPart, section.ID, t.IsListing); b == nil {
		b, weighed, err = s.nextListing(ctx, f, t, section)
	}
	if b == nil && err == nil {
		b, err = s.fetch(ctx, listingPart, f, section, s.exchange(f), nil)
	}
	if err != nil || !weighed && !t.Bears(b, f.Size) { // last, as that takes a pass for which other nodes need not wait
		return nil, err
	}
	return b, nil
}

// marker returns the bytes of the nth file that was written after the seal. Only a second read can vouch for them.
func (s sealReader) marker(ctx context.Context, n int, f dataset.File) ([]byte, error) {
	name := markerPart
	if n > 0 {
		name = fmt.Sprintf("%s-%d", markerPart, n+1)
	}
	return s.once(ctx, name, f, mayHideChange(f), func(read readAt, _ []byte) ([]byte, error) {
		return ReadAlike(f, read)
	}, func([]byte) bool { return true })
}

// table returns the whole table, for the direct rule.
func (s sealReader) table(ctx context.Context, fit *seal.Fit, id dataset.Hash) (b SealTable, err error) {
	sound := func(b []byte) bool { return fit.Vouches(b, s.chunkSize) }
	if b = s.kept(tablePart, id, sound); b == nil {
		b, err = s.fetch(ctx, tablePart, fit.Table, s.section(seal.Range{ID: id, Size: fit.Table.Size}, sound), nil, nil)
	}
	if err == nil && !sound(b) {
		err = errors.New("the seal's table is damaged; have the publisher run 'mete seal' again")
	}
	return b, err
}

func (s sealReader) section(at seal.Range, sound func([]byte) bool) sections.Section {
	return sections.Section{ID: at.ID, Offset: at.Offset, Size: at.Size, ChunkSize: s.chunkSize, Sound: func(b *sections.Body) bool { return sound(b.Bytes()) }}
}

// exchange returns the means to ask other nodes for a section of this seal. It is nil if the whole seal is on this machine already,
// and under the direct rule, where a node takes nothing from its peers.
func (s sealReader) exchange(f dataset.File) *sections.Exchange {
	if rule, _, _ := job.Choose(s.terms.Declaration, dataset.List{}, true, s.terms.Rule); rule == job.Direct || f.Object == "" {
		return nil
	}
	return s.terms.Sections
}

// fetch returns a section that is not kept: from another node if there is an exchange, and otherwise from the vault, where an earlier run left off.
// It keeps the section. The bytes are nil if the seal is damaged. instead is as in sections.Exchange.Get.
func (s sealReader) fetch(ctx context.Context, part string, f dataset.File, section sections.Section, x *sections.Exchange, instead func() error) ([]byte, error) {
	if section.Offset+section.Size > f.Size {
		return nil, nil
	}
	body, err := x.Get(ctx, s.shelf(), section, s.read(&payment{sealReader: s, part: part}, f), instead)
	if errors.Is(err, sections.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return body.Bytes(), nil
}

// read returns the one way in which a part is read from the vault, which counts each chunk first.
func (s sealReader) read(paid *payment, f dataset.File) sections.Read {
	reader := &source.Reader{Source: s.source, ChunkSize: s.chunkSize, Refund: paid.refund,
		Charge: func(_ context.Context, chunks int) error { return paid.charge(chunks) }}
	if m := s.terms.Meter; m != nil && paid.billed() {
		reader.Bytes, reader.Throttle = &m.Bytes, m.Download
	}
	return func(ctx context.Context, off int64, buf []byte, progress func(int)) error {
		return reader.Read(ctx, f, off, buf, progress)
	}
}

// longPart is the number of chunks from which a trailer is worth resuming.
const longPart = 16

// once is for the parts that no hash names, and that so only the vault can give. It returns what fetch reads of this version of the file,
// or what an earlier call kept. Bytes that are not sound are never kept. They are read a second time, in case a bit flipped on the way, unless
// they were known to be damaged. Set afresh if other bytes could have the same version: the part is then read again, except that an
// unfinished job at its ceiling on reads uses the kept bytes.
func (s sealReader) once(ctx context.Context, name string, f dataset.File, afresh bool, fetch func(read readAt, kept []byte) ([]byte, error), sound func([]byte) bool) ([]byte, error) {
	labelled := func(b []byte) []byte { return append(label(f, b), b...) }
	untimed := f // as earlier releases labelled it
	untimed.Written = 0
	fits := func(b []byte) bool {
		has := func(f dataset.File) bool { return bytes.Equal(b[:sha256.Size], label(f, b[sha256.Size:])) }
		return len(b) >= sha256.Size && (has(f) || f != untimed && has(untimed)) && sound(b[sha256.Size:])
	}
	var kept []byte
	if last, _ := state.Bytes(state.Name(name)).Read(s.out); fits(last) {
		if kept = last[sha256.Size:]; !afresh {
			s.keepVersion(name, f)
			return kept, nil
		}
	} else if earlier, _ := state.Bytes(versionName(name, f)).Read(s.out); !afresh && fits(earlier) {
		s.keepLast(name, f, earlier)
		return earlier[sha256.Size:], nil
	}
	unusable, _ := state.Bytes(state.Name(name + unusableSuffix)).Read(s.out)
	again := kept != nil || bytes.Equal(unusable, labelled(nil))
	paid := &payment{sealReader: s, part: name, check: again}
	vault := s.read(paid, f)
	read := func(off int64, buf []byte) error {
		if afresh || len(buf) < longPart*s.chunkSize {
			return vault(ctx, off, buf, nil)
		}
		id := dataset.Hash(label(f, fmt.Append(nil, name, off, len(buf))))
		body, err := s.shelf().Buy(ctx, sections.Section{ID: id, Offset: off, Size: int64(len(buf)), ChunkSize: s.chunkSize}, vault)
		if err == nil {
			copy(buf, body.Bytes())
			body.Close()
		}
		return err
	}
	b, err := fetch(read, kept)
	good := err == nil && sound(b)
	if err == nil && !good && (!paid.check || kept != nil) {
		b, err = fetch(read, kept)
		good = err == nil && sound(b)
	}
	switch {
	case errors.Is(err, source.ErrCeiling) && again && (kept != nil || name == trailerPart && s.terms.TrustMtime):
		return kept, nil
	case good:
		if paid.free > 0 && !bytes.Equal(b, kept) { // so it was the first read of a new version
			_ = s.pending.charge(paid.free)
		}
		s.keepLast(name, f, labelled(b))
	case err == nil && !again:
		_ = state.Bytes(state.Name(name+unusableSuffix)).Write(s.out, labelled(nil))
	}
	return b, err
}

// lastTrailer returns the trailer that was last kept, of whatever seal, and where it lies. It is nil if there is none.
func (s sealReader) lastTrailer() (t *seal.Trailer, path string) {
	if b, _ := state.Bytes(state.Name(trailerPart)).Read(s.out); len(b) > sha256.Size {
		t, _ = seal.Parse(b[sha256.Size:])
	}
	return t, filepath.Join(state.Dir(s.out), trailerPart)
}

// A SealTable is the hash of every piece, end to end. It is nil except under the direct
// rule, where no fleet passes the table round and so the core never sees it.
type SealTable []byte

// byPiece turns the table as it was published into one with an entry for each of a job's pieces.
func (t SealTable) byPiece(j *job.Job) SealTable {
	table := make(SealTable, 0, j.Layout.Pieces()*sha256.Size)
	for piece := range j.Layout.Pieces() {
		root := job.JoinRoots(j.SealedRoots(piece, t))
		table = append(table, root[:]...)
	}
	return table
}

// Allows reports whether a piece may have this root.
func (t SealTable) Allows(piece int, root dataset.Hash) bool {
	return t == nil || dataset.Hash(t[piece*sha256.Size:]) == root
}

// Weed drops the pieces on record that the seal contradicts.
func (t SealTable) Weed(st *store.Store, r *store.Recovered) {
	r.Pieces = slices.DeleteFunc(r.Pieces, func(p store.Piece) bool {
		if t.Allows(p.Index, p.Root) {
			return false
		}
		st.Drop(p.Index)
		return true
	})
}
