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

// refutedNote names the listing whose job has failed its checksums.
var refutedNote = state.Bytes("note-refuted")

// Refutable reports whether a cache may have given the listing's versions, and only a failed checksum would show that.
func (l Listing) Refutable() bool { return l.cacheKey != "" && !l.bypassed }

// Bypassed reports whether the listing is from past a cache that has other versions.
func (l Listing) Bypassed() bool { return l.bypassed }

// NoteRefuted has the looks for an output get past the cache, after the job of a Refutable listing has failed its checksums.
func (l Listing) NoteRefuted(out string) error { return refutedNote.Write(out, []byte(l.cacheKey)) }

// pastRefuted returns what find gives past the cache, if this listing has been refuted and that differs. Otherwise it returns this one.
func (l Listing) pastRefuted(ctx context.Context, src source.Source, t Terms, out string, find func(context.Context) (Listing, error)) Listing {
	if len(l.checksums) == 0 || l.Seal != nil && t.usesSeal() || !anyCached(src, l.Files) {
		return l
	}
	l.cacheKey = fmt.Sprintf("%.8x", backend.SumOf(l.Data, l.listText, l.checksums[""].Sum()))
	if noted, _ := refutedNote.ReadIfAny(out); string(noted) != l.cacheKey {
		return l
	}
	past, err := find(source.WithBypass(ctx, l.cacheKey))
	if err != nil {
		return l
	} else if past.Data == l.Data { // the cache was not to blame
		_ = refutedNote.Remove(out) // or else the next look asks twice too
		return l
	}
	past.cacheKey, past.bypassed, past.Pages = l.cacheKey, true, l.Pages // polls still get the cache's answers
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
