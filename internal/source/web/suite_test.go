package web_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

func startVault(t *testing.T) Store {
	dir := t.TempDir()
	data, err := vault.OnDisk(dir)
	Must(t, err)
	v, err := vault.New(vault.Config{Data: data, Password: Secret, Digest: true})
	Must(t, err)
	st := FolderStore(t, dir, Serve(t, v))
	st.Digests = true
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
		autoindex on; autoindex_format %s;
		auth_basic vault; auth_basic_user_file readers;
	}
}`

func startNginx(t *testing.T, format string) Store {
	nginx, err := exec.LookPath("nginx")
	if err != nil {
		t.Skip("nginx is not installed")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	Must(t, err)
	defer listener.Close()
	socket, err := listener.File()
	Must(t, err)
	defer socket.Close()

	dir := t.TempDir()
	Must(t, os.Mkdir(filepath.Join(dir, "data"), 0o755))
	Must(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, listener.Addr(), format), 0o644))
	Must(t, os.WriteFile(filepath.Join(dir, "readers"), []byte("ada:{PLAIN}"+Secret+"\n"), 0o644))
	cmd := exec.Command(nginx, "-p", dir, "-c", filepath.Join(dir, "nginx.conf"), "-e", "stderr")
	if os.Getuid() == 0 { // or its worker would become a user who cannot enter dir
		cmd.Args = append(cmd.Args, "-g", "user root;")
	}
	// It inherits a socket that already listens, so there is nothing to wait for.
	cmd.ExtraFiles, cmd.Env = []*os.File{socket}, []string{"NGINX=3;"}
	var log bytes.Buffer
	cmd.Stderr = &log
	Must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		err := cmd.Wait()
		if t.Failed() {
			t.Logf("nginx: %v\n%s", err, &log)
		}
	})
	st := FolderStore(t, filepath.Join(dir, "data"), fmt.Sprintf("http://ada:%s@%s/", Secret, listener.Addr()))
	st.Bare = format == "html"
	return st
}

func TestConformance(t *testing.T) {
	t.Parallel()
	t.Run("vault", func(t *testing.T) { Suite(t, startVault) })
	t.Run("nginx", func(t *testing.T) { Suite(t, func(t *testing.T) Store { return startNginx(t, "json") }) })
}

func TestMain(m *testing.M) { Main(m) }
