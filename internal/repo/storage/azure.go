package storage

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"
	"github.com/zeebo/xxh3"

	"mete/internal/source/azure"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
)

// An azureStore is a prefix in a container of Azure Blob Storage. A version is an ETag.
type azureStore struct {
	container *backend.Renewing[*container.Client]
	prefix    string
	getter
}

func openAzure(location string, o backend.Options) (Store, error) {
	_, prefix, _ := strings.Cut(location, "/")
	c, err := backend.NewRenewing(o.CredentialsFile, func() (*container.Client, error) { return azure.Connect(location, o) })
	return azureStore{c, prefix, azureStore{container: c, prefix: prefix}.get}, err
}

// askBlob makes one attempt at a request about a key.
func askBlob[T any](s azureStore, key string, request func(*blockblob.Client) (T, error)) (T, error) {
	return backend.Ask(s.container, func(c *container.Client) (T, error) {
		answer, err := request(c.NewBlockBlobClient(s.prefix + key))
		return answer, azure.Explain(err)
	})
}

// persistBlob repeats a request about a key as persist does.
func persistBlob[T any](ctx context.Context, s azureStore, verb, key string, request func(*blockblob.Client) (T, error)) error {
	return persist(ctx, verb+" "+key, func() error {
		_, err := askBlob(s, key, request)
		return err
	})
}

func valueOf[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

func (s azureStore) get(ctx context.Context, key string) (io.ReadCloser, string, error) {
	answer, err := askBlob(s, key, func(b *blockblob.Client) (blob.DownloadStreamResponse, error) { return b.DownloadStream(ctx, nil) })
	return answer.Body, string(valueOf(answer.ETag)), err
}

func azureCondition(version string) *blob.AccessConditions {
	conditions := &blob.ModifiedAccessConditions{IfNoneMatch: new(azcore.ETagAny)}
	if version != "" {
		conditions = &blob.ModifiedAccessConditions{IfMatch: new(azcore.ETag(version))}
	}
	return &blob.AccessConditions{ModifiedAccessConditions: conditions}
}

func (s azureStore) Create(ctx context.Context, key string, size int64, body io.Reader) error {
	if size <= largestWhole {
		return sendWhole(body, size, func(data []byte) error { return s.put(ctx, key, "", data, objectType, objectCaching) })
	}
	var blocks []string
	err := sendParts(ctx, body, size, func(ctx context.Context, part []byte) func() error {
		id := blockID(len(blocks), part)
		blocks = append(blocks, id)
		return func() error {
			return persistBlob(ctx, s, "writing", key, func(b *blockblob.Client) (blockblob.StageBlockResponse, error) {
				return b.StageBlock(ctx, id, streaming.NopCloser(bytes.NewReader(part)), &blockblob.StageBlockOptions{TransactionalValidation: blob.TransferValidationTypeComputeCRC64()})
			})
		}
	})
	if err != nil {
		return err
	}
	return persistBlob(ctx, s, "writing", key, func(b *blockblob.Client) (blockblob.CommitBlockListResponse, error) {
		return b.CommitBlockList(ctx, blocks, &blockblob.CommitBlockListOptions{AccessConditions: azureCondition(""),
			HTTPHeaders: &blob.HTTPHeaders{BlobContentType: new(objectType), BlobCacheControl: new(objectCaching)}})
	})
}

// blockID names a block by its bytes. So the blocks of stopped uploads do not pile up to Azure's limit, and a publisher whose file
// has changed cannot replace another's block. All IDs of a blob must have one length, and those of earlier uploads have 64 bytes.
func blockID(number int, part []byte) string {
	return base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "%032d%x", number, xxh3.Hash128(part).Bytes()))
}

func (s azureStore) Swap(ctx context.Context, key, version string, data []byte) error {
	return swapError(version, s.put(ctx, key, version, data, swappedType, swappedCaching))
}

func (s azureStore) put(ctx context.Context, key, version string, data []byte, contentType, caching string) error {
	return persistBlob(ctx, s, "writing", key, func(b *blockblob.Client) (blockblob.UploadResponse, error) {
		return b.Upload(ctx, streaming.NopCloser(bytes.NewReader(data)), &blockblob.UploadOptions{
			TransactionalValidation: blob.TransferValidationTypeComputeCRC64(), AccessConditions: azureCondition(version),
			HTTPHeaders: &blob.HTTPHeaders{BlobContentType: &contentType, BlobCacheControl: &caching}})
	})
}

func (s azureStore) List(ctx context.Context, visit func(Object) error) error {
	options := container.ListBlobsFlatOptions{Prefix: &s.prefix, Include: container.ListBlobsInclude{Metadata: true}}
	for {
		var page container.ListBlobsFlatResponse
		err := persist(ctx, listing, func() (err error) {
			page, err = backend.Ask(s.container, func(c *container.Client) (container.ListBlobsFlatResponse, error) {
				page, err := c.NewListBlobsFlatPager(new(options)).NextPage(ctx)
				return page, azure.Explain(err)
			})
			if err == nil && page.Segment == nil { // the SDK takes any other XML for an empty last page
				return objects.ErrGarbled
			}
			return err
		})
		if err != nil {
			return err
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
		if options.Marker = page.NextMarker; valueOf(page.NextMarker) == "" {
			return nil
		}
	}
}

func (s azureStore) Delete(ctx context.Context, key string) error {
	return deleteError(persistBlob(ctx, s, "deleting", key, func(b *blockblob.Client) (blob.DeleteResponse, error) { return b.Delete(ctx, nil) }))
}
