package s3

import (
	"bytes"
	"encoding/xml"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// The SDK takes about as long to decode a page of keys as a store takes to send it, and the next page must wait for that.
// So the keys that are spelt in the usual way are cut out of the answer here. The SDK decodes all the rest, and judges the whole.
// See journal/listing-speed.md.

// A skimmer is the HTTP client of one request for a page of keys.
type skimmer struct {
	client     rest.Doer
	objects    []types.Object // which come before those that the SDK finds
	nextMarker string         // of a page with no objects. The SDK knows none in the second form of listing
}

// install is an option for the SDK's call.
func (s *skimmer) install(o *s3.Options) { s.client, o.HTTPClient = o.HTTPClient, s }

func (s *skimmer) Do(req *http.Request) (*http.Response, error) {
	s.objects = nil
	resp, err := s.client.Do(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		return resp, err
	}
	defer resp.Body.Close()
	const usualPage = 1 << 20
	page := bytes.NewBuffer(make([]byte, 0, min(max(resp.ContentLength, 0), usualPage)+bytes.MinRead))
	if _, err := page.ReadFrom(io.LimitReader(resp.Body, backend.MaxAnswerBytes+1)); err != nil {
		return nil, err
	} else if page.Len() > backend.MaxAnswerBytes {
		return nil, backend.ErrAnswerTooLarge
	}
	var left []byte
	s.objects, left = skim(page.Bytes())
	if !bytes.Contains(page.Bytes(), []byte("<Contents>")) {
		var empty struct{ NextMarker string }
		xml.Unmarshal(left, &empty) // the SDK reports any error
		s.nextMarker = empty.NextMarker
	}
	resp.Body = io.NopCloser(bytes.NewReader(left))
	return resp, nil
}

// skim returns the plain objects with which a page's contents begin, and the page without them.
func skim(page []byte) (objects []types.Object, left []byte) {
	start := bytes.Index(page, []byte("<Contents>"))
	if start < 0 || !insideRoot(page[:start]) {
		return nil, page
	}
	for at := scanner(page[start:]); ; {
		next := at
		object, ok := next.object()
		if !ok {
			return objects, slices.Concat(page[:start], []byte(at))
		}
		objects, at = append(objects, object), next
	}
}

// insideRoot reports whether the start of a page has opened the listing, and has only whole, plain elements in that.
func insideRoot(start []byte) bool {
	at := scanner(start)
	at.take(`<?xml version="1.0" encoding="UTF-8"?>`)
	at.take("\n")
	if !at.take(`<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`) && !at.take("<ListBucketResult>") {
		return false
	}
	for len(at) > 0 {
		if name, _, ok := at.leaf(); !ok || bytes.EqualFold(name, []byte("Contents")) {
			return false
		}
	}
	return true
}

// A scanner is what remains of a page.
type scanner []byte

func (s *scanner) take(text string) bool {
	found := len(*s) >= len(text) && string((*s)[:len(text)]) == text
	if found {
		*s = (*s)[len(text):]
	}
	return found
}

// object takes one key's element, and passes over its owner.
func (s *scanner) object() (o types.Object, ok bool) {
	for ok = s.take("<Contents>"); ok && !s.take("</Contents>"); {
		if !s.take("<Owner>") {
			name, text, plain := s.leaf()
			ok = plain && setField(&o, name, text)
			continue
		}
		for ok && !s.take("</Owner>") {
			_, _, ok = s.leaf()
		}
	}
	return o, ok
}

func setField(o *types.Object, name, text []byte) bool {
	switch string(name) {
	case "Key":
		o.Key = new(unescape(text))
	case "ETag":
		o.ETag = new(unescape(text))
	case "Size":
		size, err := strconv.ParseInt(string(text), 10, 64)
		o.Size = &size
		return err == nil
	case "LastModified":
		modified, err := time.Parse(time.RFC3339, string(text))
		o.LastModified = &modified
		return err == nil && text[len(text)-1] == 'Z'
	case "StorageClass":
		o.StorageClass = types.ObjectStorageClass(unescape(text))
	case "ChecksumAlgorithm":
		o.ChecksumAlgorithm = append(o.ChecksumAlgorithm, types.ChecksumAlgorithm(unescape(text)))
	case "ChecksumType":
		o.ChecksumType = types.ChecksumType(unescape(text))
	default:
		return false
	}
	return true
}

// leaf takes an element whose name is letters, and whose text is printable ASCII, with no escape but that of a quote.
// Keys are such text, since they are asked for in URL encoding.
func (s *scanner) leaf() (name, text []byte, ok bool) {
	if !s.take("<") {
		return nil, nil, false
	}
	name = s.while(func(c byte) bool { return 'a' <= c|' ' && c|' ' <= 'z' })
	if len(name) == 0 || !s.take(">") {
		return nil, nil, false
	}
	text = *s
	for more := true; more; more = s.take("&quot;") || s.take("&#34;") {
		s.while(func(c byte) bool { return ' ' <= c && c <= '~' && c != '<' && c != '>' && c != '&' })
	}
	text = text[:len(text)-len(*s)]
	return name, text, s.take("</") && s.take(string(name)) && s.take(">")
}

func (s *scanner) while(holds func(byte) bool) (taken []byte) {
	n, rest := 0, *s
	for n < len(rest) && holds(rest[n]) {
		n++
	}
	*s = rest[n:]
	return rest[:n]
}

func unescape(text []byte) string {
	return strings.ReplaceAll(strings.ReplaceAll(string(text), "&quot;", `"`), "&#34;", `"`)
}
