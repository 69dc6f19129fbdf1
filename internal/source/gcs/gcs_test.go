package gcs_test

import (
	"bytes"
	"compress/gzip"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/checksum"
	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/backend"
	. "mete/internal/source/sourcetest"
)

func TestMain(m *testing.M) {
	os.Setenv("GOOGLE_CLOUD_PROJECT", "payer")
	Main(m)
}

// credentials returns a file whose tokens come from an issuer.
func credentials(t *testing.T, issuer http.Handler) string {
	return TempFile(t, "\uFEFF"+fmt.Sprintf(`{"type":"authorized_user","client_id":"a","client_secret":"b","refresh_token":%q,"token_uri":%q}`, Secret, Listen(t, issuer)))
}

func crcOf(data []byte) dataset.Checksum {
	return dataset.NewChecksum(dataset.CRC32C, fmt.Sprintf("%08x", crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))))
}

func md5Of(data []byte) dataset.Checksum {
	return dataset.NewChecksum(dataset.StoreMD5, fmt.Sprintf("%x", md5.Sum(data)))
}

var mock = Mock{
	Store: func(t *testing.T, s *Objects, endpoint string) Store {
		issuer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			Canned(200, `{"access_token":"`+r.FormValue("refresh_token")+`","expires_in":3600}`, "Content-Type", "application/json")(w, r)
		})
		st := s.Store("gs://bucket/", source.Options{Endpoint: endpoint, CredentialsFile: credentials(t, issuer), Dial: OnlyLoopback(t)})
		st.Sum = crcOf
		return st
	},
	Handler: func(_ *testing.T, s *Objects) http.Handler {
		type resource struct {
			Name       string `json:"name"`
			Size       int    `json:"size,string"`
			Generation int64  `json:"generation,string"`
			CRC        []byte `json:"crc32c"`
		}
		describe := func(o Object) resource {
			return resource{o.Name, len(o.Data), o.Generation, binary.BigEndian.AppendUint32(nil, crc32.Checksum(o.Data, crc32.MakeTable(crc32.Castagnoli)))}
		}
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			name, one := strings.CutPrefix(r.URL.Path, "/storage/v1/b/bucket/o/")
			o, found := s.Get(name)
			switch q := r.URL.Query(); {
			case r.Header.Get("Authorization") != "Bearer "+Secret:
				w.WriteHeader(401)
			case !one:
				page, next := s.Page(q.Get("prefix"), max(q.Get("startOffset"), q.Get("pageToken")))
				var items []resource
				for _, o := range page {
					items = append(items, describe(o))
				}
				json.NewEncoder(w).Encode(map[string]any{"kind": "storage#objects", "items": items, "nextPageToken": next})
			case !found:
				w.WriteHeader(404)
			case q.Get("alt") != "media":
				json.NewEncoder(w).Encode(describe(o))
			case q.Has("ifGenerationMatch") && q.Get("ifGenerationMatch") != fmt.Sprint(o.Generation):
				w.WriteHeader(412)
			default:
				w.Header().Set("X-Goog-Generation", fmt.Sprint(o.Generation))
				s.Serve(w, r, o)
			}
		})
	},
}

func TestConformance(t *testing.T) {
	t.Parallel()
	mock.Suite(t)
}

// The emulator ignores ifGenerationMatch, so a change shows only in the answer.
func TestEmulator(t *testing.T) {
	t.Parallel()
	address := StartEmulator(t, nil, "fake-gcs-server", "-scheme", "http", "-backend", "memory", "-host", "127.0.0.1", "-port")
	send := func(t *testing.T, method, path string, body []byte) {
		req, _ := http.NewRequest(method, "http://"+address+path, bytes.NewReader(body))
		resp, err := http.DefaultClient.Do(req)
		Must(t, err)
		if resp.Body.Close(); resp.StatusCode >= 300 {
			t.Fatalf("%s %s: %s", method, path, resp.Status)
		}
	}
	var buckets atomic.Int64
	start := func(t *testing.T, encoding string) Store {
		bucket := fmt.Sprint("bucket", buckets.Add(1))
		send(t, "POST", "/storage/v1/b", fmt.Appendf(nil, `{"name":%q}`, bucket))
		put := func(name string, data []byte) {
			send(t, "POST", "/upload/storage/v1/b/"+bucket+"/o?uploadType=media&contentEncoding="+encoding+"&name="+url.QueryEscape(name), data)
		}
		return Store{URL: "gs://" + bucket + "/", Options: source.Options{Endpoint: address, Dial: OnlyLoopback(t)}, Sum: md5Of, Put: put,
			Mkdir:  func(name string) { put(name+"/", nil) },
			Remove: func(name string) { send(t, "DELETE", "/storage/v1/b/"+bucket+"/o/"+url.PathEscape(name), nil) }}
	}
	Suite(t, func(t *testing.T) Store { return start(t, "") })

	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	w.Write(RandomBytes(1000))
	w.Close()
	st := start(t, "gzip")
	st.Put("packed", packed.Bytes())
	src := MustNew(t, st.URL+"packed", st.Options)
	if !bytes.Equal(MustRead(t, src, MustList(t, src)[0], 5, 500), packed.Bytes()[5:505]) {
		t.Error("a compressed object does not come as it is stored")
	}
}

func TestRequesterPays(t *testing.T) {
	t.Parallel()
	o := source.Options{Dial: OnlyLoopback(t), Endpoint: Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("userProject") != "payer" {
			http.Error(w, "Bucket is a requester pays bucket but no user project provided.", 400)
			return
		}
		fmt.Fprint(w, `{"name":"a","size":"1","generation":"1"}`)
	}))}
	if _, err := MustNew(t, "gs://bucket/a", o).List(t.Context()); !source.Fatal(err) || !strings.Contains(err.Error(), "--requester-pays") {
		t.Errorf("without the flag: %v", err)
	}
	o.RequesterPays = true
	MustList(t, MustNew(t, "gs://bucket/a", o))
}

func TestReadWithoutAToken(t *testing.T) {
	t.Parallel()
	unreached := Listen(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("sent %s %s", r.Method, r.URL) }))
	for status, final := range map[int]bool{307: true, 400: true, 429: false, 503: false} {
		o := source.Options{Endpoint: unreached, Dial: OnlyLoopback(t), CredentialsFile: credentials(t, Canned(status, Secret, "Location", unreached))}
		_, err := MustNew(t, "gs://bucket/a", o).Open(t.Context(), dataset.File{Size: 1}, 0, 1)
		if !backend.Unbilled(err) || errors.Is(err, source.ErrDenied) != final || strings.Contains(err.Error(), Secret) {
			t.Errorf("%d: %v", status, err)
		}
	}
}

// Google lists no sum for an object under a customer-managed key.
func TestASumThatTheListingLacksIsAskedFor(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 9 << 20} {
		object := fmt.Sprintf(`"name":"a","size":"%d","generation":"1"`, size)
		src := mock.At(t, "", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/o/a") {
				fmt.Fprintf(w, `{%s,"crc32c":"AQIDBA=="}`, object)
			} else {
				fmt.Fprintf(w, `{"kind":"storage#objects","items":[{%s}]}`, object)
			}
		})
		if sum, err := source.Confirm(t.Context(), src, MustList(t, src)[0]); err != nil || sum != dataset.NewChecksum(dataset.CRC32C, "01020304") {
			t.Errorf("an object of %d bytes is held to %v, with the error %v", size, sum, err)
		}
	}
}

func TestOnlyARateLimitMakesADenialPass(t *testing.T) {
	t.Parallel()
	for reason, passes := range map[string]bool{"rateLimitExceeded": true, "userRateLimitExceeded": true, "forbidden": false} {
		_, err := mock.At(t, "a", Canned(403, `{"error":{"errors":[{"reason": "`+reason+`"}]}}`)).Open(t.Context(), dataset.File{Size: 1}, 0, 1)
		if source.Fatal(err) == passes || backend.Busy(err) != passes || !backend.Unbilled(err) {
			t.Errorf("%s: %v", reason, err)
		}
	}
}

func TestOnlyTheRefusalOfANewTokenIsFinal(t *testing.T) {
	t.Parallel()
	var issued, oldestValid atomic.Int64
	issuer := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		Canned(200, fmt.Sprintf(`{"access_token":"%d","expires_in":3600}`, issued.Add(1)), "Content-Type", "application/json")(w, r)
	})
	src := MustNew(t, "gs://bucket/a", source.Options{Dial: OnlyLoopback(t), CredentialsFile: credentials(t, issuer),
		Endpoint: Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var token int64
			if fmt.Sscanf(r.Header.Get("Authorization"), "Bearer %d", &token); token < oldestValid.Load() {
				w.WriteHeader(401)
			}
			fmt.Fprint(w, `{"name":"a","size":"1","generation":"1"}`)
		}))})
	for want := range int64(3) {
		oldestValid.Store(want + 1)
		if _, err := ListToTheEnd(t, src); err != nil || issued.Load() != want+1 {
			t.Fatalf("after %d lapses and %d tokens: %v", want, issued.Load(), err)
		}
	}
	oldestValid.Store(1000)
	if _, err := ListToTheEnd(t, src); !errors.Is(err, source.ErrDenied) || issued.Load() != 4 {
		t.Errorf("with every token refused, and %d issued: %v", issued.Load(), err)
	}
}

func TestADocumentThatIsStoredCompressedIsUnpacked(t *testing.T) {
	t.Parallel()
	o := source.Options{Dial: OnlyLoopback(t), Endpoint: Listen(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		packed := gzip.NewWriter(w)
		fmt.Fprint(packed, "sums")
		packed.Close()
	}))}
	d, err := source.NewDocument(t.Context(), "gs://vault/SUMS", "gs://vault/", o)
	Must(t, err)
	if text, err := Fetch(t.Context(), d, 100); string(text) != "sums" {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestAnUploadOfTheSameBytesIsKnownByItsMD5(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 9 << 20} {
		listed := func(generation int, data []byte, composite bool) dataset.File {
			hash, crc := md5.Sum(data), binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
			sums := fmt.Sprintf(`"crc32c":%q`, base64.StdEncoding.EncodeToString(crc))
			if !composite {
				sums += fmt.Sprintf(`,"md5Hash":%q`, base64.StdEncoding.EncodeToString(hash[:]))
			}
			f := MustList(t, mock.At(t, "a", Canned(200, fmt.Sprintf(`{"name":"a","size":"%d","generation":"%d",%s}`, size, generation, sums))))[0]
			if ok, _ := checksum.Matches(f.Checksum, bytes.NewReader(data)); !ok || f.Checksum.Trusted() {
				t.Errorf("the checksum %v is wrong, or is trusted against liars", f.Checksum)
			}
			return f
		}
		data, other := RandomBytes(size), RandomBytes(size + 1)[:size]
		if first := listed(1, data, false); !first.Same(listed(2, data, false)) || first.Same(listed(2, other, false)) || !first.Same(listed(1, data, true)) {
			t.Errorf("an upload of %d bytes was misjudged", size)
		} else if listed(1, data, true).Same(listed(2, data, true)) {
			t.Error("a CRC was taken to name the bytes")
		}
	}
}
