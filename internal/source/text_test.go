package source

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

var byteOrderMarks = map[string]encoding.Encoding{
	"UTF-8": unicode.UTF8BOM, "UTF-16": unicode.UTF16(unicode.LittleEndian, unicode.UseBOM),
}

func TestChecksumsMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	for name, marked := range byteOrderMarks {
		text, _ := marked.NewEncoder().String(someMD5 + "  a\r\n")
		if sums, err := ParseChecksums(strings.NewReader(text)); err != nil || sums["a"].Sum != someMD5 {
			t.Errorf("%s: %v, %v", name, sums, err)
		}
	}
}

func TestCredentialsMayHaveAByteOrderMark(t *testing.T) {
	t.Parallel()
	url := Redact(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if user, password, _ := r.BasicAuth(); user != "ada" || password != secret {
			w.WriteHeader(http.StatusUnauthorized)
		}
		io.WriteString(w, "[]")
	})))
	for _, marked := range byteOrderMarks {
		file := filepath.Join(t.TempDir(), "credentials")
		text, _ := marked.NewEncoder().String("ada:" + secret + "\r\n")
		must(t, os.WriteFile(file, []byte(text), 0o600))
		src, err := New(t.Context(), url, Options{CredentialsFile: file})
		must(t, err)
		mustList(t, src)
	}
}

func TestAnAWSCredentialsFileMayHaveAByteOrderMark(t *testing.T) {
	serveS3(t, canned(200, "x", "ETag", `"v"`, "Content-Length", "1"))
	for _, marked := range byteOrderMarks {
		text, _ := marked.NewEncoder().String("[default]\r\naws_access_key_id=A\r\naws_secret_access_key=x\r\n")
		src, err := New(t.Context(), "s3://bucket/file", Options{CredentialsFile: tempFile(t, text)})
		must(t, err)
		mustList(t, src)
	}
}
