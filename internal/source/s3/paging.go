package s3

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mete/internal/dataset"
	"mete/internal/seal"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
)

// listRange is an objects.RangeLister. It leaves out the seal.
func (s *Bucket) listRange(ctx context.Context, r *objects.Range) error {
	in := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &s.key, EncodingType: types.EncodingTypeUrl} // XML cannot carry every key
	if r.After != "" {
		in.StartAfter = new(s.key + r.After)
	}
	seen := map[string]bool{} // the last key of each page
	for n := range objects.MaxPages {
		page, err := s.listPage(ctx, in, r.Retry || n > 0)
		if err != nil {
			return err
		}
		for _, object := range page.Contents {
			name, err := s.nameOf(aws.ToString(object.Key), page.EncodingType)
			switch {
			case err != nil:
				return err
			case name == seal.TreeName:
				s.sealListed.Store(true)
				continue
			}
			if archives(object.StorageClass) {
				s.archived.Note(ctx, name)
			}
			modified := aws.ToTime(object.LastModified).Truncate(time.Second) // as HEAD gives it
			more, err := r.Take(objects.Key{Name: name, Size: aws.ToInt64(object.Size), ETag: quoted(object.ETag), Modified: modified.Unix(), ModTime: dataset.ModTimeOf(modified),
				Hashed: slices.Contains(object.ChecksumAlgorithm, types.ChecksumAlgorithmSha256)})
			if !more {
				return err
			}
		}
		if !aws.ToBool(page.IsTruncated) {
			return nil
		}
		if err := s.turnPage(in, page, seen); err != nil {
			return err
		}
	}
	return backend.ErrTooLarge
}

// turnPage makes in ask for what follows a truncated page. A store that gives no token is asked by marker from then on.
func (s *Bucket) turnPage(in *s3.ListObjectsV2Input, page keyPage, seen map[string]bool) error {
	token, was := aws.ToString(page.NextContinuationToken), aws.ToString(in.ContinuationToken)
	in.StartAfter, in.ContinuationToken = nil, &token
	if len(page.Contents) == 0 {
		return s.turnEmptyPage(in, page, was, seen)
	}
	last, err := s.nameOf(aws.ToString(page.Contents[len(page.Contents)-1].Key), page.EncodingType)
	if seen[last] {
		return objects.ErrStuck
	}
	if seen[last] = true; token == "" {
		s.byMarker.Store(true)
		in.StartAfter, in.ContinuationToken = new(s.key+last), nil
	}
	return err
}

// turnEmptyPage is turnPage for a page with no keys, as a store sends after it has passed over many deleted ones.
func (s *Bucket) turnEmptyPage(in *s3.ListObjectsV2Input, page keyPage, lastToken string, seen map[string]bool) error {
	if token := aws.ToString(page.NextContinuationToken); token != "" && token != lastToken {
		return nil
	}
	marker, err := decodeKey(page.nextMarker, page.EncodingType)
	if marker == "" || err != nil || seen["marker "+marker] {
		return objects.ErrStuck
	}
	seen["marker "+marker] = true
	s.byMarker.Store(true)
	in.StartAfter, in.ContinuationToken = &marker, nil
	return nil
}

// listObjects is ListObjectsV2, or the same by the first form of that request.
func (s *Bucket) listObjects(ctx context.Context, in *s3.ListObjectsV2Input, option func(*s3.Options)) (*s3.ListObjectsV2Output, error) {
	if !s.byMarker.Load() || in.ContinuationToken != nil {
		return call(ctx, s, (*s3.Client).ListObjectsV2, in, option)
	}
	page, err := call(ctx, s, (*s3.Client).ListObjects, &s3.ListObjectsInput{Bucket: in.Bucket, Prefix: in.Prefix, EncodingType: in.EncodingType, Marker: in.StartAfter}, option)
	if err != nil {
		return nil, err
	}
	return &s3.ListObjectsV2Output{Name: page.Name, Contents: page.Contents, EncodingType: page.EncodingType, IsTruncated: page.IsTruncated}, nil
}

// errNoListing is for an answer with none of a listing's fields. The SDK takes any such for an empty last page.
var errNoListing = errors.New("it answers with something other than a listing, as during maintenance; if that lasts, check AWS_ENDPOINT_URL")

// A keyPage is one answer of a listing.
type keyPage struct {
	*s3.ListObjectsV2Output
	nextMarker string // where a store that gives no token wants the next page to start, if this one is empty
}

func (s *Bucket) listPage(ctx context.Context, in *s3.ListObjectsV2Input, retry bool) (page keyPage, err error) {
	request := func() error {
		if err := s.haveKeys(ctx); err != nil {
			return err
		}
		var skimmed skimmer
		if page.ListObjectsV2Output, err = s.listObjects(ctx, in, skimmed.install); err != nil {
			return err
		}
		page.nextMarker = skimmed.nextMarker
		page.Contents = append(skimmed.objects, page.Contents...)
		if page.IsTruncated == nil && page.Name == nil && page.KeyCount == nil && len(page.Contents) == 0 {
			return errNoListing
		}
		return nil
	}
	if retry {
		err = backend.Persist(ctx, request)
	} else {
		err = request()
	}
	return page, err
}

func decodeKey(listed string, encoding types.EncodingType) (string, error) {
	if encoding == types.EncodingTypeUrl {
		return url.QueryUnescape(listed)
	}
	return listed, nil
}

// nameOf returns the part of a listed key below the prefix.
func (s *Bucket) nameOf(listed string, encoding types.EncodingType) (string, error) {
	key, err := decodeKey(listed, encoding)
	name, inside := strings.CutPrefix(key, s.key)
	if err != nil || !inside {
		return "", backend.UnsafeName(listed)
	}
	return name, nil
}
