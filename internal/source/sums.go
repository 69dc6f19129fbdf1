package source

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"mete/internal/dataset"
)

// This file finds the sum that a vault offers for a file.
//
// Asking costs every peer a request, so where that would be dear the sum is presumed:
// a small object's ETag is taken for its MD5, and all parts for as large as the first.
// Confirm asks after all, when a presumed sum has failed.

// smallObject is the size up to which no request is spent on finding a better sum than the ETag.
const smallObject = 8 << 20

// maxParts is S3's limit.
const maxParts = 10000

// amzSums are S3's checksum headers, the cheapest to check first, and the bytes in each.
var amzSums = []struct {
	algorithm string
	size      int
}{{dataset.CRC64NVME, 8}, {dataset.CRC32C, 4}, {dataset.CRC32, 4}, {dataset.SHA256, 32}, {dataset.SHA1, 20}}

var s3ETag = regexp.MustCompile(`^"([[:xdigit:]]{32})(?:-([1-9][0-9]{0,4}))?"$`)

// etagSum reads an ETag as S3 makes it: an MD5, or that of so many parts' MD5s.
func etagSum(etag string) (sum string, parts int) {
	m := s3ETag.FindStringSubmatch(etag)
	if m == nil {
		return "", 0
	}
	parts, _ = strconv.Atoi(m[2])
	return strings.ToLower(m[1]), parts
}

// An offer is a sum in a vault's headers.
type offer struct {
	dataset.Checksum
	parts int // how many it is taken over, whose sizes are yet to be found; 0 is the whole file
}

// offers returns the sums in the answer to a HEAD, best first.
func offers(h http.Header, etag string, fromS3 bool) (all []offer) {
	add := func(algorithm string, size int, encoded string, parts int) {
		if b, err := base64.StdEncoding.DecodeString(encoded); err == nil && len(b) == size {
			all = append(all, offer{dataset.Checksum{Algorithm: algorithm, Sum: hex.EncodeToString(b)}, parts})
		}
	}
	if sum := reprDigest(h.Values("Repr-Digest")); sum.Known() {
		all = append(all, offer{Checksum: sum})
	}
	md5, inParts := etagSum(etag)
	// MinIO makes up a CRC for a copy, and takes it of the compressed bytes. The ETag is then right.
	etagIsBetter := h.Get("X-Minio-Compressed") != "" && md5 != "" && inParts == 0 && fromS3 && etagIsMD5(h)
	for _, kind := range amzSums {
		if etagIsBetter && kind.algorithm != dataset.SHA256 { // which the rule may rest on
			continue
		}
		encoded, suffix, _ := strings.Cut(h.Get("X-Amz-Checksum-"+kind.algorithm), "-")
		parts, _ := strconv.Atoi(suffix)
		// Not every store marks a sum of parts as such, but the ETag shows an upload in parts.
		switch marked := h.Get("X-Amz-Checksum-Type"); {
		case suffix == "" && (marked == "FULL_OBJECT" || marked == "" && (!strings.Contains(etag, "-") || kind.algorithm == dataset.CRC64NVME)):
			add(kind.algorithm, kind.size, encoded, 0)
		case parts > 0:
			add(kind.algorithm, kind.size, encoded, parts)
		case marked == "COMPOSITE" && inParts > 0:
			add(kind.algorithm, kind.size, encoded, inParts)
		}
	}
	if md5 != "" && fromS3 && etagIsMD5(h) {
		all = append(all, offer{dataset.Checksum{Algorithm: dataset.VaultMD5, Sum: md5}, inParts})
	}
	add(dataset.VaultMD5, 16, h.Get("Content-Md5"), 0)
	add(dataset.VaultMD5, 16, h.Get("X-Amz-Meta-Md5chksum"), 0) // rclone leaves it where the ETag is no MD5
	return all
}

// etagIsMD5 is false under SSE-KMS and SSE-C, and in S3's directory buckets.
func etagIsMD5(h http.Header) bool {
	return slices.Contains([]string{"", "AES256"}, h.Get("X-Amz-Server-Side-Encryption")) &&
		h.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") == "" && h.Get("X-Amz-Storage-Class") != "EXPRESS_ONEZONE"
}

// webSum picks a sum from a web server's headers. That may be S3, but cannot be asked for parts.
func webSum(h http.Header, version string) dataset.Checksum {
	for _, o := range offers(h, version, h.Get("X-Amz-Request-Id") != "") {
		if o.parts == 0 {
			return o.Checksum
		}
	}
	return dataset.Checksum{}
}

// presumedSum is all that a listing says of an object's sum. Where the ETag is plainly
// no MD5 nothing matches it, so that the question is left to Confirm.
func presumedSum(f dataset.File) dataset.Checksum {
	if f.Size == 0 || f.Dated {
		return dataset.Checksum{}
	}
	sum, _ := etagSum(f.Version)
	return dataset.Checksum{Algorithm: dataset.VaultMD5, Sum: sum, Presumed: true}
}

// Confirm returns the sum that stands in the place of a presumed one. It is the zero
// Checksum if the vault has none. It makes one attempt, and reads no chunk.
func Confirm(ctx context.Context, src Source, f dataset.File) (dataset.Checksum, error) {
	s, ok := src.(*s3Source)
	if !ok { // no other presumes
		return f.Checksum, nil
	}
	now, err := s.describe(ctx, f, true)
	if err == nil && !now.Same(f) {
		err = fmt.Errorf("%w: version %s became %s; run again to sync the new one", ErrChanged, f.Version, now.Version)
	}
	return now.Checksum, vanished(err)
}

// objectSum picks the best of an object's sums that can be computed.
func (s *s3Source) objectSum(ctx context.Context, f dataset.File, h http.Header, exact bool) (dataset.Checksum, error) {
	for _, o := range offers(h, f.Version, true) {
		if o.parts == 0 {
			return o.Checksum, nil
		}
		sizes, presumed, err := s.knownSizes(ctx, f, o.parts, exact)
		if err != nil || sizes != "" {
			o.Parts, o.Presumed = sizes, presumed
			return o.Checksum, err
		}
	}
	return dataset.Checksum{}, nil
}

var errNoParts = errors.New("the store does not say how large parts are")

// A sizing is what partSizes said of one version of an object.
type sizing struct {
	of       dataset.File
	sizes    string
	presumed bool
}

// knownSizes is partSizes, but remembers one object. Or an agent that watches that would ask about its parts at every check.
func (s *s3Source) knownSizes(ctx context.Context, f dataset.File, count int, exact bool) (sizes string, presumed bool, err error) {
	if last := s.sized.Load(); last != nil && last.of == f && !exact {
		return last.sizes, last.presumed, nil
	}
	if sizes, presumed, err = s.partSizes(ctx, f, count, exact); sizes != "" && !exact {
		s.sized.Store(&sizing{f, sizes, presumed})
	}
	return sizes, presumed, err
}

// partSizes returns a Checksum's Parts, or "" if the store does not say. It asks with HEAD,
// which any reader may; GetObjectAttributes takes a permission that peers may differ in.
func (s *s3Source) partSizes(ctx context.Context, f dataset.File, count int, exact bool) (parts string, presumed bool, err error) {
	if count > maxParts || f.Size == 0 {
		return "", false, nil
	}
	sizes := make([]int64, count)
	sizes[0], err = Insist(ctx, func() (int64, error) { return s.partSize(ctx, f, 1, count) })
	if err == nil && !exact && (f.Size-1)/sizes[0] == int64(count-1) {
		return fmt.Sprint(sizes[0]), count > 2, nil
	}
	if err == nil {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(keptConnections)
		for n := 1; n < count; n++ {
			group.Go(func() error {
				return persist(ctx, func() (err error) {
					sizes[n], err = s.partSize(ctx, f, n+1, count)
					return err
				})
			})
		}
		err = group.Wait()
	}
	if errors.Is(err, errNoParts) {
		return "", false, nil
	} else if err != nil {
		return "", false, err
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(sizes), "[]"), " ", ","), false, nil
}

func (s *s3Source) partSize(ctx context.Context, f dataset.File, part, count int) (int64, error) {
	answer, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.keyOf(f)), PartNumber: new(int32(part))})
	if err != nil {
		err = s.explain(err)
	}
	switch {
	case err == nil && quoted(answer.ETag) != f.Version:
		return 0, ErrUnsteady
	case Fatal(err), err == nil && (int(aws.ToInt32(answer.PartsCount)) != count || aws.ToInt64(answer.ContentLength) < 1):
		return 0, fmt.Errorf("%w: %w", ErrUnsupported, errNoParts)
	case err != nil:
		return 0, err
	}
	return *answer.ContentLength, nil
}

// VersionIsMtime reports whether a file's ETag is made of its size and its time of
// modification, as those of nginx, Apache and Caddy are. Such an ETag stays the same
// when a publisher changes the bytes and keeps the other two.
func VersionIsMtime(f dataset.File) bool {
	etag := strings.Trim(f.Version, `"`)
	if sum, _ := etagSum(f.Version); sum != "" {
		return f.Dated
	}
	fields := strings.Split(etag, "-")
	const caddysTime = 12 // digits of nanoseconds, in base 36
	return f.Dated || len(fields) > 1 && len(fields) < 4 && (slices.Contains(fields, strconv.FormatInt(f.Size, 16)) || slices.Contains(fields, strconv.FormatInt(f.Size, 36))) ||
		len(etag) > caddysTime && etag[caddysTime:] == strconv.FormatInt(f.Size, 36) ||
		etag == "0"+strconv.FormatInt(f.Size, 36) || etag == "1"+strconv.FormatInt(f.Size, 36) // Caddy's, with the mtimes of reproducible builds
}

// ofPlainFile reports whether an answer is from a server of plain files. That says when they were modified.
// So does an object store, but it gives each upload a version of its own, which never changes.
func ofPlainFile(h http.Header) bool {
	return h.Get("Last-Modified") != "" && !ofObjectStore(h)
}

func ofObjectStore(h http.Header) bool {
	return speaksS3(h) || h.Get("X-Ms-Request-Id")+h.Get("X-Goog-Generation") != ""
}

// speaksS3 also knows S3 behind a CDN, which passes on only the header about encryption.
func speaksS3(h http.Header) bool {
	return h.Get("X-Amz-Request-Id")+h.Get("X-Amz-Server-Side-Encryption") != ""
}

// mayBeDated reports whether an ETag of no known form may be made of its file's mtime. A server
// of plain files may hash their bytes instead, but a hash of mtime and size looks just the same.
func mayBeDated(h http.Header) bool { return ofPlainFile(h) || spellsTime(h) }

// spellsTime reports whether some part of an ETag begins with the time in Last-Modified, in any usual unit and base.
func spellsTime(h http.Header) bool {
	modified, err := http.ParseTime(h.Get("Last-Modified"))
	if err != nil {
		return false
	}
	const telling = 5 // fewer digits could begin any hash
	for _, field := range strings.FieldsFunc(h.Get("ETag"), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		for _, base := range []int{10, 16, 36} {
			for _, unit := range []int64{1, 1e3, 1e6, 1e9} {
				digits := max(len(strconv.FormatInt(modified.Unix()*unit, base)), telling)
				if at, err := strconv.ParseInt(field[:min(digits, len(field))], base, 64); err == nil && len(field) >= telling && at/unit == modified.Unix() && modified.Unix() > 0 {
					return true
				}
			}
		}
	}
	return false
}
