package s3_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestWhatAStoreSaysOfAnUploadsParts(t *testing.T) {
	t.Parallel()
	data := bytes.Repeat([]byte("abcdefg"), 57)
	even, other := Uploads{"key": {Data: data, Parts: []int{10}}}, Uploads{"key": {Data: bytes.ToUpper(data), Parts: []int{10}}}
	unhashed := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("X-Amz-Checksum-Mode")
		even.ServeHTTP(w, r)
	})
	missized := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		even.ServeHTTP(answer, r)
		first, rest, _ := strings.Cut(answer.Body.String(), "</Part>")
		fmt.Fprint(w, first, "</Part>", strings.Replace(strings.Replace(rest, "<Size>10<", "<Size>11<", 1), "<Size>10<", "<Size>9<", 1))
	})
	for name, c := range map[string]struct {
		store          Uploads
		query          string       // of the requests that
		instead        http.Handler // answers
		sizes          string
		hashed, advice bool
		requests       int
	}{
		"a list":                  {store: even, sizes: "10", hashed: true, requests: 2},
		"no permission to list":   {even, "attributes", Canned(http.StatusForbidden, ""), "10", true, true, 40},
		"no such call":            {even, "attributes", Canned(http.StatusNotImplemented, ""), "10", true, false, 40},
		"another version's list":  {even, "attributes", other, "10", true, false, 40},
		"no hashes":               {even, "partNumber", unhashed, "10", false, false, 40},
		"parts that seem even":    {store: Uploads{"key": {Data: data, Parts: []int{100, 90, 110, 100}}}, sizes: "100,90,110,99", hashed: true, requests: 4},
		"a list with wrong sizes": {even, "attributes", missized, "10", true, false, 40},
	} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int64
			src := MustNew(t, "s3://vault/key", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if requests.Add(1); r.URL.Query().Has(c.query) {
					c.instead.ServeHTTP(w, r)
				} else {
					c.store.ServeHTTP(w, r)
				}
			})))
			files := MustList(t, src)
			for look := range 2 {
				requests.Store(0)
				found, err := src.Traits().Uploads(t.Context(), files)
				if u := found[""]; err != nil || u.Sizes != c.sizes || (u.Hashes != nil) != c.hashed || c.hashed && fmt.Sprintf("%x", sha256.Sum256(u.Hashes)) != files[0].Checksum.Sum() ||
					(u.Advice != "") != c.advice || u.Requests != c.requests {
					t.Errorf("the upload was misread, as %q with %d bytes of hashes in %d requests: %v", u.Sizes, len(u.Hashes), u.Requests, err)
				}
				if look > 0 && requests.Load() > 0 {
					t.Errorf("a second look took %d requests", requests.Load())
				}
			}
		})
	}
}

func TestAnObjectThatIsReplacedWhileItsPartsAreListed(t *testing.T) {
	t.Parallel()
	var replaced atomic.Bool
	src := MustNew(t, "s3://vault/key", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data := []byte("the first version")
		if replaced.Load() {
			data = bytes.ToUpper(data)
		}
		Uploads{"key": {Data: data, Parts: []int{3}}}.ServeHTTP(w, r)
	})))
	files := MustList(t, src)
	replaced.Store(true)
	if _, err := src.Traits().Uploads(t.Context(), files); !errors.Is(err, source.ErrChanged) {
		t.Errorf("got %v", err)
	}
}

// MinIO keeps the numbers that the uploader chose. HEAD cannot then find every part, so no peer may go by the list either.
func TestAnUploadWhosePartNumbersHaveGapsIsLeftAsItWasListed(t *testing.T) {
	t.Parallel()
	store := Uploads{"key": {Data: []byte("four parts"), Parts: []int{3}}}
	for _, mayList := range []bool{false, true} {
		src := MustNew(t, "s3://vault/key", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch query := r.URL.Query(); {
			case query.Get("partNumber") == "2":
				w.WriteHeader(http.StatusRequestedRangeNotSatisfiable)
			case !query.Has("attributes"):
				store.ServeHTTP(w, r)
			case !mayList:
				w.WriteHeader(http.StatusForbidden)
			default:
				answer := httptest.NewRecorder()
				store.ServeHTTP(answer, r)
				list := answer.Body.String()
				for number := 1; number < 8; number += 2 {
					list = strings.Replace(list, "<Part><Size>", fmt.Sprintf("<Part><PartNumber>%d</PartNumber><Size>", number), 1)
				}
				fmt.Fprint(w, list)
			}
		})))
		if found, err := src.Traits().Uploads(t.Context(), MustList(t, src)); len(found) > 0 || err != nil {
			t.Errorf("with the list allowed (%t), it found %d uploads: %v", mayList, len(found), err)
		}
	}
}

func TestAPartMayHaveAnETagOfItsOwn(t *testing.T) {
	t.Parallel()
	store := Uploads{"key": {Data: []byte("four parts"), Parts: []int{3}}}
	want := MustList(t, MustNew(t, "s3://vault/key", ServeS3(t, store)))[0]
	got := MustList(t, MustNew(t, "s3://vault/key", ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		if store.ServeHTTP(answer, r); r.URL.Query().Has("partNumber") {
			answer.Header().Set("ETag", `"`+SomeMD5+`"`)
		}
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
	}))))[0]
	if got != want || got.Checksum.Parts() != "3" {
		t.Errorf("listed %+v, want %+v", got, want)
	}
}
