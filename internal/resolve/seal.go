package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/disk"
	"mete/internal/job"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/state"
	"mete/internal/store"
)

// A sealReader pays for the parts of a seal that a peer needs before its job
// begins, and keeps them beside the output so as not to pay again.
type sealReader struct {
	source    source.Source
	chunkSize int
	out       string
	terms     Terms
	pending   pendingReads
	listed    []dataset.File // the data beside the seal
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

// formerSuffix marks a part of an earlier seal. It is wanted again if the seals since were those of wrong commands, and so stays until done.
const formerSuffix = "-former"

// formers returns the names of those that are kept of one part, or with "" of any.
func formers(out, part string) []string {
	names, _ := disk.OS.ReadDir(state.Dir(out)) // if this fails, the part is paid for again
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part+formerSuffix) })
}

// dropFormers removes what is kept of earlier seals.
func (r Resolved) dropFormers() {
	for _, name := range formers(r.Home, "") {
		_ = state.Bytes(state.Name(name)).Remove(r.Home) // or else after the next done
	}
}

type readAt = func(off int64, buf []byte) error

// trailer returns the bytes for seal.Parse.
func (s sealReader) trailer(ctx context.Context, f dataset.File) ([]byte, error) {
	return s.once(ctx, trailerPart, f, source.VersionIsMtime(f),
		func(read readAt, kept []byte) ([]byte, error) {
			return seal.RereadTrailer(kept, f.Size, s.chunkSize, read)
		},
		func(b []byte) bool { _, err := seal.Parse(b); return err == nil })
}

// listing returns the bytes for seal.Trailer.Release.
func (s sealReader) listing(ctx context.Context, f dataset.File, t *seal.Trailer) ([]byte, error) {
	return s.once(ctx, listingPart, f, false, func(read readAt, _ []byte) ([]byte, error) {
		if b, err := s.nextListing(ctx, f, t); b != nil || err != nil {
			return b, err
		}
		return t.ReadListing(f.Size, s.chunkSize, read)
	}, t.IsListing)
}

// marker returns the bytes of the nth file that was written after the seal. Only a second read can vouch for them.
func (s sealReader) marker(ctx context.Context, n int, f dataset.File) ([]byte, error) {
	name := markerPart
	if n > 0 {
		name = fmt.Sprintf("%s-%d", markerPart, n+1)
	}
	return s.once(ctx, name, f, source.VersionIsMtime(f), func(read readAt, _ []byte) ([]byte, error) {
		return ReadAlike(f, read)
	}, func([]byte) bool { return true })
}

func (s sealReader) table(ctx context.Context, fit *seal.Fit) (SealTable, error) {
	b, err := s.once(ctx, tablePart, fit.Table, false, func(read readAt, _ []byte) ([]byte, error) {
		b := make([]byte, fit.Table.Size)
		return b, read(0, b)
	}, func(b []byte) bool { return fit.Vouches(b, s.chunkSize) })
	if err == nil && !fit.Vouches(b, s.chunkSize) {
		err = errors.New("the seal's table is damaged; have the publisher run 'mete seal' again")
	}
	return b, err
}

// once returns what fetch reads of this version of the seal, or what an earlier call kept. Bytes that are not
// sound are never kept. They are read a second time, in case a bit flipped on the way, unless they were known to
// be damaged. Set afresh if other bytes could have the same version: the seal is then read again, except that an
// unfinished job at its ceiling on reads uses the kept bytes.
func (s sealReader) once(ctx context.Context, name string, f dataset.File, afresh bool, fetch func(read readAt, kept []byte) ([]byte, error), sound func([]byte) bool) ([]byte, error) {
	labelled := func(b []byte) []byte { // so that neither another seal's bytes nor rotten ones are taken
		label := sha256.Sum256(fmt.Appendf(nil, "2 %q %q %d %s", f.Object, f.Version, f.Size, b))
		return append(label[:], b...)
	}
	fits := func(b []byte) bool {
		return len(b) >= sha256.Size && bytes.Equal(b, labelled(b[sha256.Size:])) && sound(b[sha256.Size:])
	}
	var kept []byte
	last, _ := state.Bytes(state.Name(name)).Read(s.out)
	keep := func(b []byte) { // if this fails, the next run pays again
		if last != nil && kept == nil {
			_ = state.Bytes(state.Name(name)).KeepAs(s.out, state.Name(fmt.Sprintf("%s%s-%.8x", name, formerSuffix, last)))
		}
		_ = state.Bytes(state.Name(name)).Write(s.out, labelled(b))
	}
	if fits(last) {
		if kept = last[sha256.Size:]; !afresh {
			return kept, nil
		}
	} else if !afresh {
		for _, file := range formers(s.out, name) {
			if former, _ := state.Bytes(state.Name(file)).Read(s.out); fits(former) {
				keep(former[sha256.Size:])
				return former[sha256.Size:], nil
			}
		}
	}
	unusable, _ := state.Bytes(state.Name(name + unusableSuffix)).Read(s.out)
	again := kept != nil || bytes.Equal(unusable, labelled(nil))
	paid := payment{sealReader: s, part: name, check: again && name != tablePart && name != listingPart && name != historyPart}
	reader := source.Reader{Source: s.source, ChunkSize: s.chunkSize, Refund: paid.refund,
		Charge: func(_ context.Context, chunks int) error { return paid.charge(chunks) }}
	if m := s.terms.Meter; m != nil && paid.billed() {
		reader.Bytes, reader.Throttle = &m.Bytes, m.Download
	}
	read := func(off int64, buf []byte) error { return reader.Read(ctx, f, off, buf, nil) }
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
		keep(b)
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
