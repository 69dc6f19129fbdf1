package sourcetest

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"mete/internal/source"
)

// Main runs a package's tests away from the developer's own settings, and from any cloud.
func Main(m *testing.M) {
	ShutOutClouds()
	m.Run()
}

// ShutOutClouds sets the environment as Main does.
func ShutOutClouds() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == source.AnonymousEnv || name == source.CredentialsEnv {
			os.Unsetenv(name)
		}
	}
	for name, value := range NoClouds {
		os.Setenv(name, value)
	}
	for name, value := range map[string]string{"AWS_EC2_METADATA_DISABLED": "true", "AWS_ENDPOINT_URL": closedPort, "AWS_ENDPOINT_URL_STS": closedPort,
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull} {
		os.Setenv(name, value)
	}
}

// ServeS3 returns the options with which s3:// URLs reach h. They can reach no other machine.
func ServeS3(t *testing.T, h http.Handler) source.Options {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return source.Options{
		Endpoint:        strings.Replace(server.URL, "127.0.0.1", "localhost", 1),
		CredentialsFile: TempFile(t, "[default]\naws_access_key_id=KEY\naws_secret_access_key="+Secret+"\n"),
		Dial:            OnlyLoopback(t),
	}
}

// OnlyLoopback is an Options.Dial that fails the test rather than reach another machine.
func OnlyLoopback(t *testing.T) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		address = strings.TrimPrefix(address, "bucket.") // for Options.BucketInHost
		if host, _, _ := net.SplitHostPort(address); host != "localhost" && host != "127.0.0.1" {
			t.Errorf("the test tried to reach %s", address)
			return nil, source.ErrUnsupported
		}
		return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, "localhost", "127.0.0.1", 1)) // that port of ::1 may be another program's
	}
}

// InChild is for a test of variables that the AWS SDK reads from the environment. In the parent it runs
// the test in a process of its own, and returns false. In that child, which may call os.Setenv, it returns true.
func InChild(t *testing.T) bool {
	const mark = "METE_TEST_CHILD"
	if os.Getenv(mark) == t.Name() {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), mark+"="+t.Name())
	if out, err := child.CombinedOutput(); err != nil || !bytes.Contains(out, []byte("--- PASS: "+t.Name())) {
		t.Errorf("%v:\n%s", err, out)
	}
	return false
}
