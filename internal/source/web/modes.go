package web

import (
	"context"
	"io/fs"
	"net/http"
	"strconv"
)

// modeIn returns the permissions that 'mete vault' sends with a file or a folder, or 0.
func modeIn(h http.Header) fs.FileMode {
	mode, err := strconv.ParseUint(h.Get("Mete-Mode"), 8, 9)
	if err != nil {
		return 0
	}
	return fs.FileMode(mode)
}

func (s *Server) folderMode(ctx context.Context, prefix string) (fs.FileMode, error) {
	resp, err := s.do(ctx, http.MethodHead, s.at(prefix), http.Header{})
	if err != nil {
		return 0, naming(s.at(prefix), err)
	}
	resp.Body.Close()
	return modeIn(resp.Header), nil
}
