package web

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// headRefusals are how a server may refuse the method, and not the file. A presigned URL is signed for GET alone.
var headRefusals = []int{http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented}

// sendHead sends a HEAD. If a single file refuses that, the same answer is made of a GET of its first byte.
// A tree's files are not asked so, as every peer would then pay a chunk for each.
func (s *Server) sendHead(ctx context.Context, u *url.URL, header http.Header) (*http.Response, error) {
	resp, err := s.sendBy(ctx, &s.patient, http.MethodHead, u, header.Clone())
	refusal, ok := errors.AsType[*backend.Refusal](err)
	switch {
	case !ok || !backend.Fatal(err) || !slices.Contains(headRefusals, refusal.Status):
		return resp, err
	case s.tree && refusal.Status >= http.StatusMethodNotAllowed:
		return nil, fmt.Errorf("%w; with --seal, no HEAD is needed", err)
	case s.tree || u.String() != s.at("").String():
		return nil, err
	}
	header.Set("Range", rest.RangeHeader(0, 1))
	err = backend.Probe(ctx, func() (err error) {
		resp, err = s.sendBy(ctx, &s.patient, http.MethodGet, u, header)
		return err
	})
	if backend.RefusedWith(err, http.StatusRequestedRangeNotSatisfiable) {
		return nil, fmt.Errorf("%w: it refuses HEAD, and the file is empty, so its version is unknown", backend.ErrUnsupported)
	} else if err != nil || resp.StatusCode != http.StatusPartialContent {
		return resp, err
	}
	io.CopyN(io.Discard, s.options.Traffic.Body(resp.Body, 0), 2) // to its end, so that the connection is kept
	total, _ := strings.CutPrefix(resp.Header.Get("Content-Range"), "bytes 0-0/")
	if resp.ContentLength, err = strconv.ParseInt(total, 10, 64); err != nil {
		resp.ContentLength = -1
	}
	for name := range resp.Header {
		if name == "Content-Md5" || strings.HasPrefix(name, "X-Amz-Checksum-") { // these may be of the one byte
			resp.Header.Del(name)
		}
	}
	return resp, nil
}
