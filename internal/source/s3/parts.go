package s3

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// This file asks about the parts that an object was uploaded in.
//
// What a peer learns depends only on HEAD, which any reader may send. GetObjectAttributes takes
// a permission that peers may differ in, so it is only a cheaper way to the same answer.

// S3's limits on the parts of an object, and of one answer.
const maxParts, partsPerPage = 10000, 1000

var errNoParts = fmt.Errorf("%w: the store does not say how large parts are", backend.ErrUnsupported)

// A part has a zero hash if the store gives none.
type part struct {
	size int64
	hash dataset.Hash
}

func partOf(size *int64, encodedHash *string) part {
	p := part{size: aws.ToInt64(size)}
	if b, err := base64.StdEncoding.DecodeString(aws.ToString(encodedHash)); err == nil && len(b) == len(p.hash) {
		p.hash = dataset.Hash(b)
	}
	return p
}

// uploads is backend.Traits.Uploads. It remembers its last answer, as an agent asks again at every look.
func (s *Bucket) uploads(ctx context.Context, files []dataset.File) (map[string]backend.Upload, error) {
	var mu sync.Mutex
	byName, byFile, last := map[string]backend.Upload{}, map[dataset.File]backend.Upload{}, s.lastUploads.Load()
	group, ctx := errgroup.WithContext(backend.WithLimiter(ctx))
	group.SetLimit(backend.Concurrency)
	for _, f := range files {
		if f.Checksum.Algorithm() != dataset.SHA256 || f.Checksum.Parts() == "" {
			continue
		}
		group.Go(func() (err error) {
			var u backend.Upload
			if last != nil {
				u = (*last)[f]
			}
			if u.Sizes == "" {
				if u, err = s.upload(ctx, f); errors.Is(err, errNoParts) { // as when their numbers have gaps
					return nil
				}
			}
			if u.Sizes != "" {
				mu.Lock()
				defer mu.Unlock()
				byName[f.Name], byFile[f] = u, u
			}
			return s.naming(s.keyOf(f), err)
		})
	}
	err := group.Wait()
	s.lastUploads.Store(&byFile)
	if errors.Is(err, backend.ErrUnsteady) {
		err = fmt.Errorf("%w while its parts were being listed (%v); run again to sync the new version", backend.ErrChanged, err)
	}
	return byName, err
}

// upload describes an object whose checksum has Parts. The result has no Sizes if those that the store gives do not add up.
func (s *Bucket) upload(ctx context.Context, f dataset.File) (u backend.Upload, err error) {
	sizes := f.Checksum.PartSizes()
	if len(sizes) > 1 { // all are known, and uneven parts cannot be pieces
		return backend.Upload{Sizes: f.Checksum.Parts()}, nil
	}
	count := int((f.Size + sizes[0] - 1) / sizes[0])
	first, err := s.firstPart(ctx, f, count)
	if err != nil {
		return u, err
	}
	advice := ""
	// A store that has no hashes of parts may not know the call either, and answer it with the whole object.
	if first.hash != (dataset.Hash{}) && count > 2 {
		parts, err := s.listParts(ctx, f, count)
		// The checksum vouches for a list's hashes, but not for its sizes. So those must be the even ones that HEAD implies.
		if u = uploadOf(f, parts); u.Sizes == f.Checksum.Parts() && u.Hashes != nil && parts[0] == first {
			u.Requests = 1 + (count+partsPerPage-1)/partsPerPage
			return u, nil
		} else if errors.Is(err, backend.ErrDenied) {
			advice = "each part of an upload takes a request; allow s3:GetObjectAttributes, and a thousand parts take one"
		}
	}
	parts, err := s.headParts(ctx, f, first, count)
	if err != nil {
		return backend.Upload{}, err
	}
	u = uploadOf(f, parts)
	u.Requests, u.Advice = count, advice
	return u, nil
}

// uploadOf takes the hashes of some parts only if they make up the file's checksum, which also shows that they are of its version.
func uploadOf(f dataset.File, parts []part) (u backend.Upload) {
	var hashes []byte
	for _, p := range parts {
		hashes = append(hashes, p.hash[:]...)
	}
	if u.Sizes = sizesOf(f, parts); fmt.Sprintf("%x", sha256.Sum256(hashes)) == f.Checksum.Sum() {
		u.Hashes = hashes
	}
	return u
}

// sizesOf returns a Checksum's Parts, or "" if the parts do not add up to the file.
func sizesOf(f dataset.File, parts []part) string {
	var sizes []string
	left, even := f.Size, true
	for _, p := range parts {
		if p.size < 1 || p.size > left {
			return ""
		}
		even = even && p.size == min(parts[0].size, left)
		sizes, left = append(sizes, strconv.FormatInt(p.size, 10)), left-p.size
	}
	if left > 0 {
		return ""
	} else if even {
		return sizes[0]
	}
	return strings.Join(sizes, ",")
}

// listParts asks GetObjectAttributes. It gives up on an error that lasts, since HEAD can do the same.
func (s *Bucket) listParts(ctx context.Context, f dataset.File, count int) (parts []part, err error) {
	in := &s3.GetObjectAttributesInput{Bucket: &s.bucket, Key: new(s.keyOf(f)), MaxParts: new(int32(partsPerPage)),
		ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts}}
	for len(parts) < count {
		page, err := backend.FollowUp(ctx, func() (*s3.GetObjectAttributesOutput, error) {
			return call(ctx, s, (*s3.Client).GetObjectAttributes, in)
		})
		if err != nil || page.ObjectParts == nil || len(page.ObjectParts.Parts) == 0 {
			return nil, err
		}
		for _, p := range page.ObjectParts.Parts {
			if p.PartNumber != nil && int(*p.PartNumber) != len(parts)+1 {
				return nil, nil // a peer that may not list them has only HEAD, which goes by number
			}
			parts = append(parts, partOf(p.Size, p.ChecksumSHA256))
		}
		in.PartNumberMarker = page.ObjectParts.NextPartNumberMarker
	}
	return parts, nil
}

func (s *Bucket) firstPart(ctx context.Context, f dataset.File, count int) (part, error) {
	var replaced error // which no retry would mend
	p, err := backend.Insist(ctx, func() (p part, err error) {
		if p, err = s.headPart(ctx, f, 1, count); errors.Is(err, backend.ErrUnsteady) {
			replaced, err = err, nil
		}
		return p, err
	})
	return p, cmp.Or(replaced, err)
}

// headParts asks about each part after the first.
func (s *Bucket) headParts(ctx context.Context, f dataset.File, first part, count int) ([]part, error) {
	parts := append([]part{first}, make([]part, count-1)...)
	return parts, backend.AskEach(ctx, count, func(n int) bool { return n > 0 }, func(ctx context.Context, n int) (err error) {
		parts[n], err = s.headPart(ctx, f, n+1, count)
		return err
	})
}

func (s *Bucket) headPart(ctx context.Context, f dataset.File, number, count int) (part, error) {
	in := &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f)), PartNumber: new(int32(number))}
	if f.Checksum.Algorithm() == dataset.SHA256 {
		in.ChecksumMode = types.ChecksumModeEnabled
	}
	answer, err := call(ctx, s, (*s3.Client).HeadObject, in)
	if err == nil && quoted(answer.ETag) != f.Version { // some stores give each part an ETag of its own
		if err := s.checkUnreplaced(ctx, f); err != nil {
			return part{}, err
		}
	}
	switch {
	case backend.Fatal(err), err == nil && (int(aws.ToInt32(answer.PartsCount)) != count || aws.ToInt64(answer.ContentLength) < 1):
		return part{}, errNoParts
	case err != nil:
		return part{}, err
	}
	return partOf(answer.ContentLength, answer.ChecksumSHA256), nil
}

// checkUnreplaced returns ErrUnsteady if an object no longer has its ETag.
func (s *Bucket) checkUnreplaced(ctx context.Context, f dataset.File) error {
	whole, err := backend.Insist(ctx, func() (*s3.HeadObjectOutput, error) {
		return call(ctx, s, (*s3.Client).HeadObject, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f))})
	})
	if backend.Absent(err) || err == nil && quoted(whole.ETag) != f.Version {
		return backend.ErrUnsteady
	}
	return err
}
