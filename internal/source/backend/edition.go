package backend

import (
	"context"
	"errors"
	"time"
)

// An Edition is what the vault says about a WholeFile, in the same answer as its bytes. The zero Edition is that of a vault that says nothing.
type Edition struct {
	// Object names the object that answered, since a tag means nothing at another.
	Object string
	// Tag is the ETag or its like. It may be empty if Written is not zero.
	Tag string
	// Size and Written, the time of the last write, are not positive if the answer leaves them out.
	Size    int64
	Written time.Time
	// Proves says that no other bytes can have this edition. A time and a size do not prove that.
	// Nor does the ETag of an S3 store other than AWS's own: a gateway keeps it when the file behind it is overwritten.
	Proves bool
}

// Same reports whether a later answer shows the edition e. Such an answer may leave out the size, and also the time if e Proves.
func (e Edition) Same(later Edition) bool {
	return (e.Tag != "" || !later.Written.IsZero()) && e.Object == later.Object && e.Tag == later.Tag &&
		(later.Size <= 0 || e.Size <= 0 || later.Size == e.Size) && (later.Written.Equal(e.Written) || e.Proves && later.Written.IsZero())
}

// ErrUnchanged ends the read of a WholeFile that still has the edition given to Unless. No chunk has been read.
var ErrUnchanged = errors.New("the file has not changed")

type heldKey struct{}

// Unless marks the read of a WholeFile whose caller holds one edition of it already.
func Unless(ctx context.Context, held Edition) context.Context {
	return context.WithValue(ctx, heldKey{}, held)
}

// Held returns the edition that was given to Unless, if there is one that an answer could show.
func Held(ctx context.Context) (held Edition, ok bool) {
	held, _ = ctx.Value(heldKey{}).(Edition)
	return held, held.Same(held)
}

// GetChanged asks for a WholeFile by get, unless peek shows the Held edition. peek reads no chunk.
// If the vault refuses peek for good, get decides.
func GetChanged(ctx context.Context, peek func() (Edition, error), get func() (*Answer, error)) (*Answer, error) {
	held, ok := Held(ctx)
	if !ok {
		return get()
	}
	now, err := peek()
	if err == nil && held.Same(now) {
		return nil, ErrUnchanged
	} else if err != nil && !Fatal(err) {
		return nil, err
	}
	return FollowUp(ctx, get)
}
