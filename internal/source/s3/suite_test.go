package s3_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	. "mete/internal/source/sourcetest"
)

// startS3 runs gofakes3. It checks no signatures and computes no checksums, so
// s3_test.go covers those with canned answers.
func startS3(t *testing.T) Store {
	backend := s3mem.New()
	Must(t, backend.CreateBucket("bucket"))
	bucket := ServeS3(t, gofakes3.New(backend).Server())
	return Store{
		URL:     "s3://bucket/",
		Options: bucket,
		Put: func(name string, data []byte) {
			_, err := backend.PutObject("bucket", name, map[string]string{}, bytes.NewReader(data), int64(len(data)), nil)
			Must(t, err)
		},
		Mkdir: func(name string) {
			_, err := backend.PutObject("bucket", name+"/", map[string]string{}, http.NoBody, 0, nil)
			Must(t, err)
		},
		Remove: func(name string) {
			_, err := backend.DeleteObject("bucket", name)
			Must(t, err)
		},
	}
}

func TestConformance(t *testing.T) {
	t.Parallel()
	Suite(t, startS3)
}

func TestMain(m *testing.M) { Main(m) }
