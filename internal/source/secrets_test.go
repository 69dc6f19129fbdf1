package source

import (
	"fmt"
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
