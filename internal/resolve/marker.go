package resolve

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source"
)

// ErrNoMarker refuses a tree that lacks the file which its publisher removes first and writes last.
var ErrNoMarker = errors.New("so an upload seems to be under way")

func lacksMarker(name string) error {
	return fmt.Errorf("the tree lacks its marker %q, %w", name, ErrNoMarker)
}

// mayBeUnlisted reports whether a vault may serve a name that it does not list, as nginx lists none that starts with a dot.
func mayBeUnlisted(name string) bool { return strings.Contains("/"+name, "/.") }

// checkMarker refuses a tree without its marker. A marker that is not listed is asked for after the listing, and may have
// come since. So unless a seal vouches for that listing, the vault is listed again, and a difference is source.ErrUnsteady.
func (l *Listing) checkMarker(ctx context.Context, src source.Source, name string) error {
	tree := l.whole()
	_, named := dataset.Find(tree, name) // it may be a link to a folder, which need have no entry
	if _, reached := dataset.Find(tree, dataset.Follow(tree, name)); name == "" || named || reached || l.single() {
		return nil
	} else if !l.Manifest && !mayBeUnlisted(name) {
		return lacksMarker(name)
	}
	if !l.Manifest {
		src = src.With(source.StatOptions{PastCaches: true}) // or a marker from before the upload would vouch for a listing of now
	}
	var fallbacks []string
	err := source.Retry(ctx, source.OnRetry(ctx), func() (err error) {
		if l.Marker, err = statNext(ctx, src, name); err == nil && !l.Manifest {
			fallbacks, err = source.Fallbacks(ctx, src, []dataset.File{l.Marker})
		}
		return err
	})
	switch {
	case errors.Is(err, source.ErrQueryFails):
		return err
	case source.Fatal(err) && !l.Manifest:
		return fmt.Errorf("%w; %s", lacksMarker(name), source.TrustCacheAdvice)
	case source.Fatal(err) || len(fallbacks) > 0:
		return lacksMarker(name)
	case err != nil || l.Manifest || l.Seal != nil:
		return err
	}
	listed, err := list(ctx, src)
	if err == nil && nameData(listed.Files) != l.account { // which names all that was listed
		return source.ErrUnsteady
	}
	return err
}
