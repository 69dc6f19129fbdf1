package source

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
)

// This file asks S3 about the parts that an object was uploaded in.
//
// What a peer finds out depends only on HEAD, which any reader may send. GetObjectAttributes
// takes a permission that peers may differ in, so it is only a cheaper way to the same answer.

// S3's limits on the parts of an object, and of one answer.
const MaxParts, PartsPerPage = 10000, 1000

var errNoParts = errors.New("the store does not say how large parts are")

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

// An Upload is what AskParts found.
type Upload struct {
	// Files are as listed, but with every SHA-256 over parts made sure of, and so trusted.
	Files []dataset.File
	// Parts is zero unless it covers every file.
	Parts dataset.Parts
	// Requests is how many it takes a source that has not asked before.
	Requests int
	// Advice, if not empty, says how it could take fewer.
	Advice string
}

// AskParts finds nothing: a web server cannot be asked.
func (s *httpSource) AskParts(_ context.Context, files []dataset.File) (Upload, error) {
	return Upload{Files: files}, nil
}

// AskParts asks nothing again of a file that is as it was in the last call.
func (s *s3Source) AskParts(ctx context.Context, files []dataset.File) (Upload, error) {
	if !slices.ContainsFunc(files, hashedInParts) {
		return Upload{Files: files}, nil
	}
	lists, err := s.partLists(ctx, files)
	if err != nil {
		return Upload{}, err
	}
	u := Upload{Files: slices.Clone(files), Parts: evenParts(files, lists)}
	for i, f := range files {
		list, asked := lists[f]
		if asked {
			u.Files[i].Checksum.Parts, u.Files[i].Checksum.Presumed = sizesOf(list.parts), false
		}
		if u.Requests += list.requests; errors.Is(list.unlisted, ErrDenied) {
			u.Advice = "each part of the upload takes a HEAD; allow s3:GetObjectAttributes, and a thousand take one request"
		}
	}
	return u, nil
}

// hashedInParts leaves out a file whose parts are known to be uneven: no more is needed of those.
func hashedInParts(f dataset.File) bool {
	return f.Checksum.Algorithm == dataset.SHA256 && len(f.Checksum.PartSizes()) == 1
}

// A partList is all that the store says of an object's parts.
type partList struct {
	parts    []part
	requests int
	unlisted error // why GetObjectAttributes did not serve, if it was tried
}

// partLists returns one for each file that is hashedInParts, and remembers those for the next call.
func (s *s3Source) partLists(ctx context.Context, files []dataset.File) (map[dataset.File]partList, error) {
	files = slices.DeleteFunc(slices.Clone(files), func(f dataset.File) bool { return !hashedInParts(f) })
	found, known := make([]partList, len(files)), s.parted.Load()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keptConnections)
	for i, f := range files {
		if known != nil && (*known)[f].parts != nil {
			found[i] = (*known)[f]
			continue
		}
		group.Go(func() (err error) {
			found[i], err = s.partList(ctx, f)
			return s.naming(s.keyOf(f), err)
		})
	}
	// The listing was told of each one's first part. To go on without the rest would be another job than the fleet's.
	if err := group.Wait(); errors.Is(err, ErrUnsteady) || errors.Is(err, errNoParts) {
		return nil, fmt.Errorf("%w: %w (%v); run again to sync the new version", ErrChanged, ErrUnsteady, err)
	} else if err != nil {
		return nil, err
	}
	lists := map[dataset.File]partList{}
	for i, f := range files {
		lists[f] = found[i]
	}
	s.parted.Store(&lists)
	return lists, nil
}

func (s *s3Source) partList(ctx context.Context, f dataset.File) (l partList, err error) {
	size := f.Checksum.PartSizes()[0]
	count := int((f.Size + size - 1) / size)
	first, err := s.headParts(ctx, f, nil, 1, count)
	if err != nil {
		return l, err
	}
	// A store that knows no hashes of parts may not know the call either, and answer it with the object.
	if first[0].hash != (dataset.Hash{}) && count > 2 {
		if l.parts, l.unlisted = s.listParts(ctx, f, count); makeUp(l.parts, f) {
			l.requests = 1 + (count+PartsPerPage-1)/PartsPerPage
			return l, nil
		}
	}
	l.requests = count
	l.parts, err = s.headParts(ctx, f, first, count, count)
	return l, err
}

func totalSize(parts []part) (size int64) {
	for _, p := range parts {
		size += p.size
	}
	return size
}

// makeUp reports whether some parts are a file's: whether the hash of their hashes is its sum.
// So it does not matter which version of the object each answer was about.
func makeUp(parts []part, f dataset.File) bool {
	h := sha256.New()
	for _, p := range parts {
		h.Write(p.hash[:])
	}
	empty := slices.ContainsFunc(parts, func(p part) bool { return p.size < 1 })
	return hex.EncodeToString(h.Sum(nil)) == f.Checksum.Sum && totalSize(parts) == f.Size && !empty
}

// even reports whether all parts are of this size, but for a last one that is smaller.
func even(parts []part, size int64) bool {
	last := len(parts) - 1
	return parts[last].size <= size && !slices.ContainsFunc(parts[:last], func(p part) bool { return p.size != size })
}

// sizesOf returns a Checksum's Parts.
func sizesOf(parts []part) string {
	if even(parts, parts[0].size) {
		parts = parts[:1]
	}
	sizes := make([]string, len(parts))
	for i, p := range parts {
		sizes[i] = fmt.Sprint(p.size)
	}
	return strings.Join(sizes, ",")
}

// evenParts returns the hash of every part of every file, if all are known and were cut alike.
// A small file with a SHA-256 of its own is one part.
func evenParts(files []dataset.File, lists map[dataset.File]partList) (all dataset.Parts) {
	for _, list := range lists {
		all.Size = max(all.Size, int(list.parts[0].size))
	}
	for _, f := range files {
		parts := lists[f].parts
		switch sum, _ := hex.DecodeString(f.Checksum.Sum); {
		case f.Size == 0:
			continue
		case f.Checksum.Algorithm == dataset.SHA256 && f.Checksum.Parts == "":
			parts = []part{{f.Size, dataset.Hash(sum)}}
		case !makeUp(parts, f):
			return dataset.Parts{}
		}
		if !even(parts, int64(all.Size)) {
			return dataset.Parts{}
		}
		for _, p := range parts {
			all.Hashes = append(all.Hashes, p.hash)
		}
	}
	return all
}

// listParts asks GetObjectAttributes. Its answers are not to be believed until they makeUp the file.
func (s *s3Source) listParts(ctx context.Context, f dataset.File, count int) (parts []part, err error) {
	in := &s3.GetObjectAttributesInput{Bucket: &s.bucket, Key: new(s.keyOf(f)), MaxParts: new(int32(PartsPerPage)),
		ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesObjectParts}}
	for len(parts) < count {
		var page *s3.GetObjectAttributesOutput
		err := persist(ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
			defer cancel()
			page, err = s.client.GetObjectAttributes(ctx, in)
			return s.explain(err)
		})
		if err != nil || page.ObjectParts == nil || len(page.ObjectParts.Parts) == 0 {
			return nil, err
		}
		for _, p := range page.ObjectParts.Parts {
			parts = append(parts, partOf(p.Size, p.ChecksumSHA256))
		}
		in.PartNumberMarker = page.ObjectParts.NextPartNumberMarker
	}
	return parts, nil
}

// A sizing is an answer of partSizes.
type sizing struct {
	of       dataset.File
	sizes    string
	presumed bool
}

// partSizes returns a Checksum's Parts, or "" if the store does not say. Unless exact, it
// presumes that all are as large as the first, if their count allows that. It remembers
// one object, or an agent that watches that would ask about its parts at every check.
func (s *s3Source) partSizes(ctx context.Context, f dataset.File, count int, exact bool) (sizes string, presumed bool, err error) {
	if last := s.sized.Load(); last != nil && last.of == f && !exact {
		return last.sizes, last.presumed, nil
	}
	if sizes, presumed, err = s.askSizes(ctx, f, count, exact); sizes != "" && !exact {
		s.sized.Store(&sizing{f, sizes, presumed})
	}
	return sizes, presumed, err
}

func (s *s3Source) askSizes(ctx context.Context, f dataset.File, count int, exact bool) (sizes string, presumed bool, err error) {
	if count > MaxParts || f.Size == 0 {
		return "", false, nil
	}
	first, err := s.headPart(ctx, f, 1, count)
	parts := []part{first}
	if err == nil && !exact && (f.Size-1)/first.size == int64(count-1) {
		return sizesOf(parts), count > 2, nil
	} else if err == nil {
		parts, err = s.headParts(ctx, f, parts, count, count)
	}
	switch {
	case errors.Is(err, errNoParts), err == nil && totalSize(parts) != f.Size:
		return "", false, nil
	case err != nil:
		return "", false, err
	}
	return sizesOf(parts), false, nil
}

// headParts extends the parts that are known to the first so many of count.
func (s *s3Source) headParts(ctx context.Context, f dataset.File, known []part, wanted, count int) ([]part, error) {
	parts := append(known, make([]part, wanted-len(known))...)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(keptConnections)
	for n := len(known); n < wanted; n++ {
		group.Go(func() error {
			return persist(ctx, func() (err error) {
				parts[n], err = s.headPart(ctx, f, n+1, count)
				return err
			})
		})
	}
	return parts, group.Wait()
}

func (s *s3Source) headPart(ctx context.Context, f dataset.File, number, count int) (part, error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	answer, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f)),
		PartNumber: new(int32(number)), ChecksumMode: types.ChecksumModeEnabled})
	if err != nil {
		err = s.explain(err)
	}
	switch {
	case err == nil && quoted(answer.ETag) != f.Version:
		return part{}, ErrUnsteady
	case Fatal(err), err == nil && (int(aws.ToInt32(answer.PartsCount)) != count || aws.ToInt64(answer.ContentLength) < 1):
		return part{}, fmt.Errorf("%w: %w", ErrUnsupported, errNoParts)
	case err != nil:
		return part{}, err
	}
	return partOf(answer.ContentLength, answer.ChecksumSHA256), nil
}
