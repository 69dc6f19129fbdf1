package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"

	"mete/internal/disk"
	"mete/internal/source/backend"
)

// ErrReadOnly refuses a URL to which mete cannot write.
var ErrReadOnly = errors.New("a repository can be changed only in a folder, or at an s3://, gs:// or az:// URL; for a web server, give the folder that it serves")

// Open returns the store at a path, or at an s3://, gs:// or az:// URL that ends in "/". It writes nothing.
func Open(ctx context.Context, rawURL string, o backend.Options) (Store, error) {
	if path, ok := backend.LocalPath(rawURL); ok {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		return NewFolder(disk.OS, path)
	}
	switch scheme, location := backend.InStore(rawURL); scheme {
	case "s3":
		return openS3(ctx, location, o)
	case "gs":
		return openGoogle(location, o)
	case "az":
		return openAzure(location, o)
	}
	return nil, ErrReadOnly
}

// The rest of this file is what the stores have in common.

// Every temporary file or object lies beside the object that it is for, as KEY.ID.tmp.
var tempName = regexp.MustCompile(`^(.+)\.[0-9A-Za-z-]{26,}\.tmp$`)

func tempKey(key, id string) string { return key + "." + id + ".tmp" }

// objectOf describes an entry of a listing.
func objectOf(key string, size int64) Object {
	o := Object{Key: key, Size: size}
	if strings.HasSuffix(key, ".tmp") {
		if match := tempName.FindStringSubmatch(key); match != nil {
			o.TempOf = match[1]
		}
	}
	return o
}

// visitKey passes on a key that a bucket has listed below a prefix, unless it only marks a folder.
func visitKey(visit func(Object) error, prefix, key string, size int64) error {
	if key, below := strings.CutPrefix(key, prefix); below && key != "" && !(strings.HasSuffix(key, "/") && size == 0) {
		return visit(objectOf(key, size))
	}
	return nil
}

// The headers with which objects are served. Only what Swap writes ever changes.
const (
	objectType, objectCaching   = "application/octet-stream", "max-age=31536000, immutable"
	swappedType, swappedCaching = "application/json", "no-cache"
)

// classify turns an error that a backend has explained into one of this package's. what names the request.
func classify(what string, err error) error {
	refusal, refused := errors.AsType[*backend.Refusal](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, context.Canceled):
		return err
	case !refused && backend.Fatal(err):
		return fmt.Errorf("%s: %w", what, err)
	case refused && (refusal.Status == http.StatusPreconditionFailed || refusal.Code == "BlobAlreadyExists"):
		return fmt.Errorf("%s: %w", what, ErrCondition)
	case !backend.Fatal(err) || passingCodes[refusal.Code]:
		return backend.Mark(fmt.Errorf("%s: %v", what, err), ErrTransient)
	}
	// The backends' advice is for readers.
	bare := backend.Refusal{Status: refusal.Status, Code: refusal.Code}
	switch {
	case refusal.Status == http.StatusNotFound && refusal.Code != "NoSuchBucket" && refusal.Code != "ContainerNotFound":
		return fmt.Errorf("%s: %w", what, ErrAbsent)
	case refusal.Status == http.StatusNotFound:
		return fmt.Errorf("%s: %v; check the URL, or make the bucket first", what, &bare)
	case refusal.Status == http.StatusNotImplemented:
		return fmt.Errorf("%s: %v; a repository needs a store that has conditional writes", what, &bare)
	case refusal.Status == http.StatusForbidden || refusal.Status == http.StatusUnauthorized:
		return fmt.Errorf("%s: %v; check that these credentials may list, read and write below the URL, and for --forget delete there too", what, &bare)
	}
	return fmt.Errorf("%s: %v", what, &bare)
}

// passingCodes are for an upload that was damaged on its way, or whose parts another upload of the same key has swept away.
var passingCodes = map[string]bool{"BadDigest": true, "XAmzContentChecksumMismatch": true, "XAmzContentSHA256Mismatch": true, "NoSuchUpload": true,
	"Crc64Mismatch": true, "Md5Mismatch": true, "InvalidBlockList": true}

// swapError is classify for a Swap. A store may answer "not found" to a version of an object that is gone.
func swapError(key, version string, err error) error {
	if err = classify("writing "+key, err); version != "" && errors.Is(err, ErrAbsent) {
		return ErrCondition
	}
	return err
}

// deleteError is classify for a Delete.
func deleteError(key string, err error) error {
	if err = classify("deleting "+key, err); !errors.Is(err, ErrAbsent) {
		return err
	}
	return nil
}

// A getter makes a Store's Read and Open of the one request that they share.
type getter func(ctx context.Context, key string) (body io.ReadCloser, version string, err error)

func (get getter) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, err := get(ctx, key)
	return body, classify("reading "+key, err)
}

func (get getter) Read(ctx context.Context, key string) ([]byte, string, error) {
	body, version, err := get(ctx, key)
	if err != nil {
		return nil, "", classify("reading "+key, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil {
		return nil, "", backend.Mark(fmt.Errorf("reading %s: %w", key, err), ErrTransient)
	} else if version == "" {
		return nil, "", fmt.Errorf("reading %s: the store gives it no version; a repository needs a store that has conditional writes", key)
	}
	return data, version, nil
}
