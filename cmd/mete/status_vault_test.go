package main

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
)

func TestStatusSaysThatReadsOfTheVaultFail(t *testing.T) {
	s := newWebServer(t, 1)
	s.publish("a", randomBytes("a", chunkSize))
	s.refuse(http.StatusServiceUnavailable, func(r *http.Request) bool { return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, "/a") })
	s.start("p0", "get", s.url, "--trust-mtime", "--linger=1h")
	s.peers["p0"].await(t, "a read from the vault failed", 1)
	says := func() bool {
		status := spawn(s, s.dir, "status", "status", "--fleet", "fleet.json", "--key", "keys/p0.key", "--json")
		status.await(t, `"p0"`, 1)
		defer status.kill()
		return bytes.Contains(status.output(), []byte("a read from the vault failed"))
	}
	if !until(says) {
		t.Fatal("the status does not say what it waits for")
	}
	s.mend()
	s.peers["p0"].await(t, `"event":"done"`, 1)
	if !until(func() bool { return !says() }) {
		t.Error("it still says so")
	}
}
