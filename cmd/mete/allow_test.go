package main

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAWaiverReachesPlanAndEveryHostOfAStage(t *testing.T) {
	f := serveOneFile(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/data" {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/html") // as a maintenance page has it
		w.Header().Set("ETag", `"v1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(f.data))
	}))
	defer server.Close()
	f.write("fake ssh", fakeSSH)
	f.write("settings", "allow = ['mirror', 'web-page']")
	for _, command := range [][]string{
		{"plan", server.URL + "/data", "--peers", "3"},
		{"stage", server.URL + "/data", "--out", "copy", "--hosts", threeHosts, "--launcher", "sh 'fake ssh'"},
	} {
		run := func(flags ...string) *process {
			return f.start(command[0], append(append(command, "--faults", "crash"), flags...)...)
		}
		run("--allow", "web-pages").exits(t, 2)
		refused := run("--allow", "mirror", "--skip-unfit-seal")
		refused.exits(t, 1)
		refused.await(t, "add --allow web-page", 1)
		run("--config", "settings").exits(t, 0)
	}
	f.isOn(1, 2, 3)
}
