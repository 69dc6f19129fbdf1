package sourcetest

import (
	"context"
	"encoding/base64"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/source"
)

const Secret = "hunter2"

func Must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Serve returns the server's URL, with credentials in it and "/" at its end.
func Serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "//", "//ada:"+Secret+"@", 1) + "/"
}

func FolderStore(t *testing.T, dir, url string) Store {
	modified := time.Now().Add(-24 * time.Hour)
	return Store{
		URL: url,
		Put: func(name string, data []byte) {
			path := filepath.Join(dir, name)
			Must(t, os.MkdirAll(filepath.Dir(path), 0o755))
			Must(t, os.WriteFile(path, data, 0o644))
			modified = modified.Add(time.Second) // all that nginx's ETags can tell apart
			Must(t, os.Chtimes(path, modified, modified))
		},
		Mkdir:  func(name string) { Must(t, os.MkdirAll(filepath.Join(dir, name), 0o755)) },
		Remove: func(name string) { Must(t, os.Remove(filepath.Join(dir, name))) },
	}
}

func MustList(t *testing.T, src source.Source) []dataset.File {
	t.Helper()
	listing, err := src.List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return dataset.WithoutFolderModes(listing.Files)
}

func MustRead(t *testing.T, src source.Source, f dataset.File, off, n int64) []byte {
	t.Helper()
	body, err := src.Open(t.Context(), f, off, n)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	b, err := io.ReadAll(body)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func RandomBytes(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func MustPeek(t *testing.T, src source.Source, p source.Page) dataset.Hash {
	t.Helper()
	sum, err := src.Peek(t.Context(), p)
	Must(t, err)
	return sum
}

// Canned answers every request alike. Its headers are names and values in turn.
func Canned(status int, body string, headers ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for i := 0; i < len(headers); i += 2 {
			w.Header().Set(headers[i], headers[i+1])
		}
		w.WriteHeader(status)
		io.WriteString(w, body)
	}
}

const Chunk = 1000

// CountingReader returns a Reader and its charges less its refunds.
func CountingReader(src source.Source) (*source.Reader, *atomic.Int64) {
	books := new(atomic.Int64)
	return &source.Reader{
		Source: src, ChunkSize: Chunk,
		Charge: func(_ context.Context, n int) error { books.Add(int64(n)); return nil },
		Refund: func(n int) { books.Add(-int64(n)) },
	}, books
}

// ListToTheEnd lists as a peer does, and gives up only after far more attempts than any test needs.
func ListToTheEnd(t *testing.T, src source.Source) (l source.Listing, err error) {
	t.Helper()
	attempts := 0
	source.Retry(t.Context(), nil, func() error {
		if l, err = src.List(t.Context()); err != nil && !source.Fatal(err) {
			if attempts++; attempts < 60 {
				return err
			}
			t.Errorf("%d listings, and no end: %v", attempts, err)
		}
		return nil
	})
	return l, err
}

func TempFile(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "file")
	Must(t, os.WriteFile(file, []byte(text), 0o600))
	return file
}

var SomeDigest = base64.StdEncoding.EncodeToString(make([]byte, 32))

const (
	SomeMD5       = "000102030405060708090a0b0c0d0e0f"
	SomeMD5Base64 = "AAECAwQFBgcICQoLDA0ODw=="
)

// MustNew takes at most one Options.
func MustNew(t *testing.T, url string, o ...source.Options) source.Source {
	t.Helper()
	src, err := source.New(t.Context(), url, append(o, source.Options{})[0])
	Must(t, err)
	return src
}

// Fetch returns the whole of a document.
func Fetch(ctx context.Context, d *source.Document, limit int64) ([]byte, error) {
	r, err := d.Open(ctx, limit)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}
