package storage

import (
	"bytes"
	"context"
	"io"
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
	if s.checksums() {
		algorithm = types.ChecksumAlgorithmCrc32
	}
	upload, err := s.Client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &s.Bucket, Key: new(s.Key + key),
		ChecksumAlgorithm: algorithm, ContentType: new(objectType), CacheControl: new(objectCaching)})
	if err != nil {
		return explained(err)
	}
	partSize, _ := parts(size)
	sent := make([]types.CompletedPart, 0, (size+partSize-1)/partSize) // so it never moves
	err = sendParts(ctx, body, size, func(ctx context.Context, data []byte) func() error {
		sent = append(sent, types.CompletedPart{PartNumber: new(int32(len(sent) + 1))})
		part := &sent[len(sent)-1]
		return func() error {
			out, err := s.Client.UploadPart(ctx, &s3.UploadPartInput{Bucket: &s.Bucket, Key: new(s.Key + key), UploadId: upload.UploadId,
				PartNumber: part.PartNumber, ChecksumAlgorithm: algorithm, Body: bytes.NewReader(data)}, s.hashOnce)
			if err == nil {
				part.ETag, part.ChecksumCRC32 = out.ETag, out.ChecksumCRC32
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
