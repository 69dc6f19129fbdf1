package web

import (
	"context"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
)

// parseMode reads permissions as 'mete vault' sends them. It returns 0 for anything else.
func parseMode(octal string) fs.FileMode {
	mode, err := strconv.ParseUint(octal, 8, 9)
	if err != nil {
		return 0
	}
	return fs.FileMode(mode)
}

// noteFolderModes keeps what the answer about a file says of the folders above it.
func (s *Server) noteFolderModes(name string, h http.Header) {
	for _, mode := range slices.Backward(strings.Fields(h.Get("Mete-Folder-Modes"))) {
		if name != "" {
			name, _ = path.Split(strings.TrimSuffix(name, "/"))
			s.folderModes.Store(name, parseMode(mode))
		}
	}
}

func (s *Server) folderMode(_ context.Context, prefix string) (fs.FileMode, error) {
	noted, _ := s.folderModes.Load(prefix)
	mode, _ := noted.(fs.FileMode)
	return mode, nil
}
