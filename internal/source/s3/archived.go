package s3

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

const archivedAdvice = "the object is archived; restore it, as with 'aws s3api restore-object', and run again"

// archivedKeys are the first names that listings have shown in a class that must be restored before it is read.
type archivedKeys struct {
	mu    sync.Mutex
	names []string
}

const maxArchivedKeys = 100

func archives(class string) bool { return class == "GLACIER" || class == "DEEP_ARCHIVE" }

func (a *archivedKeys) note(name, class string) {
	if !archives(class) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.names) < maxArchivedKeys && !slices.Contains(a.names, name) {
		a.names = append(a.names, name)
	}
}

// unreadable is Traits.Unreadable.
func (s *Bucket) unreadable(ctx context.Context, needed func(name string) bool) error {
	s.archived.mu.Lock()
	names := slices.Clone(s.archived.names)
	s.archived.mu.Unlock()
	for _, name := range names {
		if !needed(name) {
			continue
		}
		object, err := s.headObject(ctx, dataset.File{Name: name}, "")
		if err == nil && archives(string(object.StorageClass)) && !strings.Contains(aws.ToString(object.Restore), `ongoing-request="false"`) {
			return s.naming(s.key+name, fmt.Errorf("%w; %s", backend.ErrDenied, archivedAdvice))
		}
	}
	return nil
}
