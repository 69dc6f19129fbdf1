package source_test

import (
	"net/http"
	"testing"

	. "mete/internal/source/sourcetest"
)

func TestOnlyPlainHTTPFromAnotherMachineIsExposed(t *testing.T) {
	t.Parallel()
	bucket := ServeS3(t, http.NotFoundHandler())
	for url, want := range map[string]bool{
		"http://vault.example": true, "http://192.0.2.1:8400": true,
		"https://vault.example": false, "http://localhost": false, "http://127.0.0.1:8400": false, "http://[::1]": false,
	} {
		bucket.Endpoint = url
		if web, s3 := !MustNew(t, url+"/file").Traits().Protected, !MustNew(t, "s3://bucket/file", bucket).Traits().Protected; web != want || s3 != want {
			t.Errorf("%s: %t, and as S3's endpoint %t", url, web, s3)
		}
	}
}
