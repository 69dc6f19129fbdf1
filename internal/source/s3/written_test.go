package s3_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// keysOf is a listing of keys, each of one byte, that were written 1,000 seconds into 1970.
func keysOf(names ...string) string {
	page := "<ListBucketResult><IsTruncated>false</IsTruncated>"
	for _, name := range names {
		page += fmt.Sprintf(`<Contents><Key>%s</Key><Size>1</Size><ETag>"Zk3v9Qx7LmT2aP8w"</ETag><LastModified>1970-01-01T00:16:40Z</LastModified></Contents>`, name)
	}
	return page + "</ListBucketResult>"
}

func TestOnlyAWSItselfIsSparedTimesOfWriting(t *testing.T) {
	t.Parallel()
	o := ServeS3(t, Canned(200, keysOf("a")))
	mock, dial := strings.TrimPrefix(o.Endpoint, "http://"), OnlyLoopback(t)
	o.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) { return dial(ctx, network, mock) }
	for host, spared := range map[string]bool{
		"s3.amazonaws.com": true, "s3.eu-west-1.amazonaws.com": true, "s3.cn-north-1.amazonaws.com.cn": true,
		"store.example": false, "s3.amazonaws.com.example": false, "ec2-192-0-2-1.compute-1.amazonaws.com": false, "s3-1.us-east-1.elb.amazonaws.com": false,
	} {
		o.Endpoint = "http://" + host
		if f := MustList(t, MustNew(t, "s3://vault/", o))[0]; (f.Written == 0) != spared {
			t.Errorf("at %s an object's time of writing is %d", host, f.Written)
		}
	}
}

// A gateway keeps an object's ETag when the file behind it is overwritten, perhaps within the same second.
func TestOnlyAtAWSDoesAnETagProveADocumentUnchanged(t *testing.T) {
	t.Parallel()
	var downloads atomic.Int64
	o := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			downloads.Add(1)
		}
		Canned(200, "text", "ETag", `"1cb251ec0d568de6a929b520c4aed8d1"`, "Last-Modified", HttpTime(1000))(w, r)
	}))
	mock, dial := strings.TrimPrefix(o.Endpoint, "http://"), OnlyLoopback(t)
	o.Dial = func(ctx context.Context, network, _ string) (net.Conn, error) { return dial(ctx, network, mock) }
	for host, want := range map[string]int64{"s3.amazonaws.com": 1, "store.example": 2} {
		o.Endpoint = "http://" + host
		d := source.DocumentIn(MustNew(t, "s3://vault/", o), "pointer", time.Hour)
		for range 2 {
			text, err := d.Fetch(t.Context(), 4)
			Must(t, err)
			text.Close()
		}
		if got := downloads.Swap(0); got != want {
			t.Errorf("at %s the document is downloaded %d times, want %d", host, got, want)
		}
	}
}

func TestEveryObjectIsAskedForItsTimeOnlyIfASampleDiffers(t *testing.T) {
	t.Parallel()
	var names []string
	for n := range 40 {
		names = append(names, fmt.Sprint(10+n))
	}
	for served, want := range map[string]struct{ written, leastHeads, mostHeads int }{"16:40": {1000, 1, 16}, "16:41": {1000, 1, 16}, "16:50": {1010, 40, 56}} {
		o := ServeS3(t, Canned(200, keysOf(names...), "Last-Modified", "Thu, 01 Jan 1970 00:"+served+" GMT"))
		l, err := MustNew(t, "s3://vault/", o).List(t.Context())
		if Must(t, err); int(l.Files[39].Written) != want.written || l.Heads < want.leastHeads || l.Heads > want.mostHeads {
			t.Errorf("served as of %s, the last object has the time %d after %d HEADs", served, l.Files[39].Written, l.Heads)
		}
	}
}

func TestAFileThatBecomesAFolderInMidListingIsListedAgain(t *testing.T) {
	t.Parallel()
	for _, lasting := range []bool{false, true} {
		var listings atomic.Int64
		o := ServeS3(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if listings.Add(1) == 1 || lasting {
				fmt.Fprint(w, keysOf("a", "a/b"))
			} else {
				fmt.Fprint(w, keysOf("a/b"))
			}
		}))
		if _, err := MustNew(t, "s3://vault/", o).List(t.Context()); source.Fatal(err) != lasting {
			t.Errorf("the clash lasts: %t; the error: %v", lasting, err)
		}
	}
}
