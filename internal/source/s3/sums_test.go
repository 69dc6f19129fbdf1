package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
	"mete/internal/source/rest"
	. "mete/internal/source/sourcetest"
)

// serveObject answers HEAD for an object of these parts. headers are "Name: value; ...".
func serveObject(t *testing.T, etag *string, headers string, parts ...int) source.Source {
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size := 0
		for _, part := range parts {
			size += part
		}
		for header := range strings.SplitSeq(headers, "; ") {
			if name, value, ok := strings.Cut(header, ": "); ok {
				w.Header().Set("X-Amz-"+name, value)
			}
		}
		if n, err := strconv.Atoi(r.FormValue("partNumber")); err == nil {
			switch w.Header().Get("X-Amz-Parts") {
			case "refused":
				w.WriteHeader(http.StatusNotImplemented)
			case "":
				size = parts[n-1]
				w.Header().Set("X-Amz-Mp-Parts-Count", fmt.Sprint(len(parts)))
			}
		}
		w.Header().Set("ETag", `"`+*etag+`"`)
		w.Header().Set("Content-Length", fmt.Sprint(size))
	}))
	return MustNew(t, "s3://bucket/key", bucket)
}

func TestWhichSumOfAnObjectIsTaken(t *testing.T) {
	t.Parallel()
	const kms, crc = "Server-Side-Encryption: aws:kms; ", "Checksum-Crc32: AQIDBA=="
	whole, even := []int{25}, []int{10, 10, 5}
	for name, c := range map[string]struct {
		etag, headers string
		parts         []int
		want          string // algorithm, sum, parts, and whether presumed
	}{
		"an ETag":               {SomeMD5, "", whole, "vault-md5 " + SomeMD5 + "  false"},
		"SSE-S3":                {SomeMD5, "Server-Side-Encryption: AES256", whole, "vault-md5 " + SomeMD5 + "  false"},
		"SSE-KMS":               {SomeMD5, kms, whole, "   false"},
		"DSSE-KMS":              {SomeMD5, "Server-Side-Encryption: aws:kms:dsse", whole, "   false"},
		"SSE-C":                 {SomeMD5, "Server-Side-Encryption-Customer-Algorithm: AES256", whole, "   false"},
		"a directory bucket":    {SomeMD5, "Storage-Class: EXPRESS_ONEZONE", whole, "   false"},
		"a CRC before an ETag":  {SomeMD5, crc, whole, "crc32 01020304  false"},
		"a CRC under SSE-KMS":   {SomeMD5, kms + crc, whole, "crc32 01020304  false"},
		"a whole CRC of parts":  {SomeMD5 + "-3", crc + "; Checksum-Type: FULL_OBJECT", even, "crc32 01020304  false"},
		"a CRC of CRCs":         {SomeMD5 + "-3", crc + "-3", even, "crc32 01020304 10 true"},
		"one marked by type":    {SomeMD5 + "-3", crc + "; Checksum-Type: COMPOSITE", even, "crc32 01020304 10 true"},
		"one not marked at all": {SomeMD5 + "-3", crc, even, "vault-md5 " + SomeMD5 + " 10 true"},
		"uneven parts":          {SomeMD5 + "-3", "", []int{5, 15, 5}, "vault-md5 " + SomeMD5 + " 5,15,5 false"},
		"parts refused":         {SomeMD5 + "-3", "Parts: refused", even, "   false"},
		"parts ignored":         {SomeMD5 + "-1", "Parts: ignored", whole, "   false"},
		"rclone's note":         {SomeMD5 + "-3", kms + "Meta-Md5chksum: " + SomeMD5Base64, even, "vault-md5 " + SomeMD5 + "  false"},
	} {
		t.Run(name, func(t *testing.T) {
			sum := MustList(t, serveObject(t, &c.etag, c.headers, c.parts...))[0].Checksum
			if got := fmt.Sprintf("%s %s %s %t", sum.Algorithm(), sum.Sum(), sum.Parts(), sum.Presumed()); got != c.want || sum.Trusted() {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestConfirmAsksForEveryPart(t *testing.T) {
	t.Parallel()
	etag := SomeMD5 + "-4"
	src := serveObject(t, &etag, "", 8, 6, 10, 8)
	f := MustList(t, src)[0]
	if sum, err := source.Confirm(t.Context(), src, f); f.Checksum.Parts() != "8" || err != nil || sum.Parts() != "8,6,10,8" || sum.Presumed() {
		t.Errorf("%+v was confirmed as %+v: %v", f.Checksum, sum, err)
	}
	f.Version = `"older"`
	if _, err := source.Confirm(t.Context(), src, f); !errors.Is(err, source.ErrChanged) {
		t.Errorf("another version's sum was taken: %v", err)
	}
}

func TestVersionIsMtime(t *testing.T) {
	t.Parallel()
	for etag, want := range map[string]bool{
		`"6b3ce8f2-493e0"`: true, `"493e0-6648a1c9e5f3b"`: true, `"1c20-493e0-6648a1c9e5f3b"`: true, `"dvg6w4a1k2xs6fhc"`: true,
		`"6b3ce8f2-493e1"`: false, `"` + SomeMD5 + `"`: false, `"` + SomeMD5 + `-3"`: false, `"v1"`: false,
	} {
		if got := source.VersionIsMtime(dataset.File{Size: 300_000, Version: etag}); got != want {
			t.Errorf("%s: %t", etag, got)
		}
	}
}

func TestWatchingAnObjectTakesOneRequestWhateverItsParts(t *testing.T) {
	t.Parallel()
	etag := SomeMD5 + "-3"
	src := serveObject(t, &etag, "", 5, 15, 5)
	l, err := src.List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var requests atomic.Int64
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { requests.Add(1) }})
	if sum, err := src.Peek(ctx, l.Pages[0]); err != nil || sum != l.Pages[0].Sum || requests.Load() != 1 {
		t.Errorf("%d requests: %v", requests.Load(), err)
	}
}

func TestAPartsSizeThatWasRefusedIsAskedForAgain(t *testing.T) {
	t.Parallel()
	var asked atomic.Int64
	bucket := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch etag := `"` + SomeMD5 + `-3"`; {
		case r.FormValue("partNumber") == "":
			Canned(200, "", "ETag", etag, "Content-Length", "25")(w, r)
		case asked.Add(1) == 1:
			w.WriteHeader(http.StatusInternalServerError)
		default:
			Canned(200, "", "ETag", etag, "Content-Length", "10", "X-Amz-Mp-Parts-Count", "3")(w, r)
		}
	}))
	if l, err := ListToTheEnd(t, MustNew(t, "s3://bucket/key", bucket)); err != nil || l.Files[0].Checksum.Parts() != "10" {
		t.Errorf("%+v, %v", l.Files, err)
	}
}

// MinIO gives a copy that it has compressed the CRC of the compressed bytes.
func TestTheETagOfAnObjectThatMinIOHasCompressedComesBeforeItsCRC(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ etag, compressed, encrypted, want string }{
		{SomeMD5, "s2", "", dataset.VaultMD5},
		{SomeMD5, "", "", dataset.CRC64NVME},
		{SomeMD5, "s2", "AES256", dataset.VaultMD5},
		{SomeMD5, "s2", "aws:kms", dataset.CRC64NVME},
		{SomeMD5 + "-3", "s2", "", dataset.CRC64NVME},
	} {
		h := http.Header{"X-Amz-Checksum-Crc64nvme": {"AQIDBAUGBwg="}, "X-Minio-Compressed": {c.compressed}, "X-Amz-Server-Side-Encryption": {c.encrypted}}
		if got := rest.SumsIn(h, `"`+c.etag+`"`, true)[0].Algorithm(); got != c.want {
			t.Errorf("%+v: %s", c, got)
		}
	}
}
