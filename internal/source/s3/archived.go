package s3

import (
	"context"
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

const archivedAdvice = "the object is archived; restore it, as with 'aws s3api restore-object', and run again"

// archives reports whether an object of a storage class must be restored before it is read.
func archives[Class ~string](class Class) bool { return class == "GLACIER" || class == "DEEP_ARCHIVE" }

// unreadable is Traits.Unreadable.
func (s *Bucket) unreadable(ctx context.Context, needed func(name string) bool) error {
	return s.archived.Check(needed, func(name string) error {
		object, err := s.headObject(ctx, dataset.File{Name: name}, "")
		if err == nil && archives(object.StorageClass) && !strings.Contains(aws.ToString(object.Restore), `ongoing-request="false"`) {
			return s.naming(s.key+name, fmt.Errorf("%w; %s", backend.ErrDenied, archivedAdvice))
		}
		return nil
	})
}
