package source

import (
	"context"
	"errors"
	"fmt"

	"mete/internal/dataset"
	"mete/internal/doubt"
	"mete/internal/source/backend"
)

// A cache may answer a HEAD with a version that the vault no longer has. Only a request that bypasses the cache shows that,
// and the cache may fetch the whole file for it. So it is made once for each listing, and only for files that no hash judges.

// MayBeCached reports whether a cache can lie before a source. One need not show itself, so this does not go by any answer.
func MayBeCached(src Source) bool { return src.Traits().Cached != nil }

// Cached returns the files whose versions rest on an answer that a cache may have given.
// It passes over those for which unjudged is false. It asks nothing.
func Cached(src Source, files dataset.List, unjudged func(name string) bool) (cached []dataset.File) {
	if mayBe := src.Traits().Cached; mayBe != nil {
		for f := range files.Values() {
			if f.Mode.IsRegular() && unjudged(f.Name) && mayBe(f) {
				cached = append(cached, f)
			}
		}
	}
	return cached
}

// CheckCaches asks past any cache about the files that Cached returned. It returns ErrUnsteady itself if one has changed since it was listed,
// and refuses one that a cache serves in another version, as doubt.Mirror. otherwise names the way to have a hash for it.
func CheckCaches(ctx context.Context, src Source, files []dataset.File, otherwise string) error {
	past := src.With(StatOptions{PastCaches: true})
	if src.Traits().Tree { // a single file cannot be mixed with another
		ctx = backend.Fresh(ctx)
	}
	return backend.AskEach(backend.WithLimiter(ctx), len(files), func(int) bool { return true }, func(ctx context.Context, n int) error {
		f := files[n]
		now, refusal := past.Stat(ctx, f.Name)
		if errors.Is(refusal, ErrUnsteady) {
			return errors.New(refusal.Error()) // so that the request is repeated, until the backend gives up on it
		} else if refusal == nil && now.Same(f) || refusal != nil && !Fatal(refusal) {
			return refusal
		}
		switch plain, err := Insist(ctx, func() (dataset.File, error) { return src.Stat(ctx, f.Name) }); {
		case Absent(err), err == nil && !plain.Same(f):
			return ErrUnsteady
		case err != nil:
			return err
		case refusal != nil:
			return fmt.Errorf("%w; %s; or %s", refusal, TrustCacheAdvice, otherwise)
		}
		return doubt.Mirror.Refuse(fmt.Errorf("%w: a cache serves another version of %s than the vault has; run again once the cache has caught up, or %s", ErrChanged, f.Object, otherwise))
	})
}
