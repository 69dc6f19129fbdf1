package storage

// This file uploads a large object to S3 in parts, and has the store copy those that an older object has.

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mete/internal/source/backend"
	"mete/internal/source/objects"
	s3source "mete/internal/source/s3"
)

// An s3Upload is one Create in parts.
type s3Upload struct {
	*s3Store
	key string
	id  *string
	// edited is nil for a plain upload. Some stores copy no part into an upload that has CRCs, so with it the parts have MD5s instead.
	edited    Edited
	algorithm types.ChecksumAlgorithm
}

func (s *s3Store) createInParts(ctx context.Context, key string, size int64, body io.Reader) error {
	u := s3Upload{s3Store: s, key: key}
	partSize, _ := parts(size)
	if !s.noCopies.Load() {
		u.edited = copiesParts(body, size, partSize)
	}
	if s.Checksums() && u.edited == nil {
		u.algorithm = types.ChecksumAlgorithmCrc32
	}
	if err := u.begin(ctx); err != nil {
		return err
	}
	sent := make([]types.CompletedPart, 0, (size+partSize-1)/partSize) // so it never moves
	err := sendParts(ctx, body, size, func(ctx context.Context, data []byte) func() error {
		offset := int64(len(sent)) * partSize
		sent = append(sent, types.CompletedPart{PartNumber: new(int32(len(sent) + 1))})
		part := &sent[len(sent)-1]
		return func() error {
			if u.copyPart(ctx, part, offset, data) {
				return nil
			}
			return u.sendPart(ctx, part, data)
		}
	})
	if err == nil {
		err = u.complete(ctx, sent)
	}
	if err == nil {
		return nil
	}
	u.abort(ctx)
	if u.edited != nil && !errors.Is(err, ErrCondition) && ctx.Err() == nil { // copying is only a saving, and a plain upload may work
		s.noCopies.Store(true)
		return backend.Mark(err, ErrStartAgain)
	}
	return err
}

// copiesParts returns a body that has an origin for some whole part, or else nil.
func copiesParts(body io.Reader, size, partSize int64) Edited {
	edited, ok := body.(Edited)
	for at := int64(0); ok && at < size; at += partSize {
		if _, _, found := edited.Origin(at, min(partSize, size-at)); found {
			return edited
		}
	}
	return nil
}

func (u *s3Upload) begin(ctx context.Context) error {
	return persist(ctx, "writing "+u.key, func() error {
		out, err := s3source.Call(ctx, u.Connection, (*s3.Client).CreateMultipartUpload, func() *s3.CreateMultipartUploadInput {
			return &s3.CreateMultipartUploadInput{Bucket: &u.Bucket, Key: new(u.Key + u.key), ChecksumAlgorithm: u.algorithm,
				ContentType: new(objectType), CacheControl: new(objectCaching)}
		})
		if err != nil {
			return err
		} else if u.id = out.UploadId; aws.ToString(u.id) == "" {
			return objects.ErrGarbled
		}
		return nil
	})
}

// copyPart makes one attempt to have the store copy a part from another object, and reports whether the copy's ETag is the MD5 of data.
// It is not where the store encrypts with the user's keys, and the part is then uploaded as usual, in the copy's place.
func (u *s3Upload) copyPart(ctx context.Context, part *types.CompletedPart, offset int64, data []byte) bool {
	if u.edited == nil || u.noCopies.Load() {
		return false
	}
	key, from, ok := u.edited.Origin(offset, int64(len(data)))
	if !ok {
		return false
	}
	origin := strings.ReplaceAll((&url.URL{Path: u.Bucket + "/" + u.Key + key}).EscapedPath(), "+", "%2B") // some stores would read a space
	out, err := s3source.Call(ctx, u.Connection, (*s3.Client).UploadPartCopy, func() *s3.UploadPartCopyInput {
		return &s3.UploadPartCopyInput{Bucket: &u.Bucket, Key: new(u.Key + u.key), UploadId: u.id, PartNumber: part.PartNumber,
			CopySource: &origin, CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", from, from+int64(len(data))-1))}
	})
	if err != nil || out.CopyPartResult == nil {
		if backend.Fatal(err) && !backend.Absent(err) {
			u.noCopies.Store(true)
		}
		return false
	} else if strings.Trim(aws.ToString(out.CopyPartResult.ETag), `"`) != fmt.Sprintf("%x", md5.Sum(data)) {
		u.noCopies.Store(true)
		return false
	}
	part.ETag = out.CopyPartResult.ETag
	u.edited.Copied(int64(len(data)))
	return true
}

func (u *s3Upload) sendPart(ctx context.Context, part *types.CompletedPart, data []byte) error {
	in, option := s3.UploadPartInput{Bucket: &u.Bucket, Key: new(u.Key + u.key), UploadId: u.id, PartNumber: part.PartNumber, ChecksumAlgorithm: u.algorithm}, u.hashOnce
	if u.edited == nil {
		in.ChecksumCRC32 = u.crcOf(data)
	} else {
		sum := md5.Sum(data)
		in.ContentMD5 = new(base64.StdEncoding.EncodeToString(sum[:]))
		option = func(o *s3.Options) { o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired }
	}
	return persist(ctx, "writing "+u.key, func() error {
		out, err := s3source.Call(ctx, u.Connection, (*s3.Client).UploadPart, func() *s3.UploadPartInput {
			in := in
			in.Body = bytes.NewReader(data)
			return &in
		}, option, wantNoBody)
		if err != nil {
			return err
		} else if part.ETag = out.ETag; aws.ToString(out.ETag) == "" {
			return objects.ErrGarbled
		} else if u.edited == nil {
			part.ChecksumCRC32 = out.ChecksumCRC32
		}
		return nil
	})
}

func (u *s3Upload) complete(ctx context.Context, sent []types.CompletedPart) error {
	err := persist(ctx, "writing "+u.key, func() error {
		out, err := s3source.Call(ctx, u.Connection, (*s3.Client).CompleteMultipartUpload, func() *s3.CompleteMultipartUploadInput {
			return &s3.CompleteMultipartUploadInput{Bucket: &u.Bucket, Key: new(u.Key + u.key), UploadId: u.id,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: sent}, IfNoneMatch: new("*")}
		})
		if err == nil && out.ETag == nil && out.Key == nil {
			return objects.ErrGarbled
		}
		return err
	})
	if errors.Is(err, ErrStartAgain) { // an attempt whose answer was lost may have ended the upload
		if body, failure := u.Open(ctx, u.key); failure == nil {
			body.Close()
			return ErrCondition
		}
	}
	return err
}

// abortPatience is how long a failed or interrupted upload may take to give up its parts, which would otherwise be billed.
const abortPatience = 3 * time.Second

// abort leaves the parts to a lifecycle rule if it fails.
func (u *s3Upload) abort(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortPatience)
	defer cancel()
	_, _ = s3source.Call(ctx, u.Connection, (*s3.Client).AbortMultipartUpload, func() *s3.AbortMultipartUploadInput {
		return &s3.AbortMultipartUploadInput{Bucket: &u.Bucket, Key: new(u.Key + u.key), UploadId: u.id}
	})
}
