package main

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"mete/internal/vault"
)

func TestStageOutlastsAnUploadThatGoesFileByFile(t *testing.T) {
	f := serveOneFile(t)
	f.write("sums", fmt.Sprintf("%x  data\n", sha256.Sum256(f.data)))
	lists := startVault(t, filepath.Join(f.dir, "sums"), vault.Config{}, nil)
	t.Cleanup(lists.stop)
	var mu sync.Mutex
	met := map[string]bool{}
	steps := [][]byte{[]byte("one"), []byte("three"), f.data}
	f.vault = startVault(t, filepath.Join(f.dir, "vault/data"), vault.Config{}, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // the first read of each version brings on the next
			mu.Lock()
			if version := r.Header.Get("If-Match"); version != "" && !met[version] && len(met) < len(steps) {
				replaceFile(t, filepath.Join(f.dir, "vault"), "data", steps[len(met)])
				met[version] = true
			}
			mu.Unlock()
			next.ServeHTTP(w, r)
		})
	})
	t.Cleanup(f.vault.stop)
	p := f.stage("--checksums", lists.url("all"), "--hosts", "127.0.0.1")
	p.exits(t, 0)
	p.await(t, "they all look again", len(steps))
	f.isOn(1)
}
