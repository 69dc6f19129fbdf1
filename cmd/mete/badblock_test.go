package main

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/testsize"
)

// Each block of each state file is zeroed in turn. The next run must buy no more than it does with sound state.
func TestNoBadBlockInAFinishedCopysStateCostsAVaultRead(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"get", "agent"} {
		for _, rule := range []string{"crash", "quorum", "seal"} {
			for _, next := range []string{"same data", "next release"} {
				t.Run(command+"/"+rule+"/"+next, func(t *testing.T) {
					testsize.Sample(t, 3)
					s, faults := newShopWithFolders(t), savedState{rule: rule}.faults()
					sealReads := s.countSealReads()
					if rule == "seal" {
						s.seal()
					}
					if s.finish(command, faults); next == "next release" {
						if s.set("notes", text("second", 10)); rule == "seal" {
							s.forgetSaved() // as sealing reads every chunk
							s.seal()
						}
					}
					s.shell("mv out sound")
					cost := func(damage func()) int {
						s.shell("rm -rf out; cp -a sound out")
						damage()
						before := s.bill() + sealReads()
						s.finish(command, faults)
						return s.bill() + sealReads() - before
					}
					usual, blocks := cost(func() {}), 0
					check(t, eachFile(filepath.Join(s.dir, "sound"), func(name string, data []byte) {
						for at := 0; at < len(data) && strings.Contains(name, ".mete/"); at += 4096 {
							damaged := bytes.Clone(data)
							clear(damaged[at:min(at+4096, len(data))])
							blocks++
							got := cost(func() { check(t, os.WriteFile(filepath.Join(s.dir, "out", name), damaged, 0o600)) })
							if got > usual || t.Failed() {
								t.Fatalf("with byte %d on of %s zeroed, the run read %d chunks, and otherwise %d", at, name, got, usual)
							}
						}
					}))
					if blocks < 3 {
						t.Errorf("only %d blocks of state were found", blocks)
					}
				})
			}
		}
	}
}

// countSealReads puts a proxy before the shop, and returns how many chunks of the seal have passed through it.
func (s *shop) countSealReads() func() int {
	shop, err := url.Parse(strings.TrimSuffix(s.url, "/ref/"))
	check(s, err)
	var chunks atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(shop)
		var first, last int64
		if n, _ := fmt.Sscanf(r.In.Header.Get("Range"), "bytes=%d-%d", &first, &last); n == 2 && strings.HasSuffix(r.In.URL.Path, ".seal") {
			chunks.Add(last/chunkSize + 1 - first/chunkSize)
		}
	}})
	s.Cleanup(func() {
		proxy.CloseClientConnections()
		proxy.Close()
	})
	s.url = proxy.URL + "/ref/"
	return func() int { return int(chunks.Load()) }
}
