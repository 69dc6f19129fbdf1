package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"mete/internal/dataset"
	"mete/internal/source/rest"
)

// Asking for an object's sum costs every peer a request, so where that would be dear the sum is presumed:
// a small object's ETag is taken for its MD5, and all parts for as large as the first.
// A Stat with ExactSum asks after all, when a presumed sum has failed.

// presumedSum is all that a listing says of an object's sum. Where the ETag is plainly
// no MD5 nothing matches it, so that the question is left to an exact Stat.
func presumedSum(f dataset.File) dataset.Checksum {
	if f.Size == 0 || f.Dated {
		return dataset.Checksum{}
	}
	sum, _ := rest.ETagSum(f.Version)
	return dataset.NewChecksum(dataset.VaultMD5, sum).WithPresumed(true)
}

// objectSum picks the best of an object's sums that can be computed.
func (s *Bucket) objectSum(ctx context.Context, f dataset.File, h http.Header, exact bool) (dataset.Checksum, error) {
	for _, o := range rest.SumsIn(h, f.Version, true) {
		if o.PartCount == 0 {
			return o.Checksum, nil
		}
		sizes, presumed, err := s.knownSizes(ctx, f, o.PartCount, exact)
		if err != nil || sizes != "" {
			o.Checksum = o.Checksum.WithParts(sizes).WithPresumed(presumed)
			return o.Checksum, err
		}
	}
	return dataset.Checksum{}, nil
}

// A sizing is what partSizes said of one version of an object.
type sizing struct {
	of       dataset.File
	sizes    string
	presumed bool
}

// knownSizes is partSizes, but remembers one object. Or an agent that watches that would ask about its parts at every check.
func (s *Bucket) knownSizes(ctx context.Context, f dataset.File, count int, exact bool) (sizes string, presumed bool, err error) {
	if last := s.sized.Load(); last != nil && last.of == f && !exact {
		return last.sizes, last.presumed, nil
	}
	if sizes, presumed, err = s.partSizes(ctx, f, count, exact); sizes != "" && !exact {
		s.sized.Store(&sizing{f, sizes, presumed})
	}
	return sizes, presumed, err
}

// partSizes returns a Checksum's Parts, or "" if the store does not say.
func (s *Bucket) partSizes(ctx context.Context, f dataset.File, count int, exact bool) (sizes string, presumed bool, err error) {
	if count > maxParts || f.Size == 0 {
		return "", false, nil
	}
	first, err := s.firstPart(ctx, f, count)
	if err == nil && !exact && (f.Size-1)/first.size == int64(count-1) {
		return fmt.Sprint(first.size), count > 2, nil
	}
	var parts []part
	if err == nil {
		parts, err = s.headParts(ctx, f, first, count)
	}
	if errors.Is(err, errNoParts) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	return sizesOf(f, parts), false, nil
}
