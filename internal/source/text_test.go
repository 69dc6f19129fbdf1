package source_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

var byteOrderMarks = map[string]encoding.Encoding{
	"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
}

func TestChecksumsMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	for name, marked := range byteOrderMarks {
		text, _ := marked.NewEncoder().String(SomeMD5 + "  a\r\n")
		if sums, err := source.ParseChecksums(strings.NewReader(text)); err != nil || sums["a"].Sum() != SomeMD5 {
			t.Errorf("%s: %v, %v", name, sums, err)
		}
	}
}

func TestCredentialsMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	url := source.Redact(Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "ada" || password != Secret {
			w.WriteHeader(http.StatusUnauthorized)
		}
		io.WriteString(w, "[]")
	})))
	for _, marked := range byteOrderMarks {
		file := filepath.Join(t.TempDir(), "credentials")
		text, _ := marked.NewEncoder().String("ada:" + Secret + "\r\n")
		Must(t, os.WriteFile(file, []byte(text), 0o600))
		src, err := source.New(t.Context(), url, source.Options{CredentialsFile: file})
		Must(t, err)
		MustList(t, src)
	}
}

func TestAnAWSCredentialsFileMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	bucket := ServeS3(t, Canned(200, "x", "ETag", `"v"`, "Content-Length", "1"))
	for _, marked := range byteOrderMarks {
		text, _ := marked.NewEncoder().String("[default]\r\naws_access_key_id=A\r\naws_secret_access_key=x\r\n")
		src, err := source.New(t.Context(), "s3://bucket/file", source.Options{Endpoint: bucket.Endpoint, Dial: bucket.Dial, CredentialsFile: TempFile(t, text)})
		Must(t, err)
		MustList(t, src)
	}
}
