package main

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// An object is what a made-up S3 says of some bytes, where no server at hand can be made to.
type object struct {
	data    []byte
	parts   []int // nil for a single upload
	kms     bool  // then its ETag looks like an MD5, and is none
	crc     bool
	wrongly bool // its sums are those of other bytes
}

func (o object) summed() []byte {
	if o.wrongly {
		return append([]byte{^o.data[0]}, o.data[1:]...)
	}
	return o.data
}

func (o object) etag() string {
	data := o.summed()
	if o.kms {
		data = append([]byte("encrypted"), data...)
	}
	if o.parts == nil {
		return fmt.Sprintf(`"%x"`, md5.Sum(data))
	}
	var sums []byte
	for _, size := range o.parts {
		sum := md5.Sum(data[:size])
		sums, data = append(sums, sum[:]...), data[size:]
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), len(o.parts))
}

// A bucket is s3://vault.
type bucket map[string]object

func (b bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.FormValue("list-type") != "" {
		fmt.Fprint(w, "<ListBucketResult>")
		for key, o := range b {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>%d</Size><ETag>%s</ETag></Contents>", key, len(o.data), o.etag())
		}
		fmt.Fprint(w, "</ListBucketResult>")
		return
	}
	o, ok := b[strings.TrimPrefix(r.URL.Path, "/vault/")]
	if !ok {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	w.Header().Set("ETag", o.etag())
	if o.kms {
		w.Header().Set("X-Amz-Server-Side-Encryption", "aws:kms")
	}
	if o.crc && r.Method == http.MethodHead {
		w.Header().Set("X-Amz-Checksum-Crc32", base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(o.summed()))))
	}
	if part, err := strconv.Atoi(r.FormValue("partNumber")); err == nil {
		w.Header().Set("X-Amz-Mp-Parts-Count", fmt.Sprint(len(o.parts)))
		w.Header().Set("Content-Length", fmt.Sprint(o.parts[part-1]))
		return
	}
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader(string(o.data)))
}

// serve puts a bucket behind a flipper, and its bytes where the site keeps the truth.
func (b bucket) serve(s *site) *flipper {
	f := new(flipper)
	server := httptest.NewServer(f.before(b))
	s.Cleanup(server.Close)
	useS3(s.T, server.URL)
	for key, o := range b {
		check(s, os.MkdirAll(s.data, 0o755))
		check(s, os.WriteFile(filepath.Join(s.data, key), o.data, 0o644))
	}
	return f
}

func smallObjects(like object) bucket {
	b := bucket{}
	for n := range 300 {
		like.data = randomBytes(fmt.Sprint(n), 1+n*3)
		b[fmt.Sprint("small", n)] = like
	}
	return b
}

func (s *site) startGets(url string, flags ...string) {
	for _, name := range s.names {
		s.start(name, slices.Concat([]string{"get", url}, flags)...)
	}
}

func TestASmallFileIsCheckedByItsReader(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		like  object
		flags string
		heads int // for each read of a file, at most
	}{
		"by its ETag":          {object{}, "", 0},
		"before it is signed":  {object{}, "--faults byzantine", 0},
		"by its CRC under KMS": {object{kms: true, crc: true}, "", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, b := newSite(t, 7), smallObjects(c.like)
			f := b.serve(s)
			f.once("small200", 1, anySize)
			s.startGets("s3://vault/", strings.Fields(c.flags)...)
			s.exact(s.names)
			readers, _, heads := f.tally()
			if most := 2 + c.heads*len(b)*3/2; len(readers) != 1 || heads > most {
				t.Errorf("%d bits were flipped, and %d HEADs made; want 1, and %d at most", len(readers), heads, most)
			}
		})
	}
}

func TestASmallFileThatFailsEveryReader(t *testing.T) {
	t.Parallel()
	s, b := newSite(t, 4), smallObjects(object{})
	b["small200"] = object{data: b["small200"].data, wrongly: true}
	b.serve(s)
	s.startGets("s3://vault/", "--patience", "2s")
	s.refuse(s.names)
}

// None of these sums is what it seems. That must not be taken for damage, nor hide any.
func TestAPresumedSumIsConfirmedBeforeItCounts(t *testing.T) {
	t.Parallel()
	s := newSite(t, 4)
	b := bucket{
		"encrypted":         {data: randomBytes("a", 200_000), kms: true},
		"encrypted-crc":     {data: randomBytes("b", 200_000), kms: true, crc: true},
		"encrypted-small":   {data: randomBytes("c", 10), kms: true},
		"uneven":            {data: randomBytes("d", 320_000), parts: []int{80_000, 60_000, 100_000, 80_000}},
		"uneven-and-intact": {data: randomBytes("e", 320_000), parts: []int{80_000, 100_000, 60_000, 80_000}},
	}
	f := b.serve(s)
	flipped := map[string]bool{}
	f.set(func(path string, from, _ int) (int, bool) {
		hit := !flipped[path] && (path == "/vault/uneven" || path == "/vault/encrypted-crc")
		flipped[path] = true
		return from, hit
	})
	s.startGets("s3://vault/")
	s.exact(s.names)
	_, served, _ := f.tally()
	for _, key := range []string{"encrypted", "uneven-and-intact"} {
		if size := len(b[key].data); served["/vault/"+key] >= 2*size {
			t.Errorf("%s was read again", key)
		}
	}
}
