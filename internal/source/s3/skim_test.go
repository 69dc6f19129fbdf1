package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A cannedPage is an HTTP client that reaches no network.
type cannedPage string

func (p cannedPage) Do(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, ContentLength: int64(len(p)), Body: io.NopCloser(strings.NewReader(string(p)))}, nil
}

func (p cannedPage) decode(options ...func(*s3.Options)) (*s3.ListObjectsV2Output, error) {
	client := s3.New(s3.Options{Region: "here", BaseEndpoint: new("http://127.0.0.1:1"), HTTPClient: p, Retryer: aws.NopRetryer{}})
	return client.ListObjectsV2(context.Background(), &s3.ListObjectsV2Input{Bucket: new("vault")}, options...)
}

const (
	amazonsKey = `<Contents><Key>a/b%20c+d</Key><LastModified>2027-01-02T03:04:05.000Z</LastModified><ETag>&quot;9e107d9d372bb6826bd81d3542a419d6-2&quot;</ETag>` +
		`<ChecksumAlgorithm>SHA256</ChecksumAlgorithm><ChecksumType>COMPOSITE</ChecksumType><Size>12</Size><StorageClass>GLACIER</StorageClass></Contents>`
	miniosKey = `<Contents><Key>e</Key><LastModified>2027-01-02T03:04:05.678Z</LastModified><ETag>&#34;9e107d9d372bb6826bd81d3542a419d6&#34;</ETag><Size>0</Size>` +
		`<Owner><ID>02d6</ID><DisplayName>minio</DisplayName></Owner><StorageClass>STANDARD</StorageClass></Contents>`
)

func pageOf(contents string) string {
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>`+"\n"+`<ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`+
		`<Name>vault</Name><Prefix></Prefix><NextContinuationToken>a/b+c=</NextContinuationToken>%s<IsTruncated>true</IsTruncated></ListBucketResult>`, contents)
}

func TestUsualKeysAreSkimmed(t *testing.T) {
	t.Parallel()
	if objects, left := skim([]byte(pageOf(amazonsKey + miniosKey))); len(objects) != 2 || string(left) != pageOf("") {
		t.Errorf("%d keys were skimmed, which left %s", len(objects), left)
	}
}

func FuzzSkimmingChangesNoPage(f *testing.F) {
	for _, odd := range []string{"", " ", "<Contents></Contents>", "<Contents><Key></Key><ETag></ETag><ChecksumAlgorithm></ChecksumAlgorithm></Contents>", "<Contents><Key>a&amp;é</Key></Contents>",
		"<Contents><Size>x</Size></Contents>", "<!--" + miniosKey + "-->", "<Other>" + miniosKey + "</Other>", "<contents></contents>", "<Contents><Key>a</Key><Key>b</Key></Contents>"} {
		f.Add(pageOf(odd + amazonsKey))
		f.Add(pageOf(amazonsKey + odd + miniosKey))
	}
	f.Add(strings.Split(pageOf(amazonsKey), "<IsTruncated>")[0])
	f.Fuzz(func(t *testing.T, page string) {
		var s skimmer
		want, wantErr := cannedPage(page).decode()
		got, err := cannedPage(page).decode(s.install)
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("got %v, want %v", err, wantErr)
		} else if err != nil {
			return
		}
		got.Contents, got.ResultMetadata = append(s.objects, got.Contents...), want.ResultMetadata
		for n := range min(len(s.objects), len(want.Contents)) {
			want.Contents[n].Owner = nil // which mete has no use for
		}
		if !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	})
}

func BenchmarkAPageOfKeys(b *testing.B) {
	page := cannedPage(pageOf(strings.Repeat(amazonsKey+miniosKey, 500)))
	for name, option := range map[string]func(*s3.Options){"whole": func(*s3.Options) {}, "skimmed": new(skimmer).install} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				if _, err := page.decode(option); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
