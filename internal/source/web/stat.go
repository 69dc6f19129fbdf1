package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

func (s *Server) Stamp(ctx context.Context, f dataset.File) (dataset.Hash, error) {
	resp, err := s.do(ctx, http.MethodHead, s.locate(f), http.Header{})
	if err != nil {
		return dataset.Hash{}, naming(s.locate(f), err)
	}
	resp.Body.Close()
	dated := resp.Header.Get("Last-Modified") != "" && !unaskedPage(s.locate(f), resp.Header)
	if !rest.StrongETag(resp.Header.Get("ETag")) && !justWritten(resp.Header) && !dated {
		return backend.Unversioned, nil // a fallback page, which may differ each time
	}
	if !futureTime(resp.Header).IsZero() {
		resp.Header.Del("Last-Modified")
	}
	etag := strings.TrimPrefix(resp.Header.Get("ETag"), "W/")
	return backend.SumOf(s.object(f, resp.Request.URL), resp.ContentLength, etag, resp.Header.Get("Last-Modified")), nil
}

func (s *Server) Stat(ctx context.Context, f dataset.File, o backend.StatOptions) (dataset.File, error) {
	f, resp, err := s.head(ctx, f, o)
	if err != nil {
		return f, err
	}
	h := resp.Header
	if s.tree && s.isMirrored(f, resp.Request.URL) {
		s.onMirror.add([2]string{f.Name, f.Version})
	} else {
		s.noteIfCached(f, resp)
	}
	if f.Size == 0 && !f.Seal {
		err = s.confirmEmpty(ctx, f)
	}
	if err == nil && o.ExactSum && !f.Checksum.Known() {
		f.Checksum, err = s.onePartSum(ctx, f, h)
	}
	if err == nil && !s.tree && f.Name == "" && unaskedPage(&s.base, h) && unaskedPage(&url.URL{Path: s.options.Canonical}, h) {
		f.WebPage = !ofObjectStore(h)
		err = s.checkNoFallback(ctx, f)
	}
	return f, err
}

// formerVersion concerns only our own vault, whose ETags have changed since earlier releases.
func (s *Server) formerVersion(ctx context.Context, f dataset.File) string {
	if !s.ownVault.Load() {
		return f.Version
	} else if !f.Dated {
		return dataset.WithoutSum(f.Version)
	}
	former, err := backend.Insist(ctx, func() (string, error) { // if this fails, the file is read again
		resp, err := s.do(ctx, http.MethodHead, s.locate(f), http.Header{"If-Match": {f.Version}})
		if err != nil {
			return "", err
		}
		resp.Body.Close()
		return resp.Header.Get("Mete-Former-ETag"), nil
	})
	if err != nil && !backend.Fatal(err) { // so that an outage is not waited for again for each file
		s.ownVault.Store(false)
	}
	return cmp.Or(former, f.Version)
}

// checkNoFallback refuses a single file that is only the page with which the server answers for any name.
func (s *Server) checkNoFallback(ctx context.Context, f dataset.File) error {
	other, err := backend.Insist(ctx, func() (dataset.File, error) {
		other, _, err := s.head(ctx, dataset.File{Name: ".mete-absent"}, backend.StatOptions{})
		return other, err
	})
	if backend.Fatal(err) {
		return nil
	} else if err == nil && other.Version == f.Version && other.Size == f.Size {
		return naming(&s.base, fmt.Errorf("%w: it answers with one web page for every name, as during maintenance; try again later, or if that page is the data, give --canonical a name that ends in .html", backend.ErrUnsupported))
	}
	return err
}

// ErrDiverted is for a name that leads to a login or an error page, and not to a file.
var ErrDiverted = fmt.Errorf("%w: it redirects to the web page", backend.ErrUnsupported)

// head fills in the object, size, version and checksum of f, and returns the answer that they came from.
func (s *Server) head(ctx context.Context, f dataset.File, o backend.StatOptions) (dataset.File, *http.Response, error) {
	served, resp, err := s.headOnce(ctx, f, o)
	if resp != nil && keptWeakETag(resp.Header) {
		strong := func(_ dataset.File, h http.Header) bool { return rest.StrongETag(h.Get("ETag")) }
		if past, answer, err := s.headAround(ctx, f, o, resp.Header.Get("ETag"), strong); answer != nil || err != nil {
			return past, answer, err
		}
	}
	return served, resp, err
}

func (s *Server) headOnce(ctx context.Context, f dataset.File, o backend.StatOptions) (dataset.File, *http.Response, error) {
	u := s.locate(f)
	resp, err := s.askAbout(ctx, u, http.Header{"Want-Repr-Digest": {"sha-256=10"}}, o)
	if err != nil {
		return f, nil, naming(u, err)
	}
	resp.Body.Close()
	if f.Object = s.object(f, resp.Request.URL); o.AsServed {
		f.Object = objectAt(resp.Request.URL)
	}
	f.Size, f.Version = resp.ContentLength, resp.Header.Get("ETag")
	if f.Size < 0 && mayBeEmpty(resp.Header) {
		if err := s.confirmEmpty(ctx, f); err == nil {
			f.Size = 0
		} else if !backend.Fatal(err) {
			return f, nil, err
		}
	}
	if !f.Seal {
		own, _ := strconv.ParseInt(resp.Header.Get("Mete-Mtime"), 10, 64)
		f.ModTime = cmp.Or(own, dataset.ModTimeOf(futureTime(resp.Header)), rest.ModTime(resp.Header))
		if s.tree {
			f.Mode = cmp.Or(f.Mode, parseMode(resp.Header.Get("Mete-Mode")))
			s.noteFolderModes(f.Name, resp.Header)
		} else if f.Name == "" {
			s.fileMode.Store(uint32(parseMode(resp.Header.Get("Mete-Mode"))))
		}
	}
	f.Dated = !rest.VersionIsMtime(f) && mayBeDated(resp.Header)
	if md5, _ := rest.ETagSum(f.Version); (md5 != "" || speaksS3(resp.Header)) && rest.IsPlaceholder(f.Version, f.Size) {
		f = rest.WithTime(f, rest.LastModified(resp.Header))
	}
	f.Checksum = webSum(resp.Header, f.Version)
	if f = s.withoutETag(f, resp.Header); speaksS3(resp.Header) {
		f = rest.NoteTime(f, rest.LastModified(resp.Header), fromAWS(resp))
	}
	switch {
	case strings.HasSuffix(resp.Request.URL.Path, "/"), resp.Request.URL.Path == "" && !rest.StrongETag(f.Version):
		err = backend.ErrFolder
	case s.options.Canonical == "" && divertedToPage(u, resp):
		err = fmt.Errorf("%w %s, as for a login; check this peer's credentials, or if that page is the data, see --canonical", ErrDiverted, resp.Request.URL.Path)
	case !rest.StrongETag(f.Version) && justWritten(resp.Header):
		err = errors.New("it was written a moment ago, and has no strong ETag yet")
	case !rest.StrongETag(f.Version):
		err = fmt.Errorf("%w: it gives no strong ETag, so two versions could be mixed; turn ETags on, and compression off, in the server, or give every file a hash and add --ignore-etags", backend.ErrUnsupported)
	case f.Size < 0:
		err = fmt.Errorf("%w: its answer to HEAD has no Content-Length", backend.ErrUnsupported)
	case slices.Equal(resp.Header.Values("Accept-Ranges"), []string{"none"}):
		err = fmt.Errorf("%w: it serves no ranges; %s", backend.ErrUnsupported, rest.NoRangesAdvice)
	case rest.VersionIsMtime(f), f.Written != 0:
		err = rest.OutlastSecond(ctx, resp.Header.Get("Last-Modified"), resp.Header)
	}
	if err == nil && !f.Seal && (s.tree || f.Name == "") {
		s.servedFrom(resp.Request.URL)
		f.Object, err = s.steadyObject(ctx, f, resp.Request.URL)
	}
	return f, resp, naming(u, err)
}

// mayBeEmpty reports whether an answer to HEAD may lack a length only because that is 0, as Apache's do, also where it is a proxy. Its own ETags have the size.
func mayBeEmpty(h http.Header) bool {
	etag := strings.TrimPrefix(h.Get("ETag"), "W/")
	return strings.HasPrefix(etag, `"0-`) || strings.Contains(etag, "-0-") || h.Get("Accept-Ranges") == "bytes"
}

// withoutETag gives a file another version, if its ETag is to be ignored or its server gives only a time.
func (s *Server) withoutETag(f dataset.File, h http.Header) dataset.File {
	switch modified := rest.LastModified(h); {
	case s.options.IgnoreETags && !f.Seal:
		f.Version, f.Dated = rest.AnyETag, true
	case !futureTime(h).IsZero():
		f.Version, f.Dated = rest.Postdated(f.Version), true
	case !rest.StrongETag(f.Version) && !justWritten(h) && !modified.IsZero() && encodingOf(h) == "" && (!f.Seal || f.Version == ""):
		f.Version = rest.NoETag
		f = rest.WithTime(f, modified)
	}
	return f
}

func (s *Server) confirmEmpty(ctx context.Context, f dataset.File) error {
	return naming(s.locate(f), rest.ConfirmEmpty(ctx, func(byteRange string) (io.ReadCloser, error) {
		resp, err := s.askAfter(ctx, http.MethodGet, f, http.Header{"Range": {byteRange}})
		if err != nil {
			return nil, err
		}
		return resp.Body, nil
	}, func() (int64, error) {
		resp, err := s.askAfter(ctx, http.MethodHead, f, http.Header{})
		if err != nil {
			return 0, err
		}
		resp.Body.Close()
		return resp.ContentLength, nil
	}))
}
