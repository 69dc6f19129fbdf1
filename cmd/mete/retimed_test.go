package main

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Under --checksums such a file is read, since only that can show whether the list is stale.
func TestANewTimeCostsNoReadUnderASeal(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{"large": randomBytes("large", 5*chunkSize), "small": []byte("a"), "small-too": []byte("b")}
	for name, describe := range map[string]func(*webServer) (flags []string){
		"a seal beside the data": func(s *webServer) []string { s.seal("--from", s.data); return nil },
		"--seal":                 func(s *webServer) []string { s.sealOffline(s.data); return bySeal },
	} {
		t.Run(name, func(t *testing.T) {
			s := newWebServer(t, 1)
			for name, data := range files {
				s.publish(name, data)
			}
			s.getAlone(0, s.url, describe(s)...)
			later := time.Unix(1.5e9, 0)
			for name := range files {
				check(t, os.Chtimes(filepath.Join(s.data, name), later, later))
			}
			flags := describe(s)
			s.refuse(http.StatusForbidden, func(r *http.Request) bool { return r.Method == http.MethodGet && files[r.URL.Path[1:]] != nil })
			s.getAlone(0, s.url, flags...)
			for name, data := range files {
				s.mustHold(name, data)
				info, err := os.Stat(filepath.Join(s.dir, "out/p0", name))
				if check(t, err); !info.ModTime().Equal(later) {
					t.Errorf("%s has the time %v", name, info.ModTime())
				}
			}
		})
	}
}
