package web

import (
	"context"
	"net/http"
	"net/url"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// openWhole reads all of a file, unless it has the edition that the caller holds. A conditional GET settles that in
// one round trip. Where the server gives no ETag, has ignored the condition, or has said too little with a 304, a HEAD comes first.
func (s *Server) openWhole(ctx context.Context, u *url.URL) (*backend.Answer, error) {
	get := func() (*backend.Answer, error) {
		resp, err := s.askWhole(ctx, http.MethodGet, u, http.Header{})
		if err != nil {
			return nil, err
		}
		return wholeAnswer(resp)
	}
	held, _ := backend.Held(ctx)
	if held.Tag == "" || s.ignoresTags.Load() {
		return backend.GetChanged(ctx, func() (backend.Edition, error) {
			resp, err := s.askWhole(ctx, http.MethodHead, u, http.Header{})
			if err != nil {
				return backend.Edition{}, err
			}
			resp.Body.Close()
			return editionOf(resp), nil
		}, get)
	}
	resp, err := s.askWhole(ctx, http.MethodGet, u, http.Header{"If-None-Match": {held.Tag}})
	if err != nil {
		return nil, err
	}
	now := editionOf(resp)
	same := held.Same(now)
	if resp.StatusCode != http.StatusNotModified {
		s.ignoresTags.CompareAndSwap(false, same)
		return wholeAnswer(resp)
	}
	if resp.Body.Close(); same {
		return nil, backend.ErrUnchanged
	} else if now.Tag == "" || now.Written.IsZero() && !held.Written.IsZero() && !held.Proves {
		s.ignoresTags.Store(true)
		return backend.FollowUp(ctx, func() (*backend.Answer, error) { return s.openWhole(ctx, u) })
	}
	return backend.FollowUp(ctx, get) // another file has that ETag, or this one was written again under it
}

func wholeAnswer(resp *http.Response) (*backend.Answer, error) {
	return rest.WholeFile(resp.Body, encodingOf(resp.Header), editionOf(resp))
}

func editionOf(resp *http.Response) backend.Edition {
	h, at := resp.Header, resp.Request.URL
	f := dataset.File{Size: resp.ContentLength, Version: h.Get("ETag"), Dated: mayBeDated(h)}
	proves := rest.StrongETag(f.Version) && rest.VersionIsUnique(f) && (!speaksS3(h) || fromAWS(resp))
	return backend.Edition{Object: at.Host + at.Path, Tag: f.Version, Size: f.Size, Written: rest.LastModified(h), Proves: proves}
}
