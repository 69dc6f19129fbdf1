package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"mete/internal/testsize"
)

// This file tries S3 servers that check signatures, on objects that awscli and rclone
// upload. It skips unless those programs are on the PATH.

var s3Servers = map[string]func(addr, dir string) []string{
	"versitygw": func(addr, dir string) []string { return []string{"--port", addr, "posix", dir} },
	"minio": func(addr, dir string) []string {
		return []string{"server", "--address", addr, "--certs-dir", dir + "-certs", dir}
	},
}

// startS3 starts a server with the bucket s3://vault.
func startS3(t *testing.T, program string) *url.URL {
	for _, needed := range []string{program, "aws", "rclone"} {
		if _, err := exec.LookPath(needed); err != nil {
			t.Skip(needed, "is not installed")
		}
	}
	endpoint := &url.URL{Scheme: "http", Host: freeAddress()}
	useS3(t, endpoint.String())
	dir := filepath.Join(t.TempDir(), "store")
	check(t, os.Mkdir(dir, 0o755))
	server := exec.Command(program, s3Servers[program](endpoint.Host, dir)...)
	server.Env = append(environment(t), "ROOT_ACCESS_KEY=ada", "ROOT_SECRET_KEY="+password,
		"MINIO_ROOT_USER=ada", "MINIO_ROOT_PASSWORD="+password, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
	check(t, server.Start())
	t.Cleanup(func() {
		server.Process.Kill()
		server.Wait()
	})
	if !until(func() bool {
		makeBucket := exec.Command("aws", "s3", "mb", "s3://vault")
		makeBucket.Env = environment(t)
		return makeBucket.Run() == nil
	}) {
		t.Fatal(program, "did not start")
	}
	return endpoint
}

// An uploader puts a file at a key.
type uploader func(t *testing.T, path, key string)

// shell runs a command, and returns what it prints, less the last newline.
func shell(t *testing.T, format string, args ...any) string {
	cmd := exec.Command("sh", "-c", fmt.Sprintf(format, args...))
	var complaint strings.Builder
	cmd.Env, cmd.Stderr = environment(t), &complaint
	out, err := cmd.Output()
	if err != nil {
		t.Errorf("%s: %v\n%s", cmd, err, &complaint)
	}
	return strings.TrimSpace(string(out))
}

func by(command string) uploader {
	return func(t *testing.T, path, key string) { shell(t, command, path, key) }
}

const s3Part = 5 << 20

// byAPI has awscli send a CRC that it cannot compute without its native extension.
func byAPI(algorithm, flag, kind string, newHash func() hash.Hash) uploader {
	sum := func(data []byte) string {
		h := newHash()
		h.Write(data)
		return base64.StdEncoding.EncodeToString(h.Sum(nil))
	}
	return func(t *testing.T, path, key string) {
		data, _ := os.ReadFile(path)
		api := func(format string, args ...any) string {
			return shell(t, "aws s3api %s --bucket vault --key %s --output text", fmt.Sprintf(format, args...), key)
		}
		if len(data) < s3Part {
			api("put-object --body %s %s %s", path, flag, sum(data))
			return
		}
		id := api("create-multipart-upload --checksum-algorithm %s --checksum-type %s --query UploadId", algorithm, kind)
		var parts []map[string]any
		for part := range slices.Chunk(data, s3Part) {
			body := filepath.Join(t.TempDir(), "part")
			os.WriteFile(body, part, 0o644)
			etag := api("upload-part --upload-id=%s --part-number %d --body %s %s %s --query ETag", id, len(parts)+1, body, flag, sum(part))
			parts = append(parts, map[string]any{"PartNumber": len(parts) + 1, "ETag": etag, "Checksum" + algorithm: sum(part)})
		}
		list, _ := json.Marshal(map[string]any{"Parts": parts})
		api("complete-multipart-upload --upload-id=%s --checksum-type %s --multipart-upload '%s'", id, kind, list)
	}
}

var uploaders = map[string]uploader{
	"aws-default": by("aws s3 cp %s s3://vault/%s"),
	"aws-none":    by("AWS_REQUEST_CHECKSUM_CALCULATION=when_required aws s3 cp %s s3://vault/%s"),
	"aws-sha1":    by("aws s3 cp --checksum-algorithm SHA1 %s s3://vault/%s"),
	"aws-sha256":  by("aws s3 cp --checksum-algorithm SHA256 %s s3://vault/%s"),
	"aws-crc32":   byAPI("CRC32", "--checksum-crc32", "FULL_OBJECT", func() hash.Hash { return crc32.NewIEEE() }),
	"aws-crc32c": byAPI("CRC32C", "--checksum-crc32-c", "COMPOSITE",
		func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }),
	"aws-crc64nvme": byAPI("CRC64NVME", "--checksum-crc64-nvme", "FULL_OBJECT",
		func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) }),
	"rclone": by(`rclone copyto %s :s3:vault/%s --s3-provider Other --s3-env-auth --s3-endpoint "$AWS_ENDPOINT_URL" --s3-upload-cutoff 5M --s3-no-check-bucket`),
}

// One bit of every object flips, on its way to the first peer that reads from it.
func TestFlippedBitsFromRealS3Servers(t *testing.T) {
	if !testsize.Race {
		testsize.OnlyFull(t)
	}
	t.Parallel()
	for program := range s3Servers {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 4)
			endpoint := startS3(t, program)
			sizes := map[string]int{}
			var uploads sync.WaitGroup
			for way, upload := range uploaders {
				for kind, size := range map[string]int{"tiny": 900, "single": 600_000, "multipart": 17_000_000} {
					name := way + "." + kind
					s.put(name, size, "")
					sizes[name] = size
					uploads.Go(func() { upload(t, filepath.Join(s.data, name), "tree/"+name) })
				}
			}
			if uploads.Wait(); t.Failed() {
				return
			}
			f := new(flipper)
			proxy := httptest.NewServer(f.before(&httputil.ReverseProxy{
				Rewrite: func(r *httputil.ProxyRequest) {
					r.SetURL(endpoint)
					r.Out.Host = r.In.Host // which is signed
				},
				ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
			}))
			defer proxy.Close()
			useS3(t, proxy.URL)

			// fetch copies the tree or one object, and returns the bytes that each object cost.
			fetch := func(t *testing.T, name string, flip bool) map[string]int {
				one := &site{T: t, dir: s.dir, data: filepath.Join(s.data, name), names: s.names, peers: s.peers}
				check(t, os.RemoveAll(filepath.Join(s.dir, "out")))
				flipped := map[string]bool{}
				f.set(func(path string, from, _ int) (int, bool) {
					hit := flip && !flipped[path]
					flipped[path] = true
					return from, hit
				})
				one.startGets("s3://vault/tree/" + name)
				one.exact(s.names)
				for _, p := range s.peers {
					p.kill()
				}
				_, served, heads := f.tally()
				t.Logf("%d HEADs", heads)
				return served
			}
			for tries, flip := range []bool{false, true} {
				t.Run(fmt.Sprint("tree, flipped=", flip), func(t *testing.T) {
					served := fetch(t, "", flip)
					for name, size := range sizes {
						if copies := float64(served["/vault/tree/"+name]) / float64(size); size > s3Part && copies >= float64(tries+2) {
							t.Errorf("%s was read %.1f times", name, copies)
						}
					}
				})
			}
			for name, size := range sizes {
				if size > chunkSize { // in a tree, a small object is checked by its ETag instead
					t.Run(name, func(t *testing.T) {
						served := fetch(t, name, true)
						t.Logf("%.2f copies were read", float64(served["/vault/tree/"+name])/float64(size))
					})
				}
			}
		})
	}
}
