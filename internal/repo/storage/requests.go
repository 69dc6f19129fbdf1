package storage

// This file has the rules by which every bucket's requests are repeated, and their errors explained.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"mete/internal/source/backend"
)

// listing names a request for a page of keys.
const listing = "listing the repository"

// mostDoubts is how often a request is repeated after refusals that may be an accident, and may as well be the store's last word.
const mostDoubts = 9

// persist makes a request until it succeeds or is refused for good, however long an outage lasts. what names the request.
func persist(ctx context.Context, what string, request func() error) error {
	for failures, doubts := 0, 0; ; failures++ {
		err := request()
		if err == nil {
			return nil
		}
		if refusal, refused := errors.AsType[*backend.Refusal](err); refused && doubtful(refusal) && doubts < mostDoubts {
			doubts, err = doubts+1, bare(refusal)
		} else if backend.Fatal(err) || refused && lasts(refusal) {
			return explain(what, err)
		}
		if err := backend.Pause(ctx, backend.OnRetry(ctx), fmt.Errorf("%s: %w", what, err), failures); err != nil {
			return err
		}
	}
}

// googleAbsent stands in for the code that Google's "not found" lacks.
const googleAbsent = "notFound"

// These are the stores' names for some errors.
var (
	absentCodes   = map[string]bool{"NoSuchKey": true, "BlobNotFound": true, googleAbsent: true}
	noBucketCodes = map[string]bool{"NoSuchBucket": true, "ContainerNotFound": true}
	// An upload was damaged on its way.
	damageCodes = map[string]bool{"BadDigest": true, "XAmzContentChecksumMismatch": true, "XAmzContentSHA256Mismatch": true, "Crc64Mismatch": true, "Md5Mismatch": true}
	// An upload's parts are gone, as when another upload of the same key has swept them away.
	sweptCodes = map[string]bool{"NoSuchUpload": true, "InvalidBlockList": true}
	// A conflict is with another request that is under way. "Conflict" is the AWS SDK's name for no code.
	raceCodes = map[string]bool{"": true, "Conflict": true, "ConditionalRequestConflict": true, "OperationAborted": true}
)

// doubtful is true of a damaged upload, and of a "not found" that is not in the store's words, as from a proxy that has no route for a moment.
func doubtful(r *backend.Refusal) bool {
	return damageCodes[r.Code] || r.Status == http.StatusNotFound && !absentCodes[r.Code] && !noBucketCodes[r.Code] && !sweptCodes[r.Code]
}

// lasts is true of the refusals that only writes meet, and that no wait will cure: the store is full, or the object is there, or is locked.
func lasts(r *backend.Refusal) bool {
	return r.Status == http.StatusInsufficientStorage || r.Status == http.StatusConflict && !raceCodes[r.Code]
}

// bare leaves out a refusal's advice, which is for readers.
func bare(r *backend.Refusal) error { return &backend.Refusal{Status: r.Status, Code: r.Code} }

var errDenied = errors.New("access is denied")

// explain turns an error that a backend has explained into one of this package's.
func explain(what string, err error) error {
	r, refused := errors.AsType[*backend.Refusal](err)
	switch {
	case err == nil:
		return nil
	case !refused || errors.Is(err, backend.ErrProxyDenied):
		return fmt.Errorf("%s: %w", what, err)
	case r.Status == http.StatusPreconditionFailed && r.Code != "LeaseIdMissing" || r.Code == "BlobAlreadyExists":
		return fmt.Errorf("%s: %w", what, ErrCondition)
	case sweptCodes[r.Code]:
		return backend.Mark(fmt.Errorf("%s: %v", what, bare(r)), ErrStartAgain)
	case absentCodes[r.Code]:
		return fmt.Errorf("%s: %w", what, ErrAbsent)
	case r.Status == http.StatusNotFound:
		return fmt.Errorf("%s: %v; check the URL, or make the bucket first", what, bare(r))
	case r.Status == http.StatusNotImplemented:
		return fmt.Errorf("%s: %v; a repository needs a store that has conditional writes", what, bare(r))
	case r.Status == http.StatusForbidden || r.Status == http.StatusUnauthorized:
		err = fmt.Errorf("%s: %v; check that these credentials may list, read and write below the URL, and for --forget delete there too", what, bare(r))
		if r.Status == http.StatusForbidden {
			return backend.Mark(err, errDenied)
		}
		return err
	}
	return fmt.Errorf("%s: %v", what, bare(r))
}

// swapError allows for a store that answers "not found" to a version of an object that is gone.
func swapError(version string, err error) error {
	if version != "" && errors.Is(err, ErrAbsent) {
		return ErrCondition
	}
	return err
}

// deleteError allows for an object that is gone already.
func deleteError(err error) error {
	if errors.Is(err, ErrAbsent) {
		return nil
	}
	return err
}

// A getter makes a Store's Read and Open of the one request that they share.
type getter func(ctx context.Context, key string) (body io.ReadCloser, version string, err error)

func (get getter) Open(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, err := get(ctx, key)
	return body, explain("reading "+key, err)
}

func (get getter) Read(ctx context.Context, key string) (data []byte, version string, err error) {
	err = persist(ctx, "reading "+key, func() (err error) {
		var body io.ReadCloser
		if body, version, err = get(ctx, key); err != nil {
			return err
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})
	return data, version, err
}
