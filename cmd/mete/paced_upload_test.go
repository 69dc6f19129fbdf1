package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"mete/internal/vault"
)

func TestStageOutlastsAnUploadThatGoesFileByFile(t *testing.T) {
	underBothFaults(t, outlastPacedUpload)
}

func underBothFaults(t *testing.T, test func(t *testing.T, faults string)) {
	t.Parallel()
	for _, faults := range []string{"crash", "byzantine"} {
		t.Run(faults, func(t *testing.T) { test(t, faults) })
	}
}

func outlastPacedUpload(t *testing.T, faults string) {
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
	p := f.stage("--checksums", lists.url("all"), "--hosts", "127.0.0.1", "--faults", faults)
	p.exits(t, 0)
	p.await(t, "they all look again", len(steps))
	f.isOn(1)
}

func TestStageOutlastsAnUploadThatFollowsItsSeal(t *testing.T) {
	underBothFaults(t, func(t *testing.T, faults string) {
		f := serveOneFile(t)
		spawn(t, f.dir, "seal", "seal", "--from", "vault/data", "--out", "pin", "--chunk-size", "1000", "--peers", "3").exits(t, 0)
		seals := startVault(t, filepath.Join(f.dir, "pin"), vault.Config{}, nil)
		t.Cleanup(seals.stop)
		const steps = 3
		var run atomic.Pointer[process]
		f.vault = startVault(t, filepath.Join(f.dir, "vault/data"), vault.Config{}, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // each round misses a file, which is there when the host asks again
				if p := run.Load(); r.Method == http.MethodGet && (p == nil || bytes.Count(p.output(), []byte("they all look again")) < steps) {
					http.NotFound(w, r)
					return
				}
				next.ServeHTTP(w, r)
			})
		})
		t.Cleanup(f.vault.stop)
		run.Store(f.stage("--seal", seals.url("all"), "--hosts", "127.0.0.1", "--faults", faults))
		run.Load().exits(t, 0)
		f.isOn(1)
	})
}

func TestStageGoesOnOnceAFileIsMendedUnderTheSameChecksums(t *testing.T) {
	underBothFaults(t, func(t *testing.T, faults string) {
		f := serveOneFile(t)
		f.data = f.data[:chunkSize]
		f.write("sums", fmt.Sprintf("%x  data\n", sha256.Sum256(f.data)))
		lists := startVault(t, filepath.Join(f.dir, "sums"), vault.Config{}, nil)
		t.Cleanup(lists.stop)
		replaceFile(t, filepath.Join(f.dir, "vault"), "data", randomBytes("wrong", len(f.data)))
		p := f.stage("--checksums", lists.url("all"), "--hosts", "127.0.0.1", "--faults", faults)
		p.await(t, "waiting for the upload to end", 1)
		replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
		p.exits(t, 0)
		f.isOn(1)
	})
}
