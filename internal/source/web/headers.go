package web

import (
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"

	"mete/internal/dataset"
	"mete/internal/source/rest"
)

// webSum picks a sum from a web server's headers. That may be S3, but cannot be asked for parts.
func webSum(h http.Header, version string) dataset.Checksum {
	for _, o := range rest.SumsIn(h, version, h.Get("X-Amz-Request-Id") != "") {
		if o.PartCount == 0 {
			return o.Checksum
		}
	}
	return dataset.Checksum{}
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

// fromAWS reports whether an answer is from AWS's own S3, directly or through CloudFront. Other stores may call themselves AmazonS3.
func fromAWS(resp *http.Response) bool {
	return rest.AtAWS(resp.Request.URL.Hostname()) || resp.Header.Get("Server") == "AmazonS3" && resp.Header.Get("X-Amz-Cf-Id") != ""
}

// mayBeDated reports whether an ETag of no known form may be made of its file's mtime. A server
// of plain files may hash their bytes instead, but a hash of mtime and size looks just the same. Our own vault says so.
func mayBeDated(h http.Header) bool {
	return h.Get("Mete-Dated") != "" || ofPlainFile(h) || spellsTime(h)
}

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

// divertedToPage reports whether a request for something else was redirected to HTML.
func divertedToPage(asked *url.URL, resp *http.Response) bool {
	return path.Base(resp.Request.URL.Path) != path.Base(asked.Path) && unaskedPage(asked, resp.Header)
}

// unaskedPage reports whether the answer to a request for something else is HTML.
func unaskedPage(asked *url.URL, h http.Header) bool {
	kind := strings.ToLower(h.Get("Content-Type"))
	isPage := strings.HasPrefix(kind, "text/html") || strings.HasPrefix(kind, "application/xhtml+xml")
	return isPage && !pageName.MatchString(asked.Path)
}

// pageName matches .htm, .html, .xhtml and their like, but not .heightmap.
var pageName = regexp.MustCompile(`(?i)\.[a-z]?htm[^./]*$`)

// moment is how far from a server's clock the mtime of a file that was just written may be.
const moment = 2 * time.Second

// justWritten reports whether an ETag may be weak only because its file is new,
// as Apache's are for a second.
func justWritten(h http.Header) bool {
	modified, errModified := http.ParseTime(h.Get("Last-Modified"))
	now, errNow := http.ParseTime(h.Get("Date"))
	return strings.HasPrefix(h.Get("ETag"), "W/") && errModified == nil && errNow == nil && now.Sub(modified).Abs() <= moment
}

// apacheWeakETag ends in a file's mtime, in microseconds.
var apacheWeakETag = regexp.MustCompile(`^W/"(?:[0-9a-f]+-){1,2}([0-9a-f]{13,14})"$`)

// keptWeakETag reports whether an answer has the weak ETag of a file's first second, though that is over. Only a cache gives one.
func keptWeakETag(h http.Header) bool {
	return apacheWeakETag.MatchString(h.Get("ETag")) && !justWritten(h)
}

// futureTime returns the mtime of a file that is dated ahead of Apache's clock, or zero.
// Until then Apache gives it a weak ETag, and the present as its Last-Modified.
func futureTime(h http.Header) time.Time {
	if m := apacheWeakETag.FindStringSubmatch(h.Get("ETag")); m != nil && justWritten(h) {
		micros, _ := strconv.ParseInt(m[1], 16, 64)
		if at := time.Unix(micros/1e6, 0); at.Sub(rest.LastModified(h)) > moment {
			return at
		}
	}
	return time.Time{}
}

func encodingOf(h http.Header) string {
	return strings.TrimPrefix(h.Get("Content-Encoding"), "identity")
}
