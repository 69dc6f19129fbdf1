package source

import (
	"net/url"
	"path/filepath"

	"mete/internal/source/backend"
	"mete/internal/source/hf"
	"mete/internal/source/web"
)

// SamePlace reports whether two URLs name the same data, and differ only in their spelling or their credentials.
func SamePlace(a, b string) bool { return plainSpelling(a) == plainSpelling(b) }

func plainSpelling(rawURL string) string {
	if path, ok := LocalPath(rawURL); ok {
		for _, step := range []func(string) (string, error){filepath.EvalSymlinks, filepath.Abs, filepath.EvalSymlinks} { // Abs alone would misread "link/.."
			if plainer, err := step(path); err == nil {
				path = plainer
			}
		}
		return path
	}
	if scheme, location := backend.InStore(rawURL); scheme == "hf" {
		return hf.PlainSpelling(location)
	} else if u, err := url.Parse(rawURL); scheme == "" && err == nil { // a store's keys have one spelling
		return web.PlainSpelling(*u)
	}
	return rawURL
}
