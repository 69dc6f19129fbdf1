// Package azure is the backend for Azure Blob Storage. See journal/cloud-sources.md.
package azure

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/objects"
	"mete/internal/source/rest"
)

type store struct{ container *container.Client }

// New takes "CONTAINER/NAME". The name is not percent-encoded.
func New(location string, o backend.Options) (backend.Backend, error) {
	client := objects.NewClient(nil, o)
	c, name, key, err := open(location, o, client)
	if err != nil {
		return nil, err
	}
	return &objects.Bucket{Store: store{c}, Client: client, Root: "az://" + name + "/", Key: key, Options: o}, nil
}

// Connect returns the SDK's client for "CONTAINER/NAME" that New would use. It makes one attempt at each request. Pass its errors through Explain.
func Connect(location string, o backend.Options) (*container.Client, error) {
	c, _, _, err := open(location, o, objects.NewClient(nil, o))
	return c, err
}

// open makes the SDK's client, which sends its requests through client, and gives client its endpoint.
func open(location string, o backend.Options, client *objects.Client) (c *container.Client, name, key string, err error) {
	if name, key, err = split(location); err != nil {
		return nil, "", "", err
	}
	options := &container.ClientOptions{}
	options.Transport, options.Retry.MaxRetries = transport{client}, -1 // every attempt must be charged
	if c, err = connect(name, o, client, options); err != nil {
		return nil, "", "", err
	}
	address, _, _ := strings.Cut(c.URL(), "?")
	var ok bool
	if client.Endpoint, ok = objects.ParseEndpoint(address); !ok {
		return nil, "", "", errConnection
	}
	return c, name, key, nil
}

func split(location string) (name, key string, err error) {
	if name, key, _ = strings.Cut(location, "/"); name == "" || strings.ContainsAny(name, ":@?#%.") {
		err = fmt.Errorf("%w: write az://CONTAINER/NAME, with the account in %s or %s", backend.ErrUnsupported, connectionEnv, accountEnv)
	}
	return name, key, err
}

// A transport sends the SDK's requests. Its errors quote no URL, which may hold a signature.
type transport struct{ *objects.Client }

func (t transport) Do(req *http.Request) (*http.Response, error) {
	client := t.Patient
	if req.Context().Value(readKey{}) != nil {
		client = t.Reads
	}
	resp, err := client.Do(req)
	return resp, rest.TransportError(err)
}

// readKey marks the context of a read of chunks.
type readKey struct{}

func value[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}

// versionPrefix keeps an ETag from passing for one that is made of an mtime and a size.
const versionPrefix = "azure:"

// version evens out ETags, which are quoted in headers but not in listings.
func version(etag *azcore.ETag) string {
	if value(etag) == "" {
		return ""
	}
	return versionPrefix + strings.Trim(string(*etag), `"`)
}

func keyOf(name string, p container.BlobProperties, metadata map[string]*string) objects.Key {
	k := objects.Key{Name: name, Size: -1, ETag: version(p.ETag), ModTime: dataset.ModTimeOf(value(p.LastModified))}
	if k.Archived = value(p.AccessTier) == blob.AccessTierArchive; p.ContentLength != nil {
		k.Size = *p.ContentLength
	}
	if len(p.ContentMD5) == md5.Size && value(p.BlobType) == blob.BlobTypeBlockBlob { // other kinds keep their MD5 when they are written to
		k.Checksum = dataset.NewChecksum(dataset.VaultMD5, hex.EncodeToString(p.ContentMD5))
	}
	for field, text := range metadata {
		k.ModTime = cmp.Or(backend.ModTimeIn(field, value(text)), k.ModTime)
		if strings.EqualFold(field, "hdi_isfolder") && strings.EqualFold(value(text), "true") && k.Size == 0 { // a folder of Data Lake Storage, or of BlobFuse
			k.Name = strings.TrimSuffix(name, "/") + "/"
		}
	}
	return k
}

func (s store) List(ctx context.Context, prefix, _, token string) (keys []objects.Key, next string, err error) {
	options := &container.ListBlobsFlatOptions{Include: container.ListBlobsInclude{Metadata: true}}
	if prefix != "" {
		options.Prefix = &prefix
	}
	if token != "" {
		options.Marker = &token
	}
	page, err := s.container.NewListBlobsFlatPager(options).NextPage(ctx)
	if err != nil {
		return nil, "", Explain(err)
	} else if page.Segment == nil { // the SDK takes any other XML for an empty last page
		return nil, "", objects.ErrGarbled
	}
	for _, item := range page.Segment.BlobItems {
		keys = append(keys, keyOf(value(item.Name), value(item.Properties), item.Metadata))
	}
	return keys, value(page.NextMarker), nil
}

func (s store) Head(ctx context.Context, key string) (objects.Key, error) {
	p, err := s.container.NewBlobClient(key).GetProperties(ctx, nil)
	return keyOf(key, container.BlobProperties{ETag: p.ETag, ContentLength: p.ContentLength, ContentMD5: p.ContentMD5, BlobType: p.BlobType, LastModified: p.LastModified,
		AccessTier: (*blob.AccessTier)(p.AccessTier)}, p.Metadata), Explain(err)
}

func (s store) Get(ctx context.Context, key, etag string, off, n int64) (resp *http.Response, served string, err error) {
	var options blob.DownloadStreamOptions
	if n != backend.WholeFile {
		options.Range, ctx = blob.HTTPRange{Offset: off, Count: n}, context.WithValue(ctx, readKey{}, true)
	}
	if etag != "" {
		match := azcore.ETag(`"` + strings.TrimPrefix(etag, versionPrefix) + `"`)
		options.AccessConditions = &blob.AccessConditions{ModifiedAccessConditions: &blob.ModifiedAccessConditions{IfMatch: &match}}
	}
	answer, err := s.container.NewBlobClient(key).DownloadStream(policy.WithCaptureResponse(ctx, &resp), &options)
	return resp, version(answer.ETag), Explain(err)
}

// advice is for the codes that waiting will not cure, whatever their status.
var advice = map[string]string{
	"BlobArchived":                        "the blob is archived; rehydrate it, and run again",
	"BlobUsesCustomerSpecifiedEncryption": "the blob is encrypted with a customer's own key, which mete cannot send",
	"AuthorizationPermissionMismatch":     "this peer needs the role Storage Blob Data Reader, or a signature that allows reading and listing",
	"AuthorizationFailure":                "check the account's network rules, and what any signature allows",
	"PublicAccessNotPermitted":            "the account allows no anonymous readers; give this peer credentials",
	"InvalidResourceName":                 "check the container's name",
}

// Explain reduces one of the SDK's errors to its status and code. The store's message is dropped, as it may quote the signed request.
func Explain(err error) error {
	answer, ok := errors.AsType[*azcore.ResponseError](err)
	if !ok {
		return rest.TransportError(err)
	}
	if answer.RawResponse.Body.Close(); answer.StatusCode < http.StatusMultipleChoices { // Azure reports that request's success by another status
		return objects.ErrGarbled
	}
	r := backend.Refused(answer.RawResponse)
	if r.Code = answer.ErrorCode; advice[r.Code] != "" {
		r.Fatal = fmt.Errorf("%w; %s", backend.ErrDenied, advice[r.Code])
	}
	return r
}
