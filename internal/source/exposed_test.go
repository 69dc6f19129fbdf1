package source

import (
	"net/http"
	"testing"
)

func TestOnlyPlainHTTPFromAnotherMachineIsExposed(t *testing.T) {
	serveS3(t, http.NotFoundHandler())
	for url, want := range map[string]bool{
		"http://vault.example": true, "http://192.0.2.1:8400": true,
		"https://vault.example": false, "http://localhost": false, "http://127.0.0.1:8400": false, "http://[::1]": false,
	} {
		t.Setenv("AWS_ENDPOINT_URL", url)
		if web, s3 := Exposed(mustNew(t, url+"/file")), Exposed(mustNew(t, "s3://bucket/file")); web != want || s3 != want {
			t.Errorf("%s: %t, and as S3's endpoint %t", url, web, s3)
		}
	}
}
