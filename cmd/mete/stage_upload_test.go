package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"mete/internal/vault"
)

func TestStageWaitsForAManifestThatIsBeingWritten(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"--checksums", "--seal"} {
		for _, written := range []int{0, 20} {
			t.Run(fmt.Sprint(flag, " cut at ", written), func(t *testing.T) {
				f := serveOneFile(t)
				release := func(text string) []byte {
					f.data = []byte(text)
					replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
					if flag == "--checksums" {
						return fmt.Appendf(nil, "%x  data\n", sha256.Sum256(f.data))
					}
					spawn(t, f.dir, "seal", "seal", "--from", "vault/data", "--out", text, "--chunk-size", "1000", "--peers", "3").exits(t, 0)
					seal, err := os.ReadFile(filepath.Join(f.dir, text))
					check(t, err)
					return seal
				}
				replaceFile(t, filepath.Join(f.dir, "lists"), "manifest", release("monday"))
				manifests := startVault(t, filepath.Join(f.dir, "lists/manifest"), vault.Config{}, nil)
				t.Cleanup(manifests.stop)
				f.vault.holdAfter(0)
				p := f.stage(flag, manifests.url("all"), "--hosts", "127.0.0.1")
				p.await(t, `"event":"start"`, 1)
				whole := release("tuesday")
				replaceFile(t, filepath.Join(f.dir, "lists"), "manifest", whole[:written])
				f.vault.resume()
				p.await(t, `(?s)they all look again.*waiting for the upload to end`, 1)
				replaceFile(t, filepath.Join(f.dir, "lists"), "manifest", whole)
				p.exits(t, 0)
				f.isOn(1)
			})
		}
	}
}

func TestALateHostWhoseMountPointLacksTheMarkerFails(t *testing.T) {
	f := serveOneFile(t)
	replaceFile(t, filepath.Join(f.dir, "127.0.0.1"), "mount/READY", f.data)
	replaceFile(t, filepath.Join(f.dir, "127.0.0.2"), "mount/not-mounted", nil)
	f.write("127.0.0.2.sh", "! mkdir refused || exit 255; until [ -e 127.0.0.1/copy ]; do sleep 0.1; done")
	f.write("fake ssh", fakeSSH)
	p := f.start("stage", "stage", "/proc/self/cwd/mount/", "--out", "copy", "--hosts", "127.0.0.[1-2]", "--launcher", "sh 'fake ssh'", "--marker", "READY")
	p.exits(t, 1)
	p.await(t, `1 of 2 hosts.*\n  127.0.0.2: .*marker`, 1)
}

func TestStageTakesNoHalfOfAnUploadForAReleaseOrForAMistake(t *testing.T) {
	t.Parallel()
	const (
		seal   = "mete seal $URL --out vault/.mete.seal --chunk-size 1000 --peers 3"
		sums   = "(cd vault; sha256sum *) >new; mv new sums"
		upload = "echo tuesday >new; mv new vault/data"
	)
	for name, c := range map[string]struct {
		flags         []string
		begin, finish string // finish also ends the first release
	}{
		"an emptied folder":             {nil, "rm vault/*", ""},
		"with checksums":                {[]string{"--checksums"}, "rm vault/*", sums},
		"with a selection":              {[]string{"--include", "d*"}, "rm vault/*", ""},
		"with a selection and a marker": {[]string{"--include", "d*", "--marker", "READY"}, "rm vault/*", "touch vault/READY"},
		"a file that has no hash yet":   {[]string{"--ignore-etags", "--checksums"}, "echo more >vault/more; " + upload, sums},
		"a seal that is required":       {[]string{"--rule", "seal"}, upload, seal},
		"a seal that is removed first":  {nil, "rm vault/.mete.seal; " + upload, seal},
	} {
		t.Run(name, func(t *testing.T) {
			f := serveOneFile(t)
			free := startVault(t, filepath.Join(f.dir, "vault"), vault.Config{}, nil)
			t.Cleanup(free.stop)
			publish := func(script string) {
				spawnProgram(t, "sh", f.dir, "publisher", "-ec", "URL="+free.url("all")+"\n"+script).exits(t, 0)
			}
			publish("touch sums\n" + c.finish)
			f.vault = startVault(t, filepath.Join(f.dir, "vault"), vault.Config{}, nil)
			t.Cleanup(f.vault.stop)
			flags := append([]string{"--hosts", "127.0.0.1"}, c.flags...)
			if c.finish == sums {
				lists := startVault(t, filepath.Join(f.dir, "sums"), vault.Config{}, nil)
				t.Cleanup(lists.stop)
				flags = append(flags, lists.url("all"))
			}
			f.vault.spared = ".mete.seal"
			f.vault.holdAfter(0)
			p := f.stage(flags...)
			p.await(t, `"event":"start"`, 1)
			publish(c.begin)
			f.vault.resume()
			p.await(t, "waiting for the upload to end", 1)
			publish(upload + "\n" + c.finish)
			p.exits(t, 0)
			f.data = []byte("tuesday\n")
			f.isAt("127.0.0.1/copy/data")
		})
	}
}

// The vault's last answer before the wait has the old bytes, and nothing that it says afterwards shows a change.
func TestStageFindsAFileThatArrivedUnseen(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"in mid-read": {"--seal"}, "with no ETag": {"--ignore-etags", "--seal"}, "with no ETag or seal": {"--ignore-etags", "--checksums"}} {
		t.Run(name, func(t *testing.T) {
			f := serveOneFile(t)
			f.data = []byte("tuesday")
			replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
			f.write("--checksums", fmt.Sprintf("%x  data\n", sha256.Sum256(f.data)))
			spawn(t, f.dir, "seal", "seal", "--from", "vault/data", "--out=./--seal", "--chunk-size", "1000", "--peers", "1").exits(t, 0)
			manifest := startVault(t, filepath.Join(f.dir, flags[len(flags)-1]), vault.Config{}, nil)
			t.Cleanup(manifest.stop)
			var run atomic.Pointer[process]
			f.vault = startVault(t, filepath.Join(f.dir, "vault/data"), vault.Config{}, func(next http.Handler) http.Handler {
				return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					answer := httptest.NewRecorder()
					next.ServeHTTP(answer, r)
					if p := run.Load(); p == nil || !bytes.Contains(p.output(), []byte("they all look again")) {
						copy(answer.Body.Bytes(), "monday")
					}
					maps.Copy(w.Header(), answer.Header())
					w.WriteHeader(answer.Code)
					answer.Body.WriteTo(w)
				})
			})
			t.Cleanup(f.vault.stop)
			run.Store(f.stage(append(flags, manifest.url("all"), "--hosts", "127.0.0.1")...))
			run.Load().exits(t, 0)
			f.isOn(1)
		})
	}
}

func TestAHostThatIsLaunchedAgainStillWaitsForVanishedFiles(t *testing.T) {
	f := serveOneFile(t)
	f.vault = startVault(t, filepath.Join(f.dir, "vault"), vault.Config{}, nil)
	t.Cleanup(f.vault.stop)
	f.vault.holdAfter(0)
	f.write("launcher", `shift; echo $$ >peer; exec "$@"`)
	p := f.stage("--hosts", "127.0.0.1", "--launcher", "sh launcher")
	p.await(t, `"event":"start"`, 1)
	spawnProgram(t, "sh", f.dir, "mishap", "-ec", "rm vault/data; kill -9 $(cat peer)").exits(t, 0)
	f.vault.resume()
	p.await(t, "waiting for the upload to end", 1)
	replaceFile(t, filepath.Join(f.dir, "vault"), "data", f.data)
	p.exits(t, 0)
	f.isAt("copy/data")
}
