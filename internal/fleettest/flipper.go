package fleettest

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
)

// A Flipper changes a bit in some of the answers that pass through it.
type Flipper struct {
	mu      sync.Mutex
	hits    func(path string, from, to int) (at int, ok bool) // nil flips nothing
	readers []string                                          // who has been sent a flipped bit
	served  map[string]int                                    // bytes, by path
	heads   int                                               // but for the seal
}

// Once flips the next answer for a path of this ending that has between least and most bytes.
func (f *Flipper) Once(ending string, least, most int) {
	flipped := false
	f.Set(func(path string, from, to int) (int, bool) {
		hit := !flipped && strings.HasSuffix(path, ending) && least <= to-from && to-from <= most
		flipped = flipped || hit
		return from, hit
	})
}

// Always flips one byte of a file for every reader, as a cache with a bad copy would.
func (f *Flipper) Always(ending string, at int) {
	f.Set(func(path string, from, to int) (int, bool) {
		return at, strings.HasSuffix(path, ending) && from <= at && at < to
	})
}

// Set has hits choose the byte to flip in each range that is read, and clears the tally. nil flips nothing.
func (f *Flipper) Set(hits func(string, int, int) (int, bool)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hits, f.readers, f.served, f.heads = hits, nil, map[string]int{}, 0
}

// Tally returns who was sent a flipped bit, the bytes asked for by path, and the number of HEAD requests for data.
func (f *Flipper) Tally() (readers []string, served map[string]int, heads int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.readers), maps.Clone(f.served), f.heads
}

// Serve is an Interceptor.
func (f *Flipper) Serve(w http.ResponseWriter, r *http.Request, vault http.Handler) {
	var from, last int
	_, notRanged := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &from, &last)
	f.mu.Lock()
	if r.Method == http.MethodHead && !strings.HasSuffix(r.URL.Path, ".seal") {
		f.heads++
	}
	if notRanged == nil {
		if f.served == nil {
			f.served = map[string]int{}
		}
		f.served[r.URL.Path] += last + 1 - from
	}
	if notRanged == nil && f.hits != nil {
		if at, ok := f.hits(r.URL.Path, from, last+1); ok {
			reader, _, _ := r.BasicAuth()
			f.readers, w = append(f.readers, reader), &FlippedAnswer{w, at - from}
		}
	}
	f.mu.Unlock()
	vault.ServeHTTP(w, r)
}

// A FlippedAnswer changes one bit of a body.
type FlippedAnswer struct {
	http.ResponseWriter
	Until int // bytes before the one to flip
}

func (a *FlippedAnswer) Write(data []byte) (int, error) {
	if 0 <= a.Until && a.Until < len(data) {
		data = slices.Clone(data)
		data[a.Until] ^= 1
	}
	a.Until -= len(data)
	return a.ResponseWriter.Write(data)
}

func (a *FlippedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

// OfferSum adds a checksum of data to the vault's answers to HEAD. kind is "digest" for SHA-256, or "md5"; any other adds none.
func OfferSum(kind string, data []byte, vault http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodHead:
		case kind == "digest":
			sum := sha256.Sum256(data)
			w.Header().Set("Repr-Digest", "sha-256=:"+base64.StdEncoding.EncodeToString(sum[:])+":")
		case kind == "md5":
			sum := md5.Sum(data)
			w.Header().Set("Content-MD5", base64.StdEncoding.EncodeToString(sum[:]))
		}
		vault.ServeHTTP(w, r)
	})
}
