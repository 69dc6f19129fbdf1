package source

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestASecretInTheWrongPlaceStaysOutOfErrors(t *testing.T) {
	show := func(url string, o Options) {
		t.Helper()
		src, err := New(t.Context(), url, o)
		if err == nil {
			_, err = src.List(t.Context())
		}
		if err == nil || strings.Contains(err.Error()+Redact(url)+Host(url), secret) {
			t.Errorf("%s is shown as %s, with the error %v", url, Redact(url), err)
		}
	}
	// Each password begins so that the user passes for a host.
	for _, format := range []string{"1/%s@vault/file", "1/%s?x@vault/file", "1/%s#x@vault/file", "1/a@%s@vault/file", "1/file?to=a@b&sig=%s"} {
		show("http://127.0.0.1:"+fmt.Sprintf(format, secret), Options{})
	}
	show("http://ada:p@localhost/"+secret+"@vault/file", Options{})
	for _, url := range []string{"http://127.0.0.1:1/file", "s3://bucket/file"} {
		for _, file := range []string{"ada:" + secret, "Bearer " + secret, secret} {
			show(url, Options{CredentialsFile: file})
		}
	}
}

func TestAPathMayHoldAnAt(t *testing.T) {
	mustList(t, mustNew(t, serve(t, canned(200, "x", "ETag", `"v"`))+"logo@2x.png"))
}

func TestASecretInARedirectOrAnEndpointStaysOutOfErrors(t *testing.T) {
	show := func(url string) {
		t.Helper()
		src, err := New(t.Context(), url, Options{})
		if err == nil {
			_, err = src.List(t.Context())
		}
		if err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("the error is %v", err)
		}
	}
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "/100%/file?signature="+secret)
		w.WriteHeader(http.StatusFound)
	}))
	defer vault.Close()
	show(vault.URL + "/file")
	t.Setenv(AnonymousEnv, "1")
	for _, format := range []string{"ada:%s@127.0.0.1:1", "http://ada:%s/x@127.0.0.1:1", "http://127.0.0.1:1?token=%s"} {
		t.Setenv("AWS_ENDPOINT_URL", fmt.Sprintf(format, secret))
		show("s3://bucket/file")
	}
}
