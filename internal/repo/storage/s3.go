package storage

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"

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
	partSize, atOnce := parts(size)
	if size <= partSize {
		data, err := readPart(body, size)
		if err != nil {
			return err
		}
		return classify("writing "+key, s.put(ctx, key, "", data, objectType, objectCaching))
	}
	uploader := transfermanager.New(discreetClient{s.Client, s.Explain}, func(o *transfermanager.Options) {
		o.PartSizeBytes, o.MultipartUploadThreshold, o.Concurrency, o.FailTimeout = partSize, partSize, atOnce, abortPatience
		o.RequestChecksumCalculation = s.Client.Options().RequestChecksumCalculation
	})
	_, err := uploader.UploadObject(ctx, &transfermanager.UploadObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key), Body: body, ContentLength: &size,
		IfNoneMatch: new("*"), ContentType: new(objectType), CacheControl: new(objectCaching)})
	return classify("writing "+key, s.Explain(err))
}

// A discreetClient explains the one error that the uploader writes to the log by itself, since a store's own words may quote the signed request.
type discreetClient struct {
	*s3.Client
	explain func(error) error
}

func (c discreetClient) CompleteMultipartUpload(ctx context.Context, in *s3.CompleteMultipartUploadInput, o ...func(*s3.Options)) (*s3.CompleteMultipartUploadOutput, error) {
	out, err := c.Client.CompleteMultipartUpload(ctx, in, o...)
	return out, c.explain(err)
}

func (s s3Store) Swap(ctx context.Context, key, version string, data []byte) error {
	return swapError(key, version, s.put(ctx, key, version, data, swappedType, swappedCaching))
}

func (s s3Store) put(ctx context.Context, key, version string, data []byte, contentType, caching string) error {
	in := &s3.PutObjectInput{Bucket: &s.Bucket, Key: new(s.Key + key), Body: bytes.NewReader(data), ContentType: &contentType, CacheControl: &caching}
	if version == "" {
		in.IfNoneMatch = new("*")
	} else {
		in.IfMatch = &version
	}
	_, err := s.Client.PutObject(ctx, in)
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
