package publish

import (
	"cmp"
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"mete/internal/faketime"
	"mete/internal/repo/storage"
	"mete/internal/source"
	"mete/internal/source/sourcetest"
)

const maintenance = "<html><body>We will be back soon.</body></html>"

// A mishap is one request that meets a fault.
type mishap struct {
	*http.Request
	dialect
	store reply
	kill  func()
	ended <-chan struct{}
}

// faults last for one request, or for some time from it on. No command may fail unless mayFail says so.
var faults = []struct {
	name    string
	lasts   time.Duration
	mayFail bool
	answer  func(m mishap) *http.Response
}{
	{"killed", time.Hour, true, func(m mishap) *http.Response { m.kill(); return nil }},
	{"killed once it has had effect", 0, true, func(m mishap) *http.Response { m.kill(); m.store(m.Request); return nil }},
	{"silence", 0, false, func(m mishap) *http.Response { <-m.ended; return nil }},
	{"a lost answer", 0, false, func(m mishap) *http.Response { m.store(m.Request); return nil }},
	{"a page", 0, false, func(m mishap) *http.Response { return page(http.StatusOK, maintenance, m.Request) }},
	{"pages for a while", 3 * time.Minute, false, func(m mishap) *http.Response { return page(http.StatusOK, maintenance, m.Request) }},
	{"an outage", 3 * time.Minute, false, func(m mishap) *http.Response {
		resp := page(http.StatusServiceUnavailable, "", m.Request)
		resp.Header.Set("Retry-After", "10")
		return resp
	}},
	{"a proxy's 404", 0, true, func(m mishap) *http.Response { return page(http.StatusNotFound, "404 page not found", m.Request) }},
	{"a write that is acknowledged and dropped", 0, false, func(m mishap) *http.Response {
		if m.Method == http.MethodGet {
			return m.store(m.Request)
		}
		return recorded(m.acknowledge, m.Request)
	}},
	{"a full store", time.Hour, true, func(m mishap) *http.Response {
		if m.Method == http.MethodGet || m.Method == http.MethodDelete {
			return m.store(m.Request)
		}
		return page(http.StatusInsufficientStorage, "", m.Request)
	}},
	{"a bare 503", 0, false, func(m mishap) *http.Response { return page(http.StatusServiceUnavailable, "", m.Request) }},
}

// The stores take turns with the requests, except that S3 meets every fault at every request at the full size.
func TestFailuresAtEveryRequestToABucket(t *testing.T) {
	t.Parallel()
	for _, c := range interruptible {
		for nth, fault := range faults {
			t.Run(fmt.Sprint(c.word, " ", c.empty, " ", fault.name), func(t *testing.T) {
				t.Parallel()
				start := newMemory()
				cast := newCast(t, start, c.empty)
				for failAt, reached := int64(1+nth%stride), true; reached; failAt += int64(stride) {
					reached = false
					turn := []string{"s3", "gs", "az"}[(int(failAt)/stride+nth)%3]
					for name, d := range dialects {
						if name != turn && (name != "s3" || stride > 1) {
							continue
						}
						store := start.clone()
						var err error
						faketime.Test(t, func(t *testing.T) {
							ctx, kill := context.WithTimeout(t.Context(), time.Hour)
							defer kill()
							var mu sync.Mutex
							var requests int64
							var until time.Time
							err = cast.commands[c.word](ctx, at(d.open(t, func(r *http.Request) *http.Response {
								mu.Lock()
								if requests++; requests == failAt {
									reached, until = true, time.Now().Add(fault.lasts)
								}
								fails := requests == failAt || time.Now().Before(until)
								if mu.Unlock(); fails {
									return fault.answer(mishap{r, d, d.from(store), kill, t.Context().Done()})
								}
								return d.from(store)(r)
							})))
							if ctx.Err() == context.DeadlineExceeded || err != nil && !fault.mayFail {
								t.Fatalf("on %s, the fault at request %d ended the command, or held it up for good: %v", name, failAt, err)
							}
						})
						if cast.store = store; err == nil && c.word == "forget old" && slices.ContainsFunc(cast.dataKeys(), func(key string) bool { return strings.HasSuffix(key, "-17") }) {
							t.Fatalf("on %s, after the fault at request %d the forgotten data is left", name, failAt)
						}
						cast.recover(c.word, c.before, c.after, err)
					}
				}
			})
		}
	}
}

func refuse(status int, code string, r *http.Request) *http.Response {
	resp := page(status, "<Error><Code>"+code+"</Code></Error>", r)
	resp.Header.Set("X-Ms-Error-Code", code)
	return resp
}

// Each front stands before a store, and returns nil for a request that it passes on.
func TestStoresWithQuirks(t *testing.T) {
	t.Parallel()
	type front func(r *http.Request) *http.Response
	replaces := func(r *http.Request) bool {
		return r.Header.Get("If-Match") != "" || cmp.Or(r.URL.Query().Get("ifGenerationMatch"), "0") != "0"
	}
	for what, c := range map[string]struct {
		dialect, refusal string
		start            func(credentials string) front
	}{
		"a bucket in another region, whose first answer is a throttle": {"s3", "", func(string) front {
			var asked atomic.Bool
			return func(r *http.Request) *http.Response {
				if !asked.Swap(true) {
					return refuse(http.StatusServiceUnavailable, "SlowDown", r)
				} else if strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/") {
					return nil
				}
				resp := refuse(http.StatusMovedPermanently, "PermanentRedirect", r)
				resp.Header.Set("X-Amz-Bucket-Region", "eu-west-1")
				return resp
			}
		}},
		"a store that matches only a bare ETag": {"s3", "", func(string) front {
			return func(r *http.Request) *http.Response {
				if strings.HasPrefix(r.Header.Get("If-Match"), `"`) {
					return refuse(http.StatusPreconditionFailed, "PreconditionFailed", r)
				}
				return nil
			}
		}},
		"a store that matches no ETag": {"s3", "condition is true", func(string) front {
			return func(r *http.Request) *http.Response {
				if replaces(r) {
					return refuse(http.StatusPreconditionFailed, "PreconditionFailed", r)
				}
				return nil
			}
		}},
		"an account that may not delete": {"gs", "storage.objects.delete", func(string) front {
			return func(r *http.Request) *http.Response {
				if replaces(r) {
					return refuse(http.StatusForbidden, "", r)
				}
				return nil
			}
		}},
		"a signature that lapses once its file has a new one": {"az", "", func(credentials string) front {
			var lapsed atomic.Bool
			return func(r *http.Request) *http.Response {
				if strings.Contains(r.URL.Path, "data/") && !lapsed.Swap(true) {
					must(t, os.WriteFile(credentials, []byte("BlobEndpoint=http://store;SharedAccessSignature=sig=second"), 0o600))
				}
				if lapsed.Load() && r.URL.Query().Get("sig") == "first" {
					return refuse(http.StatusForbidden, "AuthenticationFailed", r)
				}
				return nil
			}
		}},
		"a store that takes minutes to answer a write of data": {"s3", "", func(string) front {
			return func(r *http.Request) *http.Response {
				if strings.Contains(r.URL.Path, "data/") {
					time.Sleep(5 * time.Minute)
				}
				return nil
			}
		}},
	} {
		t.Run(what, func(t *testing.T) {
			store, d := newMemory(), dialects[c.dialect]
			h := newHistory(t, store)
			o := h.options("a", files{"a": "a"})
			var err error
			faketime.Test(t, func(t *testing.T) {
				var before front
				options := d.options(t, func(r *http.Request) *http.Response {
					if resp := before(r); resp != nil {
						return resp
					}
					return d.from(store)(r)
				})
				before = c.start(options.CredentialsFile)
				bucket, failure := storage.Open(t.Context(), d.url, options)
				must(t, failure)
				_, err = at(bucket).Publish(t.Context(), o)
				time.Sleep(time.Hour) // for the requests that were given up
			})
			if h.checkWhole(); c.refusal == "" && (err != nil || h.summary() != "a*") ||
				c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal) || len(store.objects) != 1) {
				t.Errorf("got %v, and the store has %v", err, h.objects())
			}
		})
	}
}

// A slowConn takes a while over each write, as a slow link does once its buffers are full.
type slowConn struct{ net.Conn }

func (c slowConn) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Second / 2000)
	return c.Conn.Write(b)
}

func TestASlowUploadIsSentOnce(t *testing.T) {
	t.Parallel()
	for name, d := range dialects {
		faketime.Test(t, func(t *testing.T) {
			store, data := newMemory(), noise("slow", 1<<20)
			o, dials := d.options(t, d.from(store)), 0
			dial := o.Dial
			o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				dials++
				conn, err := dial(ctx, network, address)
				return slowConn{conn}, err
			}
			bucket, err := storage.Open(t.Context(), d.url, o)
			must(t, err)
			if err = bucket.Create(t.Context(), "slow", int64(len(data)), strings.NewReader(data)); err != nil || dials != 1 || string(store.objects["slow"]) != data {
				t.Errorf("on %s it took %d connections, and the error is %v", name, dials, err)
			}
		})
	}
}

// Each front stands before S3 while an edited file is uploaded in parts, and reports whether it has answered a request.
func TestLargeObjectsOnS3WithFaults(t *testing.T) {
	t.Parallel()
	data := noise("parts", 17<<20)
	for what, c := range map[string]struct {
		front func(w http.ResponseWriter, r *http.Request, first bool) bool
		sent  int64 // the most parts
	}{
		"a directory bucket refuses MD5s": {func(w http.ResponseWriter, r *http.Request, _ bool) bool {
			if r.Header.Get("Content-MD5") != "" {
				w.WriteHeader(http.StatusNotImplemented)
			}
			return r.Header.Get("Content-MD5") != ""
		}, 3},
		"each request first gets a page": {func(w http.ResponseWriter, _ *http.Request, first bool) bool {
			if first {
				w.Header().Set("ETag", `"page"`)
				io.WriteString(w, maintenance)
			}
			return first
		}, 3},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			buckets := s3mem.New()
			must(t, buckets.CreateBucket("vault"))
			server := gofakes3.New(buckets).Server()
			var faulty atomic.Bool
			var seen sync.Map
			var sent atomic.Int64
			p := site{prefixesOf("s3://vault"), sourcetest.ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if faulty.Load() && (r.URL.Query().Has("uploads") || r.URL.Query().Has("uploadId")) {
					if r.Header.Get("X-Amz-Copy-Source") != "" {
						io.WriteString(w, `<CopyPartResult><ETag>"no MD5"</ETag></CopyPartResult>`)
						return
					} else if _, again := seen.LoadOrStore(r.Method+r.URL.String(), true); c.front(w, r, !again) {
						io.Copy(io.Discard, r.Body)
						return
					} else if r.Method == http.MethodPut {
						sent.Add(1)
					}
				}
				server.ServeHTTP(w, r)
			}))}.place(t)
			p.publish("first", files{"big": data})
			faulty.Store(true)
			p.publish("second", files{"big": data + "more"})
			if p.checkWhole(); sent.Load() > c.sent {
				t.Errorf("%d parts were sent", sent.Load())
			}
		})
	}
}

// MinIO refuses a chunk of over 16 MiB, and the SDK would make one chunk of a body that it sends over HTTPS.
func TestNoBodyIsSentToS3InChunks(t *testing.T) {
	if !sourcetest.InChild(t) {
		return
	}
	buckets := s3mem.New()
	must(t, buckets.CreateBucket("vault"))
	handler := gofakes3.New(buckets).Server()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && (r.Header.Get("X-Amz-Trailer") != "" || r.Header.Get("X-Amz-Checksum-Crc32") == "") {
			t.Errorf("%s has the headers %v", r.URL, r.Header)
		}
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	os.Setenv("AWS_CA_BUNDLE", sourcetest.TempFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))))
	o := source.Options{Endpoint: server.URL, CredentialsFile: sourcetest.TempFile(t, dialects["s3"].credentials), Dial: sourcetest.OnlyLoopback(t)}
	bucket, err := storage.Open(t.Context(), "s3://vault/", o)
	must(t, err)
	for _, size := range []int{5, 17 << 20} {
		must(t, bucket.Create(t.Context(), fmt.Sprint(size), int64(size), strings.NewReader(noise("", size))))
	}
}
