package rest

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"mete/internal/dataset"
)

// amzSums are S3's checksum headers, the cheapest to check first, and the bytes in each.
var amzSums = []struct {
	algorithm string
	size      int
}{{dataset.CRC64NVME, 8}, {dataset.CRC32C, 4}, {dataset.CRC32, 4}, {dataset.SHA256, 32}, {dataset.SHA1, 20}}

// ETagSum reads an ETag as S3 makes it: an MD5, or that of so many parts' MD5s.
func ETagSum(etag string) (sum string, parts int) {
	const digits = 2 * md5.Size
	if len(etag) < digits+2 || etag[0] != '"' || etag[len(etag)-1] != '"' {
		return "", 0
	}
	sum, count := strings.ToLower(etag[1:1+digits]), etag[1+digits:len(etag)-1]
	if count != "" {
		if parts, _ = strconv.Atoi(count[1:]); parts < 1 || parts > 99999 || count != "-"+strconv.Itoa(parts) {
			return "", 0
		}
	}
	if strings.Trim(sum, "0123456789abcdef") != "" {
		return "", 0
	}
	return sum, parts
}

// An offer is a sum in a vault's headers.
type offer struct {
	dataset.Checksum
	PartCount int // how many it is taken over, whose sizes are yet to be found; 0 is the whole file
}

// SumsIn returns the sums in the answer to a HEAD, best first.
func SumsIn(h http.Header, etag string, fromS3 bool) (all []offer) {
	add := func(algorithm string, size int, encoded string, parts int) {
		if b, err := base64.StdEncoding.DecodeString(encoded); err == nil && len(b) == size {
			all = append(all, offer{dataset.NewChecksum(algorithm, hex.EncodeToString(b)), parts})
		}
	}
	if sum := reprDigest(h.Values("Repr-Digest")); sum.Known() {
		all = append(all, offer{Checksum: sum})
	}
	md5, inParts := ETagSum(etag)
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
		all = append(all, offer{dataset.NewChecksum(dataset.VaultMD5, md5), inParts})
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

// base64SHA256 returns the zero Checksum for anything but a plain SHA-256.
func base64SHA256(s string) dataset.Checksum {
	b, err := base64.StdEncoding.DecodeString(s)
	if err != nil || len(b) != sha256.Size {
		return dataset.Checksum{}
	}
	return dataset.NewChecksum(dataset.SHA256, hex.EncodeToString(b))
}

// reprDigest finds the SHA-256 in Repr-Digest headers (RFC 9530).
func reprDigest(headers []string) dataset.Checksum {
	for member := range strings.SplitSeq(strings.Join(headers, ","), ",") {
		if value, ok := strings.CutPrefix(strings.TrimSpace(member), "sha-256=:"); ok {
			value, _, _ = strings.Cut(value, ":")
			return base64SHA256(value)
		}
	}
	return dataset.Checksum{}
}
