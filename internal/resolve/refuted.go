package resolve

import (
	"context"
	"fmt"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
	"mete/internal/state"
)

// A file with a checksum is not asked about past a cache, which would fetch all of it. So a job may have the size and ETag of the file's last version.
// Its checksum then fails, at every node. From then on, a look that finds that listing asks again, with a query that all the nodes share.
// The cache keeps its answers to that query too, and they may be from before an upload. So a query that has not helped is not used again.

var refutedNote = state.Bytes("note-refuted")

// A refuted is the text of that note.
type refuted struct {
	listing string // its cacheKey
	spent   int    // the number of queries that have not helped
	due     bool   // looks are to get past the cache
}

const refutedFormat = "%s %d %t"

// refutedAt returns what an output has noted about the listing with this cacheKey.
func refutedAt(out, listing string) (r refuted) {
	text, _ := refutedNote.ReadIfAny(out)
	if _, err := fmt.Sscanf(string(text), refutedFormat, &r.listing, &r.spent, &r.due); err != nil || r.listing != listing {
		return refuted{listing: listing}
	}
	return r
}

func (r refuted) write(out string) error {
	return refutedNote.Write(out, fmt.Appendf(nil, refutedFormat, r.listing, r.spent, r.due))
}

// query is the same at all the nodes that have failed equally often.
func (r refuted) query() string { return fmt.Sprintf("%s-%d", r.listing, r.spent) }

// Refutable reports whether a cache may have given the listing's versions, and only a failed checksum would show that.
func (l Listing) Refutable() bool { return l.cacheKey != "" }

// Bypassed reports whether the listing is from past a cache that has other versions.
func (l Listing) Bypassed() bool { return l.bypass != "" }

// NoteRefuted has the looks for an output get past the cache, after the job of a Refutable listing has failed its checksums.
func (l Listing) NoteRefuted(out string) error {
	note := refutedAt(out, l.cacheKey)
	if note.due = true; l.bypass == note.query() {
		note.spent++
	}
	return note.write(out)
}

type cacheDoubtKey struct{}

// DoubtingCache returns a context under which a look gets past the cache although no job has failed.
func DoubtingCache(ctx context.Context) context.Context {
	return context.WithValue(ctx, cacheDoubtKey{}, true)
}

// pastRefuted returns what find gives past the cache, if this listing is in doubt and that differs. Otherwise it returns this one.
func (l Listing) pastRefuted(ctx context.Context, src source.Source, t Terms, out string, find func(context.Context) (Listing, error)) Listing {
	if len(l.checksums) == 0 || l.Seal != nil && t.usesSeal() || !anyCached(src, l.Files) {
		return l
	}
	l.cacheKey = fmt.Sprintf("%.8x", backend.SumOf(l.Data, l.listText, l.checksums[""].Sum()))
	note := refutedAt(out, l.cacheKey)
	if !note.due && ctx.Value(cacheDoubtKey{}) == nil {
		return l
	}
	past, err := find(source.WithBypass(ctx, note.query()))
	if err != nil {
		return l
	} else if past.Data == l.Data { // the cache is not to blame, as far as this query shows
		if note.due {
			_ = refuted{listing: l.cacheKey, spent: note.spent + 1}.write(out) // or else the next look asks twice too
		}
		return l
	} else if !note.due {
		note.due = true
		_ = note.write(out) // or else a restart begins with the cache's listing again
	}
	past.cacheKey, past.bypass, past.Pages = l.cacheKey, note.query(), l.Pages // polls still get the cache's answers
	return past
}

func anyCached(src source.Source, files dataset.List) bool {
	if cached := src.Traits().Cached; cached != nil {
		for f := range files.Values() {
			if cached(f) {
				return true
			}
		}
	}
	return false
}

// A bypassVault reads a job's files where its look found them.
type bypassVault struct {
	source.Source
	key string
}

func (v bypassVault) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	return v.Source.Open(source.WithBypass(ctx, v.key), f, off, n)
}
