package storage

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mete/internal/source/backend"
	s3source "mete/internal/source/s3"
)

// An s3Store is a prefix on S3, or on a store that speaks like it. A version is an ETag.
type s3Store struct {
	*s3source.Connection
	getter
}

func openS3(ctx context.Context, location string, o backend.Options) (Store, error) {
	c, err := s3source.Connect(ctx, location, o)
	return s3Store{c, s3Store{Connection: c}.get}, err
}

func (s s3Store) get(ctx context.Context, key string) (io.ReadCloser, string, error) {
	object, err := s.Client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key)})
	if err != nil {
		return nil, "", s.Explain(err)
	}
	return object.Body, aws.ToString(object.ETag), nil
}

// abortPatience is how long a failed or interrupted upload may take to give up its parts, which would otherwise be billed.
const abortPatience = 3 * time.Second

func (s s3Store) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	if size <= largestWhole {
		return sendWhole(body, size, func(data []byte) error {
			return classify("writing "+key, s.put(ctx, key, "", data, objectType, objectCaching, s.hashOnce))
		})
	}
	explained := func(err error) error { return classify("writing "+key, s.Explain(err)) }
	var algorithm types.ChecksumAlgorithm
	partSize, _ := parts(size)
	// Some stores copy no part into an upload that has CRCs, so the parts of such an upload have MD5s instead.
	edited := copiesParts(body, size, partSize)
	if s.checksums() && edited == nil {
		algorithm = types.ChecksumAlgorithmCrc32
	}
	upload, err := s.Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &s.Bucket, Key: new(s.Key + key),
		ChecksumAlgorithm: algorithm, ContentType: new(objectType), CacheControl: new(objectCaching)})
	if err != nil {
		return explained(err)
	}
	sent := make([]types.CompletedPart, 0, (size+partSize-1)/partSize) // so it never moves
	var cannotCopy atomic.Bool
	err = sendParts(ctx, body, size, func(ctx context.Context, data []byte) func() error {
		sent = append(sent, types.CompletedPart{PartNumber: new(int32(len(sent) + 1))})
		part := &sent[len(sent)-1]
		return func() error {
			if edited != nil && !cannotCopy.Load() {
				if key, from, ok := edited.Origin(int64(*part.PartNumber-1)*partSize, int64(len(data))); ok {
					if s.copyPart(ctx, upload, part, key, from, data) {
						edited.Copied(int64(len(data)))
						return nil
					}
					cannotCopy.Store(true)
				}
			}
			in, option := &s3.UploadPartInput{Bucket: &s.Bucket, Key: new(s.Key + key), UploadId: upload.UploadId,
				PartNumber: part.PartNumber, ChecksumAlgorithm: algorithm, Body: bytes.NewReader(data)}, s.hashOnce
			if edited != nil {
				sum := md5.Sum(data)
				in.ContentMD5, option = new(base64.StdEncoding.EncodeToString(sum[:])), withoutCRC
			}
			out, err := s.Client.UploadPart(ctx, in, option)
			if err == nil {
				if part.ETag = out.ETag; edited == nil {
					part.ChecksumCRC32 = out.ChecksumCRC32
				}
			}
			return explained(err)
		}
	})
	if err == nil {
		_, err = s.Client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: &s.Bucket, Key: new(s.Key + key), UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: sent}, IfNoneMatch: new("*")})
		err = explained(err)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortPatience)
		defer cancel()
		_, _ = s.Client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &s.Bucket, Key: new(s.Key + key), UploadId: upload.UploadId}) // or else a lifecycle rule does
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

// copyPart has the store copy a part from another object, and reports whether the copy's ETag is the MD5 of data.
// It is not where the store encrypts with the user's keys, and the part is then uploaded as usual, in the copy's place.
func (s s3Store) copyPart(ctx context.Context, upload *s3.CreateMultipartUploadOutput, part *types.CompletedPart, key string, from int64, data []byte) bool {
	out, err := s.Client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: part.PartNumber,
		CopySource: new((&url.URL{Path: s.Bucket + "/" + s.Key + key}).EscapedPath()), CopySourceRange: new(fmt.Sprintf("bytes=%d-%d", from, from+int64(len(data))-1))})
	if err != nil || out.CopyPartResult == nil || strings.Trim(aws.ToString(out.CopyPartResult.ETag), `"`) != fmt.Sprintf("%x", md5.Sum(data)) {
		return false
	}
	part.ETag = out.CopyPartResult.ETag
	return true
}

func withoutCRC(o *s3.Options) {
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
}

// checksums reports whether the client sends a CRC with each write, as it does unless the operator has turned that off for a store that lacks them.
func (s s3Store) checksums() bool {
	return s.Client.Options().RequestChecksumCalculation != aws.RequestChecksumCalculationWhenRequired
}

// hashOnce spares both ends a SHA-256 of a new object's bytes, which the client would add over plain HTTP. The CRC finds accidents, and the pointer, which is signed, leads to the hash of every byte.
func (s s3Store) hashOnce(o *s3.Options) {
	if s.checksums() {
		o.APIOptions = append(o.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	}
}

func (s s3Store) Swap(ctx context.Context, key, version string, data []byte) error {
	return swapError(key, version, s.put(ctx, key, version, data, swappedType, swappedCaching))
}

func (s s3Store) put(ctx context.Context, key, version string, data []byte, contentType, caching string, options ...func(*s3.Options)) error {
	in := &s3.PutObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key), Body: bytes.NewReader(data), ContentType: &contentType, CacheControl: &caching}
	if version == "" {
		in.IfNoneMatch = new("*")
	} else {
		in.IfMatch = &version
	}
	_, err := s.Client.PutObject(ctx, in, options...)
	return s.Explain(err)
}

func (s s3Store) List(ctx context.Context, visit func(Object) error) error {
	for pages := s3.NewListObjectsV2Paginator(s.Client, &s3.ListObjectsV2Input{Bucket: &s.Bucket, Prefix: &s.Key}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return classify("listing the repository", s.Explain(err))
		}
		for _, o := range page.Contents {
			if err := visitKey(visit, s.Key, aws.ToString(o.Key), aws.ToInt64(o.Size)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s s3Store) Delete(ctx context.Context, key string) error {
	_, err := s.Client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key)})
	return deleteError(key, s.Explain(err))
}
