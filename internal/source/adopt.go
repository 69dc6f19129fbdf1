package source

import "context"

// Adopt has a source go on as if its own List had returned a listing that another node has made, under a context like ctx.
// It returns that listing as List would, or false if the source must list for itself. See backend.Sharer.
func Adopt(ctx context.Context, s Source, l Listing) (Listing, bool) {
	v, ok := s.(*vault)
	if !ok || v.Traits().Sharer == nil || !v.Traits().Sharer.Adopt(l) {
		return Listing{}, false
	}
	v.noteListed(ctx, l)
	return v.withTraits(l), true
}

// HasPage reports whether the vault has a page of folders or keys from a listing that the source has yet to adopt.
func HasPage(ctx context.Context, s Source, p Page) (bool, error) {
	v, ok := s.(*vault)
	if !ok {
		return false, nil
	}
	sum, err := v.backend.Peek(ctx, p)
	return sum == p.Sum, err
}
