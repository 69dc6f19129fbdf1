package rest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
)

// RangeHeader asks for n bytes from off.
func RangeHeader(off, n int64) string { return fmt.Sprintf("bytes=%d-%d", off, off+n-1) }

// rangeOf returns the range that a request asks for, if any. Azure's SDK has a header of its own for that, which it spells in lower case.
func rangeOf(r *http.Request) string {
	return cmp.Or(r.Header.Get("Range"), strings.Join(map[string][]string(r.Header)["x-ms-range"], ","))
}

// contentRangeFor returns the Content-Range that answers a request for a range of a file.
func contentRangeFor(r *http.Request, size string) string {
	return strings.Replace(rangeOf(r), "=", " ", 1) + "/" + size
}

// beginsRange reports whether a Content-Range answers a request for a range of a file, in whole or in part.
func beginsRange(contentRange string, r *http.Request, size string) bool {
	var first, last int64
	_, err := fmt.Sscanf(rangeOf(r), "bytes=%d-%d", &first, &last)
	return err == nil && lengthSent(contentRange, first, last+1-first) > 0 && strings.HasSuffix(contentRange, "/"+size)
}

// StrongETag reports whether an ETag promises identical bytes.
func StrongETag(etag string) bool { return etag != "" && !strings.HasPrefix(etag, "W/") }

// lengthSent returns how many of n bytes from off a Content-Range has, or 0 unless it begins there and has no others.
func lengthSent(contentRange string, off, n int64) int64 {
	rest, begins := strings.CutPrefix(contentRange, fmt.Sprintf("bytes %d-", off))
	digits, _, ends := strings.Cut(rest, "/")
	if last, err := strconv.ParseUint(digits, 10, 63); begins && ends && err == nil && int64(last) >= off && int64(last) < off+n {
		return int64(last) + 1 - off
	}
	return 0
}

// Short returns backend.Answer.Short for an answer that CheckRange has passed.
func Short(resp *http.Response, off, n int64) int64 {
	if resp.StatusCode != http.StatusPartialContent {
		return 0
	}
	return lengthSent(resp.Header.Get("Content-Range"), off, n) % n
}

// CheckRange confirms that an answer holds what was asked for, or the start of that, as RFC 9110 allows. A server may
// ignore If-Match or Range, so what it says it sent is what counts. A length of -1 is unknown.
func CheckRange(f dataset.File, off, n int64, etag, contentRange string, length int64) error {
	if backend.Pinned(f) && !StrongETag(etag) {
		return fmt.Errorf("%w: it sent bytes without a strong ETag, so their version is unknown", backend.ErrUnsupported)
	}
	if backend.Pinned(f) && etag != f.Version {
		return fmt.Errorf("%w: version %s became %s; run again to sync the new one", backend.ErrChanged, f.Version, etag)
	}
	_, total, _ := strings.Cut(contentRange, "/")
	size, err := strconv.ParseInt(total, 10, 64)
	if contentRange == "" && length == 0 { // nginx ignores the range of an empty file
		size, err = 0, nil
	}
	if err == nil && size != f.Size && !f.Seal { // a seal's Size may have been cut down to its table
		return fmt.Errorf("%w: its size was %d and is now %d; run again to sync the new version", backend.ErrChanged, f.Size, size)
	}
	if contentRange == "" && off == 0 && length == n && n == f.Size {
		return nil // the whole file, as asked
	}
	if contentRange == "" {
		return rangesIgnored(f)
	}
	if sent := lengthSent(contentRange, off, n); sent == 0 || err != nil && total != "*" || length >= 0 && length != sent {
		return fmt.Errorf("%w: asked for %d bytes from %d, it sent %q with a Content-Length of %d", backend.ErrUnsupported, n, off, contentRange, length)
	}
	return nil
}

// NoRangesAdvice is the way on from a server that serves only whole files, of any size.
const NoRangesAdvice = "turn them on in the server, or download the data once and serve it with 'mete vault'"

// ErrRangeIgnored marks the error for an answer that has a whole file in place of a range.
var ErrRangeIgnored = errors.New("the range was ignored")

// rangesIgnored offers to make the file one chunk, if a peer can hold that. One peer then reads it whole, for all.
func rangesIgnored(f dataset.File) error {
	err := backend.Mark(fmt.Errorf("%w: it ignores range requests; %s", backend.ErrUnsupported, NoRangesAdvice), ErrRangeIgnored)
	if f.Size <= dataset.HugePiece && !f.Seal {
		return fmt.Errorf("%w; or if no file is larger than this one, give every peer --chunk-size=%d, and each file is read whole", err, f.Size)
	}
	return err
}

var errTooLong = fmt.Errorf("%w: it sends more bytes than its Content-Range says; have the server, and any proxy, serve ranges as they are stored", backend.ErrUnsupported)

// CompressedError refuses a range that was compressed on its way.
func CompressedError(encoding string) error {
	return fmt.Errorf("%w: it sends ranges with the Content-Encoding %q, though the file has another; turn compression off in the server, and in any proxy", backend.ErrUnsupported, encoding)
}

// AtEnd reports an error unless r has nothing more.
func AtEnd(r io.Reader) error {
	switch _, err := io.ReadFull(r, make([]byte, 1)); err {
	case io.EOF:
		return nil
	case nil:
		return errTooLong
	default:
		return fmt.Errorf("the vault's answer was cut off: %w", err)
	}
}

// errNotEmpty is for a file of no bytes that has a first one. No later read would show that, as none is made.
var errNotEmpty = fmt.Errorf("%w: its answer to HEAD says that the file is empty, but it is not; have the server give the file's own Content-Length", backend.ErrUnsupported)

// ConfirmEmpty checks a file whose HEAD gave no bytes. get asks for the first, which costs no chunk if there is none.
// If one comes, size repeats the HEAD, to tell a file that is being uploaded from a broken server.
func ConfirmEmpty(ctx context.Context, get func(byteRange string) (io.ReadCloser, error), size func() (int64, error)) error {
	body, err := backend.Insist(ctx, func() (io.ReadCloser, error) { return get(RangeHeader(0, 1)) })
	if backend.RefusedWith(err, http.StatusRequestedRangeNotSatisfiable) {
		return nil
	} else if err != nil {
		return err
	}
	defer body.Close()
	if err = AtEnd(body); !errors.Is(err, errTooLong) {
		return err
	}
	now, err := backend.Insist(ctx, size)
	if backend.Absent(err) || err == nil && now > 0 {
		return backend.ErrUnsteady
	}
	return cmp.Or(err, errNotEmpty)
}
