package storage

import (
	"bytes"
	"context"
	"io"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"mete/internal/source/azure"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
)

// An azureStore is a prefix in a container of Azure Blob Storage. A version is an ETag.
type azureStore struct {
	container *container.Client
	prefix    string
	getter
}

func openAzure(location string, o backend.Options) (Store, error) {
	c, prefix, err := azure.Connect(location, o)
	return azureStore{c, prefix, azureStore{container: c, prefix: prefix}.get}, err
}

func (s azureStore) blob(key string) *blockblob.Client {
	return s.container.NewBlockBlobClient(s.prefix + key)
}

func valueOf[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

func (s azureStore) get(ctx context.Context, key string) (io.ReadCloser, string, error) {
	answer, err := s.blob(key).DownloadStream(ctx, nil)
	return answer.Body, string(valueOf(answer.ETag)), azure.Explain(err)
}

func azureCondition(version string) *blob.AccessConditions {
	conditions := &blob.ModifiedAccessConditions{IfNoneMatch: new(azcore.ETagAny)}
	if version != "" {
		conditions = &blob.ModifiedAccessConditions{IfMatch: new(azcore.ETag(version))}
	}
	return &blob.AccessConditions{ModifiedAccessConditions: conditions}
}

func (s azureStore) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	partSize, atOnce := parts(size)
	if size <= largestWhole {
		return sendWhole(body, size, func(data []byte) error {
			return classify("writing "+key, s.put(ctx, key, "", data, objectType, objectCaching))
		})
	}
	_, err := s.blob(key).UploadStream(ctx, body, &blockblob.UploadStreamOptions{BlockSize: partSize, Concurrency: atOnce,
		TransactionalValidation: blob.TransferValidationTypeComputeCRC64(), AccessConditions: azureCondition(""),
		HTTPHeaders: &blob.HTTPHeaders{BlobContentType: new(objectType), BlobCacheControl: new(objectCaching)}})
	return classify("writing "+key, azure.Explain(err))
}

func (s azureStore) Swap(ctx context.Context, key, version string, data []byte) error {
	return swapError(key, version, s.put(ctx, key, version, data, swappedType, swappedCaching))
}

func (s azureStore) put(ctx context.Context, key, version string, data []byte, contentType, caching string) error {
	_, err := s.blob(key).Upload(ctx, streaming.NopCloser(bytes.NewReader(data)), &blockblob.UploadOptions{
		TransactionalValidation: blob.TransferValidationTypeComputeCRC64(), AccessConditions: azureCondition(version),
		HTTPHeaders: &blob.HTTPHeaders{BlobContentType: &contentType, BlobCacheControl: &caching}})
	return azure.Explain(err)
}

func (s azureStore) List(ctx context.Context, visit func(Object) error) error {
	options := &container.ListBlobsFlatOptions{Prefix: &s.prefix, Include: container.ListBlobsInclude{Metadata: true}}
	for pages := s.container.NewListBlobsFlatPager(options); pages.More(); {
		page, err := pages.NextPage(ctx)
		if err == nil && page.Segment == nil { // the SDK takes any other XML for an empty last page
			err = objects.ErrGarbled
		}
		if err != nil {
			return classify("listing the repository", azure.Explain(err))
		}
		for _, item := range page.Segment.BlobItems {
			key := valueOf(item.Name)
			for field := range item.Metadata {
				if strings.EqualFold(field, "hdi_isfolder") { // a folder of Data Lake Storage
					key += "/"
				}
			}
			if err := visitKey(visit, s.prefix, key, valueOf(valueOf(item.Properties).ContentLength)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s azureStore) Delete(ctx context.Context, key string) error {
	_, err := s.blob(key).Delete(ctx, nil)
	return deleteError(key, azure.Explain(err))
}
