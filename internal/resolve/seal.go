package resolve

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source"
	"mete/internal/store"
)

// A sealReader pays for the parts of a seal that a peer needs before its job
// begins, and keeps them beside the output so as not to pay again.
type sealReader struct {
	source    source.Source
	chunkSize int
	out       string
	terms     Terms
	tab       tab
	listed    []dataset.File // the data beside the seal
	// reserve, if not nil, is for checks that nothing waits for. They leave half of the room that the first finds, for repairs and restarts.
	reserve *int64
	log     *slog.Logger
}

// unusableSuffix names the note of which version of a part was last read in vain.
const unusableSuffix = "-unusable"

// formerSuffix marks a part of an earlier seal. It is wanted again if the seals since were those of wrong commands, and so stays until done.
const formerSuffix = "-former"

// formers returns the names of those that are kept of one part, or with "" of any.
func formers(out, part string) []string {
	names, _ := store.OS.ReadDir(store.StateDir(out)) // if this fails, the part is paid for again
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part+formerSuffix) })
}

// DropFormers removes what is kept of earlier seals. It follows done.
func (r Resolved) DropFormers() {
	if r.Home == "" {
		return
	}
	for _, name := range formers(r.Home, "") {
		_ = store.RemoveState(r.Home, name) // or else after the next done
	}
}

// unfitName is the note of which trailer a look last found unfit, and for which data.
const unfitName = "unfit"

func unfitNote(data, trailer dataset.Hash) []byte { return slices.Concat(data[:], trailer[:]) }

// foundUnfit reports whether a look has found the kept trailer unfit for this data, or found none that it could keep.
func (s sealReader) foundUnfit(kept []byte) bool {
	var trailer dataset.Hash
	if kept != nil {
		trailer = sha256.Sum256(kept)
	}
	note, _ := store.ReadState(s.out, unfitName)
	return bytes.Equal(note, unfitNote(s.tab.data, trailer))
}

type readAt = func(off int64, buf []byte) error

// trailer returns the bytes for seal.Parse.
func (s sealReader) trailer(ctx context.Context, f dataset.File) ([]byte, error) {
	return s.once(ctx, "trailer", f, source.VersionIsMtime(f),
		func(read readAt, kept []byte) ([]byte, error) {
			return seal.RereadTrailer(kept, f.Size, s.chunkSize, read)
		},
		func(b []byte) bool { _, err := seal.Parse(b); return err == nil })
}

// marker returns the bytes of the nth file that was written after the seal. Only a second read can vouch for them.
func (s sealReader) marker(ctx context.Context, n int, f dataset.File) ([]byte, error) {
	name := "marker"
	if n > 0 {
		name = fmt.Sprintf("marker-%d", n+1)
	}
	return s.once(ctx, name, f, source.VersionIsMtime(f), func(read readAt, _ []byte) ([]byte, error) {
		return ReadAlike(f, read)
	}, func([]byte) bool { return true })
}

func (s sealReader) table(ctx context.Context, fit *seal.Fit) (SealTable, error) {
	b, err := s.once(ctx, "table", fit.Table, false, func(read readAt, _ []byte) ([]byte, error) {
		b := make([]byte, fit.Table.Size)
		return b, read(0, b)
	}, func(b []byte) bool { return fit.Vouches(b, s.chunkSize) })
	if err == nil && !fit.Vouches(b, s.chunkSize) {
		err = errors.New("the seal's table is damaged; have the publisher run 'mete seal' again")
	}
	return b, err
}

// once returns what fetch reads of this version of the seal, unless an earlier call has.
// What is not sound is read a second time, in case a bit flipped on the way, and is never kept.
// afresh is for a version that other bytes may have too. It has them read again; at the ceiling, a night that is under way goes by those that it has.
func (s sealReader) once(ctx context.Context, name string, f dataset.File, afresh bool, fetch func(read readAt, kept []byte) ([]byte, error), sound func([]byte) bool) ([]byte, error) {
	labelled := func(b []byte) []byte { // so that neither another seal's bytes nor rotten ones are taken
		label := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %d %s", seal.Format, f.Object, f.Version, f.Size, b))
		return append(label[:], b...)
	}
	fits := func(b []byte) bool {
		return len(b) >= sha256.Size && bytes.Equal(b, labelled(b[sha256.Size:])) && sound(b[sha256.Size:])
	}
	var kept []byte
	last, _ := store.ReadState(s.out, name)
	keep := func(b []byte) { // if this fails, the next run pays again
		if last != nil && kept == nil {
			_ = store.WriteState(s.out, fmt.Sprintf("%s%s-%.8x", name, formerSuffix, last), last)
		}
		_ = store.WriteState(s.out, name, labelled(b))
	}
	if fits(last) {
		if kept = last[sha256.Size:]; !afresh {
			return kept, nil
		}
	} else if !afresh {
		for _, file := range formers(s.out, name) {
			if former, _ := store.ReadState(s.out, file); fits(former) {
				keep(former[sha256.Size:])
				return former[sha256.Size:], nil
			}
		}
	}
	unusable, _ := store.ReadState(s.out, name+unusableSuffix)
	paid := payment{sealReader: s, part: name, afresh: afresh, again: kept != nil || bytes.Equal(unusable, labelled(nil))}
	paid.inVain = paid.again && name == "trailer" && (s.reserve != nil || s.foundUnfit(kept))
	reader := source.Reader{Source: s.source, ChunkSize: s.chunkSize, Refund: paid.refund,
		Charge: func(_ context.Context, chunks int) error { return paid.charge(chunks) }}
	read := func(off int64, buf []byte) error { return reader.Read(ctx, f, off, buf, nil) }
	b, err := fetch(read, kept)
	if err == nil && !sound(b) {
		b, err = fetch(read, kept)
	}
	good := err == nil && sound(b)
	switch {
	case errors.Is(err, source.ErrCeiling) && paid.waits && s.reserve == nil: // the look finds it unfit, as the last did
		s.log.Warn("only a seal with a new ETag will be noticed", "why", err)
		return kept, nil
	case errors.Is(err, source.ErrCeiling) && (kept != nil && !paid.check && !paid.waits || paid.again && s.terms.TrustMtime || paid.check && !afresh && name == "trailer"):
		return kept, nil
	case good:
		if paid.check && !bytes.Equal(b, kept) { // so a new night has begun
			_ = s.tab.charge(paid.chunks)
		}
		keep(b)
	case err == nil && !paid.again:
		_ = store.WriteState(s.out, name+unusableSuffix, labelled(nil))
	}
	return b, err
}

// lastTrailer returns the trailer that was last kept, of whatever seal, and where it lies. It is nil if there is none.
func (s sealReader) lastTrailer() (t *seal.Trailer, path string) {
	if b, _ := store.ReadState(s.out, "trailer"); len(b) > sha256.Size {
		t, _ = seal.Parse(b[sha256.Size:])
	}
	return t, filepath.Join(store.StateDir(s.out), "trailer")
}

// A SealTable is the hash of every piece, end to end. It is nil except under the direct
// rule, where no fleet passes the table round and so the core never sees it.
type SealTable []byte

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
