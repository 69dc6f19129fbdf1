package publish

// This file serves a store in memory as S3, Google and Azure would, over pipes, so that faults can lie beneath the real clients and take fake time.

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mete/internal/repo/storage"
	"mete/internal/source"
	"mete/internal/source/sourcetest"
)

// A dialect is one kind of store. It takes objects in one request only.
type dialect struct {
	url, credentials string
	serve            func(m *memory, w http.ResponseWriter, r *http.Request)
	// acknowledge answers a write as the store would, and does nothing.
	acknowledge func(w http.ResponseWriter, r *http.Request)
}

var dialects = map[string]dialect{
	"s3": {"s3://vault/", "[default]\naws_access_key_id=KEY\naws_secret_access_key=SECRET\n", serveS3, acknowledgeS3},
	"gs": {"gs://vault/", "", serveGoogle, acknowledgeGoogle},
	"az": {"az://vault/", "BlobEndpoint=http://store;SharedAccessSignature=sig=first", serveAzure, acknowledgeAzure},
}

// A reply is the answer to one request. It returns nil to hang up.
type reply func(r *http.Request) *http.Response

func recorded(h http.HandlerFunc, r *http.Request) *http.Response {
	w := httptest.NewRecorder()
	h(w, r)
	resp := w.Result()
	resp.ContentLength = int64(w.Body.Len())
	return resp
}

func (d dialect) from(m *memory) reply {
	return func(r *http.Request) *http.Response {
		return recorded(func(w http.ResponseWriter, r *http.Request) { d.serve(m, w, r) }, r)
	}
}

func page(status int, body string, r *http.Request) *http.Response {
	return recorded(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"65a1b2c3-5e"`)
		w.WriteHeader(status)
		io.WriteString(w, body)
	}, r)
}

// options returns those with which the dialect's URL reaches answer. All connections end with the test.
func (d dialect) options(t *testing.T, answer reply) source.Options {
	o := source.Options{Endpoint: "http://store", Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(t.Context(), func() { far.Close() })
		go func() {
			defer far.Close()
			for from := bufio.NewReader(far); ; {
				r, err := http.ReadRequest(from)
				if err != nil {
					return
				}
				body, err := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(body)); err != nil {
					return
				} else if resp := answer(r); resp == nil || resp.Write(far) != nil {
					return
				}
			}
		}()
		return near, nil
	}}
	if d.credentials != "" {
		o.CredentialsFile = sourcetest.TempFile(t, d.credentials)
	}
	return o
}

func (d dialect) open(t *testing.T, answer reply) storage.Store {
	store, err := storage.Open(t.Context(), d.url, d.options(t, answer))
	must(t, err)
	return store
}

// serveByETag serves a request about one object, and returns the status of any refusal.
func serveByETag(m *memory, w http.ResponseWriter, r *http.Request, acknowledge http.HandlerFunc) int {
	key := strings.TrimPrefix(r.URL.Path, "/vault/")
	data, version, err := m.Read(r.Context(), key)
	switch body, _ := io.ReadAll(r.Body); {
	case r.Method == http.MethodPut:
		if m.Swap(r.Context(), key, strings.Trim(r.Header.Get("If-Match"), `"`), body) != nil {
			return http.StatusPreconditionFailed
		}
	case err != nil:
		return http.StatusNotFound
	case r.Method == http.MethodDelete:
		_ = m.Delete(r.Context(), key)
	default:
		w.Header().Set("ETag", `"`+version+`"`)
		w.Write(data)
		return 0
	}
	acknowledge(w, r)
	return 0
}

// entries formats each object's key and size.
func (m *memory) entries(format string) (all []string) {
	_ = m.List(context.Background(), func(o storage.Object) error {
		all = append(all, fmt.Sprintf(format, o.Key, o.Size))
		return nil
	})
	return all
}

func acknowledgeS3(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", `"etag"`) }

func serveS3(m *memory, w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Has("list-type") {
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", strings.Join(m.entries("<Contents><Key>%s</Key><Size>%d</Size></Contents>"), ""))
	} else if status := serveByETag(m, w, r, acknowledgeS3); status != 0 {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", map[int]string{404: "NoSuchKey", 412: "PreconditionFailed"}[status])
	}
}

func acknowledgeAzure(w http.ResponseWriter, r *http.Request) {
	w.WriteHeader(map[string]int{http.MethodPut: http.StatusCreated, http.MethodDelete: http.StatusAccepted}[r.Method])
}

func serveAzure(m *memory, w http.ResponseWriter, r *http.Request) {
	if r.URL.Query().Get("comp") == "list" {
		fmt.Fprintf(w, "<EnumerationResults><Blobs>%s</Blobs></EnumerationResults>",
			strings.Join(m.entries("<Blob><Name>%s</Name><Properties><Content-Length>%d</Content-Length></Properties></Blob>"), ""))
	} else if status := serveByETag(m, w, r, acknowledgeAzure); status != 0 {
		w.Header().Set("X-Ms-Error-Code", map[int]string{404: "BlobNotFound", 412: "ConditionNotMet"}[status])
		w.WriteHeader(status)
	}
}

func acknowledgeGoogle(w http.ResponseWriter, _ *http.Request) {
	io.WriteString(w, `{"generation": "1"}`)
}

func serveGoogle(m *memory, w http.ResponseWriter, r *http.Request) {
	key, named := strings.CutPrefix(r.URL.Path, "/storage/v1/b/vault/o/")
	data, version, err := m.Read(r.Context(), key)
	switch {
	case r.Method == http.MethodPost:
		_, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
		parts := multipart.NewReader(r.Body, params["boundary"])
		var object struct{ Name string }
		part, _ := parts.NextPart()
		json.NewDecoder(part).Decode(&object)
		part, _ = parts.NextPart()
		data, _ = io.ReadAll(part)
		if m.Swap(r.Context(), object.Name, strings.TrimPrefix(r.URL.Query().Get("ifGenerationMatch"), "0"), data) != nil {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		acknowledgeGoogle(w, r)
	case !named:
		fmt.Fprintf(w, `{"kind": "storage#objects", "items": [%s]}`, strings.Join(m.entries(`{"name": "%s", "size": "%d"}`), ","))
	case err != nil:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodDelete:
		_ = m.Delete(r.Context(), key)
	default:
		w.Header().Set("X-Goog-Generation", version)
		w.Write(data)
	}
}
