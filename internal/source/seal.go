package source

import (
	"context"
	"errors"
	"fmt"

	"mete/internal/dataset"
	"mete/internal/seal"
)

// ErrSealDenied is Seal's error for a tree whose seal is refused, where that does not just mean that there is none.
var ErrSealDenied = fmt.Errorf("%w to the seal", ErrDenied)

func (s *vault) Seal(ctx context.Context) (dataset.File, bool, error) {
	head := func(f dataset.File) (dataset.File, error) {
		return s.backend.Stat(ctx, f, s.options)
	}
	f, err := head(dataset.File{Name: seal.TreeName, Seal: true})
	followUp := func(f dataset.File) (dataset.File, error) {
		return Insist(ctx, func() (dataset.File, error) { return head(f) })
	}
	// In a tree a refusal means "none" only if a like name gets one too, and it comes again once the vault has served something else.
	if s.Traits().Tree && Denied(err) {
		if _, err := followUp(dataset.File{Name: ".mete.no.seal"}); Absent(err) {
			return dataset.File{}, false, ErrSealDenied
		} else if err != nil && !Fatal(err) {
			return dataset.File{}, false, err
		}
		if page := s.firstPage.Load(); page != nil {
			if _, err := Insist(ctx, func() (dataset.Hash, error) { return s.Peek(ctx, *page) }); errors.Is(err, ErrInconsistent) {
				return dataset.File{}, false, fmt.Errorf("%w, and %w", ErrSealDenied, err)
			} else if Fatal(err) {
				return dataset.File{}, false, ErrSealDenied
			} else if err != nil {
				return dataset.File{}, false, err
			}
			f, err = followUp(dataset.File{Name: seal.TreeName, Seal: true})
		}
	}
	// Vaults have many ways to say no. S3's is 403, unless the reader may list the
	// bucket; a URL that is signed for the data alone may get 400 or 401.
	if Denied(err) || errors.Is(err, ErrNotFound) {
		return dataset.File{}, false, nil
	}
	f.Checksum = dataset.Checksum{} // it covers the trailer too, which does not travel
	return f, err == nil, err
}
