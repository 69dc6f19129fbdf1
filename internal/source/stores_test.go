package source

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"mete/internal/vault"
)

const secret = "hunter2"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve returns the server's URL, with credentials in it and "/" at its end.
func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "//", "//ada:"+secret+"@", 1) + "/"
}

func folderStore(t *testing.T, dir, url string) store {
	modified := time.Now().Add(-24 * time.Hour)
	return store{
		url: url,
		put: func(name string, data []byte) {
			path := filepath.Join(dir, name)
			must(t, os.MkdirAll(filepath.Dir(path), 0o755))
			must(t, os.WriteFile(path, data, 0o644))
			modified = modified.Add(time.Second) // all that nginx's ETags can tell apart
			must(t, os.Chtimes(path, modified, modified))
		},
		mkdir:  func(name string) { must(t, os.MkdirAll(filepath.Join(dir, name), 0o755)) },
		remove: func(name string) { must(t, os.Remove(filepath.Join(dir, name))) },
	}
}

func startVault(t *testing.T) store {
	dir := t.TempDir()
	data, err := vault.OnDisk(dir)
	must(t, err)
	v, err := vault.New(vault.Config{Data: data, Password: secret, Digest: true})
	must(t, err)
	st := folderStore(t, dir, serve(t, v))
	st.digests = true
	return st
}

const nginxConfig = `
daemon off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	gzip on; gzip_types *;
	server {
		listen %s;
		root data;
		autoindex on; autoindex_format json;
		auth_basic vault; auth_basic_user_file readers;
	}
}`

func startNginx(t *testing.T) store {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	socket, err := listener.File()
	must(t, err)
	defer socket.Close()

	dir := t.TempDir()
	must(t, os.Mkdir(filepath.Join(dir, "data"), 0o755))
	must(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, listener.Addr()), 0o644))
	must(t, os.WriteFile(filepath.Join(dir, "readers"), []byte("ada:{PLAIN}"+secret+"\n"), 0o644))
	cmd := exec.Command(nginx, "-p", dir, "-c", filepath.Join(dir, "nginx.conf"), "-e", "stderr")
	if os.Getuid() == 0 { // or its worker would become a user who cannot enter dir
		cmd.Args = append(cmd.Args, "-g", "user root;")
	}
	// It inherits a socket that already listens, so there is nothing to wait for.
	cmd.ExtraFiles, cmd.Env = []*os.File{socket}, []string{"NGINX=3;"}
	var log bytes.Buffer
	cmd.Stderr = &log
	must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		err := cmd.Wait()
		if t.Failed() {
			t.Logf("nginx: %v\n%s", err, &log)
		}
	})
	return folderStore(t, filepath.Join(dir, "data"), fmt.Sprintf("http://ada:%s@%s/", secret, listener.Addr()))
}

// startS3 runs gofakes3. It checks no signatures and computes no checksums, so
// s3_test.go covers those with canned answers.
func startS3(t *testing.T) store {
	backend := s3mem.New()
	must(t, backend.CreateBucket("bucket"))
	serveS3(t, gofakes3.New(backend).Server())
	return store{
		url: "s3://bucket/",
		put: func(name string, data []byte) {
			_, err := backend.PutObject("bucket", name, map[string]string{}, bytes.NewReader(data), int64(len(data)), nil)
			must(t, err)
		},
		mkdir: func(name string) {
			_, err := backend.PutObject("bucket", name+"/", map[string]string{}, http.NoBody, 0, nil)
			must(t, err)
		},
		remove: func(name string) {
			_, err := backend.DeleteObject("bucket", name)
			must(t, err)
		},
	}
}

// serveS3 points the SDK at h, and away from the developer's own settings.
func serveS3(t *testing.T, h http.Handler) {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == AnonymousEnv {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_ENDPOINT_URL", strings.Replace(server.URL, "127.0.0.1", "localhost", 1))
	t.Setenv("AWS_ENDPOINT_URL_STS", os.Getenv("AWS_ENDPOINT_URL"))
	t.Setenv("AWS_ACCESS_KEY_ID", "KEYFROMENV")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}
