package sourcetest

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// An Upload is an object that was put into S3 with --checksum-algorithm SHA256.
type Upload struct {
	Data  []byte
	Parts []int // their sizes, of which the last repeats; nil for a single PUT
}

func (u Upload) parts() (parts [][]byte) {
	for rest := u.Data; len(rest) > 0 && u.Parts != nil; {
		size := min(u.Parts[min(len(parts), len(u.Parts)-1)], len(rest))
		parts, rest = append(parts, rest[:size]), rest[size:]
	}
	return parts
}

func encodedHash(data []byte) string {
	sum := sha256.Sum256(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func (u Upload) sums() (etag, hash string) {
	if u.Parts == nil {
		return fmt.Sprintf(`"%x"`, md5.Sum(u.Data)), encodedHash(u.Data)
	}
	var weak, strong []byte
	parts := u.parts()
	for _, part := range parts {
		w, s := md5.Sum(part), sha256.Sum256(part)
		weak, strong = append(weak, w[:]...), append(strong, s[:]...)
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(weak), len(parts)), fmt.Sprint(encodedHash(strong), "-", len(parts))
}

// Uploads serves the bucket s3://vault, by key. Like MinIO, it names no sums in its listing.
type Uploads map[string]Upload

func (b Uploads) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query, h := r.URL.Query(), w.Header()
	if query.Has("list-type") {
		b.list(w, query.Get("start-after"))
		return
	}
	u, ok := b[strings.TrimPrefix(r.URL.Path, "/vault/")]
	if !ok {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	etag, hash := u.sums()
	if h.Set("ETag", etag); query.Has("attributes") {
		after, _ := strconv.Atoi(r.Header.Get("X-Amz-Part-Number-Marker"))
		u.listParts(w, after)
		return
	}
	data := u.Data
	if number, err := strconv.Atoi(query.Get("partNumber")); err == nil {
		data = u.parts()[number-1]
		hash = encodedHash(data)
		h.Set("X-Amz-Mp-Parts-Count", fmt.Sprint(len(u.parts())))
	}
	if r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
		h.Set("X-Amz-Checksum-Sha256", hash)
	}
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
}

func (b Uploads) list(w http.ResponseWriter, after string) {
	fmt.Fprint(w, "<ListBucketResult>")
	for _, key := range slices.Sorted(maps.Keys(b)) {
		if etag, _ := b[key].sums(); key > after {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>", key, len(b[key].Data), etag)
		}
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

// PartsPerPage is how many parts Uploads lists at a time. It is fewer than S3 does, so that a small object has several pages.
const PartsPerPage = 16

func (u Upload) listParts(w http.ResponseWriter, after int) {
	parts := u.parts()
	end := min(after+PartsPerPage, len(parts))
	fmt.Fprintf(w, "<GetObjectAttributesResponse><ObjectParts><NextPartNumberMarker>%d</NextPartNumberMarker>", end)
	for _, part := range parts[after:end] {
		fmt.Fprintf(w, "<Part><Size>%d</Size><ChecksumSHA256>%s</ChecksumSHA256></Part>", len(part), encodedHash(part))
	}
	fmt.Fprint(w, "</ObjectParts></GetObjectAttributesResponse>")
}
