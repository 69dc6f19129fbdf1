package audit

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
)

// The two kinds of upload to S3 whose parts have SHA-256s. Nobody publishes any other hash for them.
const (
	evenParts   = "even-parts"   // which serve as a seal
	unevenParts = "uneven-parts" // which give each file a checksum
)

// suitsParts reports whether hashed parts can allow the night's rule. A fleet with seats has no liars, and so asks for no small file's hash.
func (n Night) suitsParts() bool {
	return (n.Rule == "seal" || n.Rule == "checksum") && (n.Form != withSeats || n.Shape == twoFiles)
}

// uploadInParts moves the data to S3, and cuts it so that the parts' hashes allow the night's rule.
func (n *Night) uploadInParts(d dice) {
	size := (2+d.IntN(7))*n.ChunkSize + pick(d, 0, 1, d.IntN(n.ChunkSize), d.IntN(n.ChunkSize))
	if n.IsLarge() {
		size = pick(d, 5<<20, 8<<20)
	} else { // with under three parts in every file, uneven sizes could come out even
		largest := slices.MaxFunc(n.dataset(n.Seed).files, func(a, b *file) int { return len(a.bytes) - len(b.bytes) })
		size = min(size, len(largest.bytes)/3)
	}
	if n.Source, n.Parts = fromS3, []int{size}; n.Rule == "checksum" {
		by := 1 + d.IntN(size/2)
		n.Parts = append(n.Parts, size+by, size-by) // so that their count does not show it
	}
}

// kindOfUpload is "" if the night has no parts.
func (n Night) kindOfUpload() string {
	return []string{"", evenParts, unevenParts}[min(len(n.Parts), 2)]
}

// An upload is how S3 holds a file.
type upload struct {
	parts      []*file // none, if it fits in the first
	etag, hash string
}

// upload cuts a file into parts of the given sizes, over and over. Every call for a file must give the same.
func (f *file) upload(sizes []int) upload {
	f.uploading.Do(func() {
		if len(sizes) == 0 || len(f.bytes) <= sizes[0] {
			f.uploaded = upload{nil, fmt.Sprintf(`"%x"`, f.md5()), base64.StdEncoding.EncodeToString(f.sha256())}
			return
		}
		var parts []*file
		weak, strong := md5.New(), sha256.New()
		for rest := f.bytes; len(rest) > 0; {
			part := newFile("", 0, rest[:min(sizes[len(parts)%len(sizes)], len(rest))])
			weak.Write(part.md5())
			strong.Write(part.sha256())
			parts, rest = append(parts, part), rest[len(part.bytes):]
		}
		f.uploaded = upload{parts, fmt.Sprintf(`"%x-%d"`, weak.Sum(nil), len(parts)), fmt.Sprint(base64.StdEncoding.EncodeToString(strong.Sum(nil)), "-", len(parts))}
	})
	return f.uploaded
}

// tellParts gives an upload's hashes, and reports whether that is the whole answer.
func (x exchange) tellParts(u upload) (answered bool) {
	q, hash := x.r.URL.Query(), u.hash
	number, _ := strconv.Atoi(q.Get("partNumber"))
	switch {
	case q.Has("attributes") && rand.IntN(3) == 0: // peers must come to one job whatever each is allowed
		x.WriteHeader(http.StatusForbidden)
		return true
	case q.Has("attributes"):
		after, _ := strconv.Atoi(x.r.Header.Get("X-Amz-Part-Number-Marker"))
		end := min(after+pageLength, len(u.parts))
		fmt.Fprintf(x, "<GetObjectAttributesResponse><ObjectParts><NextPartNumberMarker>%d</NextPartNumberMarker>", end)
		for i, part := range u.parts[after:end] {
			fmt.Fprintf(x, "<Part><PartNumber>%d</PartNumber><Size>%d</Size><ChecksumSHA256>%s</ChecksumSHA256></Part>",
				after+i+1, len(part.bytes), base64.StdEncoding.EncodeToString(part.sha256()))
		}
		fmt.Fprint(x, "</ObjectParts></GetObjectAttributesResponse>")
		return true
	case number > len(u.parts):
		x.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
		return true
	case number > 0:
		hash = base64.StdEncoding.EncodeToString(u.parts[number-1].sha256())
		x.Header().Set("X-Amz-Mp-Parts-Count", fmt.Sprint(len(u.parts)))
		x.Header().Set("Content-Length", fmt.Sprint(len(u.parts[number-1].bytes)))
	}
	if x.r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" {
		x.Header().Set("X-Amz-Checksum-Sha256", hash)
	}
	return number > 0
}
