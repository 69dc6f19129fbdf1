package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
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
