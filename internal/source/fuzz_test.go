package source

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
)

func FuzzChecksums(f *testing.F) {
	sha, md := strings.Repeat("0a", 32), strings.Repeat("B1", 16)
	f.Add(sha + "  a/b\r\n# note\n" + md + " *./a/b\n")
	f.Add("\ufeffSHA256 (a b) = " + sha + "\nMD5(c)= " + md + "\n\\" + sha + `  d\ne\\f`)
	f.Add(md + "  ./")
	escape := strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	f.Fuzz(func(t *testing.T, text string) {
		BareChecksum(strings.NewReader(text))
		sums, err := ParseChecksums(strings.NewReader(text))
		if err != nil || len(text) > 16<<10 {
			return
		}
		var list strings.Builder
		for name, sum := range sums {
			if !sum.Trusted() {
				t.Fatalf("%q has %v", name, sum)
			}
			for digits := sum.Sum(); digits != ""; digits = digits[min(64, len(digits)):] { // it may be both kinds
				fmt.Fprintf(&list, "\\%.64s  %s\n", digits, escape.Replace(name))
			}
		}
		if again, err := ParseChecksums(strings.NewReader(list.String())); !maps.Equal(again, sums) {
			t.Fatalf("%v came back as %v: %v", sums, again, err)
		}
	})
}

// FuzzListings has each kind of vault give one answer to every request.
func FuzzListings(f *testing.F) {
	type answer struct {
		header, body string
		left         atomic.Int32
		stop         context.CancelFunc
	}
	var current atomic.Pointer[answer]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		a := current.Load()
		if a.left.Add(-1) < 0 {
			a.stop()
		}
		for line := range strings.Lines(a.header) {
			name, value, _ := strings.Cut(line, ":")
			w.Header().Add(name, value)
		}
		w.Header().Set("Connection", "close")
		io.WriteString(w, a.body)
	}))
	f.Cleanup(server.Close)
	for name, value := range map[string]string{AnonymousEnv: "1", "AWS_EC2_METADATA_DISABLED": "true", "HF_TOKEN": "token",
		"AZURE_STORAGE_CONNECTION_STRING": "BlobEndpoint=" + server.URL + ";SharedAccessSignature=sig=a"} {
		f.Setenv(name, value)
	}
	vaults := [][2]string{
		{"s3://b/t/", `<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>t/a/b</Key><Size>3</Size><ETag>"e-2"</ETag></Contents></ListBucketResult>`},
		{"gs://b/t/", `{"kind":"storage#objects","items":[{"name":"t/a/b","size":"3","generation":"1","crc32c":"AAAAAA==","metadata":{"mtime":"1.5"}}]}`},
		{"az://b/t/", `<EnumerationResults><Blobs><Blob><Name>t/a/b</Name><Properties><Content-Length>3</Content-Length><Etag>e</Etag></Properties></Blob></Blobs></EnumerationResults>`},
		{"hf://o/r/t/", `[{"type":"file","path":"t/a/b","size":3,"oid":"` + strings.Repeat("a", 40) + `"}]`},
		{server.URL + "/t/", `[{"name":"a","type":"file","size":3,"mode":"644","etag":"\"e\""},{"name":"b","type":"link","target":"a"}]`},
	}
	for kind, v := range vaults {
		f.Add(uint8(kind), "ETag:\"e-2\"\nX-Amz-Checksum-Crc32:AAAAAA==-2\nX-Amz-Mp-Parts-Count:2", v[1])
	}
	f.Fuzz(func(t *testing.T, kind uint8, header, body string) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		a := &answer{header: header, body: body, stop: stop}
		a.left.Store(12)
		current.Store(a)
		b, err := newBackend(ctx, vaults[int(kind)%len(vaults)][0], Options{Endpoint: server.URL})
		if err != nil {
			t.Fatal(err)
		}
		listing, err := b.List(ctx)
		if err != nil {
			return
		}
		for _, file := range listing.Files {
			if !dataset.ValidName(file.Name) || file.Size < 0 || !file.Mode.IsDir() && dataset.HasBelow(listing.Files, file.Name) {
				t.Fatalf("accepted %+v", listing.Files)
			}
		}
	})
}
