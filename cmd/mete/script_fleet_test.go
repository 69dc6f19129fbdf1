package main

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/rogpeppe/go-internal/testscript"

	"mete/internal/vault"
)

// A stage is what one script has started.
type stage struct {
	vault     *testVault
	processes map[string]*process
}

type stageKey struct{}

func newStage(env *testscript.Env) { env.Values[stageKey{}] = &stage{processes: map[string]*process{}} }

// stageCommands are the scripts' words for running peers.
var stageCommands = map[string]struct {
	args int // at least
	run  func(ts *testscript.TestScript, s *stage, args []string)
}{
	// random FILE SIZE [SEED] writes a file.
	"random": {2, func(ts *testscript.TestScript, _ *stage, args []string) {
		replaceFile(ts, ts.MkAbs("."), args[0], randomBytes(strings.Join(args, " "), number(ts, args[1])))
	}},
	// flip FILE OFFSET changes a bit in place.
	"flip": {2, func(ts *testscript.TestScript, _ *stage, args []string) {
		data := []byte(ts.ReadFile(args[0]))
		data[number(ts, args[1])] ^= 1
		path := ts.MkAbs(args[0])
		info, err := os.Stat(path)
		ts.Check(err)
		ts.Check(os.Chmod(path, info.Mode()|0o200)) // an agent's files are read-only
		ts.Check(os.WriteFile(path, data, 0))
		ts.Check(os.Chmod(path, info.Mode()))
	}},
	// fleet N makes a fleet of the peers p0, p1 and so on.
	"fleet": {1, func(ts *testscript.TestScript, _ *stage, args []string) {
		initFleet(ts, ts.MkAbs("."), number(ts, args[0]))
	}},
	// vault PATH [digest|no-ranges|weak-etags|one-etag] serves a path at $URL, with a password.
	"vault": {1, func(ts *testscript.TestScript, s *stage, args []string) {
		kind := append(args, "")[1]
		s.vault = startVault(ts, ts.MkAbs(args[0]), vault.Config{Digest: kind == "digest"}, spoilers[kind])
		ts.Defer(s.vault.stop)
		ts.Setenv("URL", s.vault.url("reader"))
		ts.Setenv("BARE_URL", s.vault.URL+s.vault.path)
	}},
	// hold N lets so many more reads through; held waits for one beyond them; resume lets them go.
	"hold":   {1, func(ts *testscript.TestScript, s *stage, args []string) { s.vault.holdAfter(number(ts, args[0])) }},
	"resume": {0, func(_ *testscript.TestScript, s *stage, _ []string) { s.vault.resume() }},
	"held": {0, func(ts *testscript.TestScript, s *stage, _ []string) {
		if !until(s.vault.holding) {
			ts.Fatalf("no read was held")
		}
	}},
	// billed LEAST [MOST] checks the chunks read since the last time.
	"billed": {1, func(ts *testscript.TestScript, s *stage, args []string) {
		if total, _, byFile := s.vault.takeBill(); total < number(ts, args[0]) || total > number(ts, args[len(args)-1]) {
			ts.Fatalf("billed %d chunks: %v", total, byFile)
		}
	}},
	// start PEER COMMAND ARGS... runs a peer in the background, with the output out/PEER and the log PEER.log.
	"start": {2, func(ts *testscript.TestScript, s *stage, args []string) {
		p := spawn(ts, ts.MkAbs("."), args[0], append(args[1:], peerArgs(args[0])...)...)
		s.processes[args[0]] = p
		ts.Defer(p.kill)
	}},
	// await PEER PATTERN [TIMES] waits for its log.
	"await": {2, func(ts *testscript.TestScript, s *stage, args []string) {
		s.processes[args[0]].await(ts, args[1], number(ts, append(args, "1")[2]))
	}},
	// ends STATUS PEER... waits for their exits; stops does so after a SIGTERM.
	"ends": {2, func(ts *testscript.TestScript, s *stage, args []string) {
		for _, name := range args[1:] {
			s.processes[name].exits(ts, number(ts, args[0]))
		}
	}},
	"stops": {2, func(ts *testscript.TestScript, s *stage, args []string) {
		for _, name := range args[1:] {
			s.processes[name].signal(syscall.SIGTERM)
			s.processes[name].exits(ts, number(ts, args[0]))
		}
	}},
	// same TRUTH COPY... compares files or trees.
	"same": {2, func(ts *testscript.TestScript, _ *stage, args []string) {
		want, err := treeSum(ts.MkAbs(args[0]))
		ts.Check(err)
		for _, path := range args[1:] {
			if got, err := treeSum(ts.MkAbs(path)); got != want {
				ts.Fatalf("%s differs from %s (%v)", path, args[0], err)
			}
		}
	}},
}

// withStageCommands adds stageCommands to a script's vocabulary.
func withStageCommands(cmds map[string]func(*testscript.TestScript, bool, []string)) map[string]func(*testscript.TestScript, bool, []string) {
	for name, c := range stageCommands {
		cmds[name] = func(ts *testscript.TestScript, negated bool, args []string) {
			if negated || len(args) < c.args {
				ts.Fatalf("%s takes %d arguments or more, and no !", name, c.args)
			}
			c.run(ts, ts.Value(stageKey{}).(*stage), args)
		}
	}
	return cmds
}

func peerArgs(name string) []string {
	return []string{"--fleet", "fleet.json", "--key", "keys/" + name + ".key", "--out", "out/" + name, "--chunk-size", strconv.Itoa(chunkSize), "--json"}
}

func number(ts *testscript.TestScript, text string) int {
	n, err := strconv.Atoi(text)
	ts.Check(err)
	return n
}

var spoilers = map[string]func(http.Handler) http.Handler{
	"no-ranges": func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Range")
			h.ServeHTTP(w, r)
		})
	},
	// As nginx does for a publisher who keeps modification times.
	"one-etag": func(h http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("If-Match")
			answer := httptest.NewRecorder()
			h.ServeHTTP(answer, r)
			maps.Copy(w.Header(), answer.Header())
			if !strings.HasSuffix(r.URL.Path, ".seal") {
				w.Header().Set("ETag", `"always"`)
			}
			w.WriteHeader(answer.Code)
			answer.Body.WriteTo(w)
		})
	},
	"weak-etags": func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("ETag", `W/"1"`)
			w.Write([]byte("data"))
		})
	},
}
