package main

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

type gatewayObject struct {
	data    string
	written int64
}

// newGateway serves the one object archive/ref, always with the ETag that an upload of "monday" in one part gets.
// Only a store that tells the sizes of parts lets that be checked.
func newGateway(t *testing.T, tellsParts bool) (*webServer, *atomic.Pointer[gatewayObject]) {
	s, _ := newBucket(t)
	object := new(atomic.Pointer[gatewayObject])
	object.Store(&gatewayObject{"monday", 0})
	part := md5.Sum([]byte("monday"))
	etag := fmt.Sprintf(`"%x-1"`, md5.Sum(part[:]))
	s.spoil.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		o := object.Load()
		at := time.Unix(1_700_000_000+o.written, 0).UTC()
		switch {
		case r.URL.Query().Has("list-type"):
			fmt.Fprintf(w, "<ListBucketResult><Contents><Key>ref</Key><Size>%d</Size><ETag>%s</ETag><LastModified>%s</LastModified></Contents></ListBucketResult>",
				len(o.data), etag, at.Format(time.RFC3339))
		case strings.HasSuffix(r.URL.Path, "/ref"):
			if w.Header().Set("ETag", etag); tellsParts {
				w.Header().Set("X-Amz-Mp-Parts-Count", "1")
			}
			http.ServeContent(w, r, "", at, strings.NewReader(o.data))
		default:
			return false
		}
		return true
	}))
	return s, object
}

func TestAChangeUnderAConstantETagThatLooksRandomIsNotCalledDone(t *testing.T) {
	t.Parallel()
	for key, name := range map[string]string{"": "ref", "ref": ""} {
		t.Run("archive/"+key, func(t *testing.T) {
			s, object := newGateway(t, false)
			s.getAlone(0, s.url+key)
			s.getAlone(0, s.url+key)
			object.Store(&gatewayObject{"friday", 1})
			s.getAlone(0, s.url+key)
			s.mustHold(name, []byte("friday"))
			for n, data := range []string{"friday", "sunday"} {
				object.Store(&gatewayObject{data, int64(1 + n)})
				s.getAlone(0, s.url+key, "--trust-mtime")
				s.mustHold(name, []byte(data))
			}
		})
	}
}

func TestAnAgentNoticesAChangeUnderAConstantETag(t *testing.T) {
	t.Parallel()
	for key, name := range map[string]string{"": "current/ref", "ref": "current"} {
		t.Run("archive/"+key, func(t *testing.T) {
			s, object := newGateway(t, false)
			s.url += key
			agent := s.startAgent()
			agent.await(t, `"switched"`, 1)
			object.Store(&gatewayObject{"friday", 1})
			agent.await(t, `"switched"`, 2)
			s.mustHold(name, []byte("friday"))
			agent.kill()
			agent = s.startAgent("--trust-mtime")
			agent.await(t, `"switched"`, 1)
			object.Store(&gatewayObject{"sunday", 2})
			agent.await(t, `"switched"`, 2)
			s.mustHold(name, []byte("sunday"))
		})
	}
}

func TestTheSameBytesUploadedAgainUnderACheckedETagAreReadOnce(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"", "ref"} {
		t.Run("archive/"+key, func(t *testing.T) {
			s, object := newGateway(t, true)
			s.getAlone(0, s.url+key)
			object.Store(&gatewayObject{"friday", 1})
			s.getAlone(1, s.url+key).await(t, "does not match its vault-md5 checksum", 1)
			object.Store(&gatewayObject{"monday", 2})
			s.getAlone(0, s.url+key).await(t, `"read_bytes":6\b`, 1)
			if p := s.getAlone(0, s.url+key); bytes.Contains(p.output(), []byte("read_bytes")) {
				t.Errorf("it read the object again:\n%s", p.output())
			}
		})
	}
}
