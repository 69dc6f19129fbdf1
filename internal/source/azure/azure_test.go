package azure_test

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"mete/internal/dataset"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

func TestMain(m *testing.M) { Main(m) }

func contentMD5(o Object) string {
	sum := md5.Sum(o.Data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

func md5Of(data []byte) dataset.Checksum {
	return dataset.NewChecksum(dataset.VaultMD5, fmt.Sprintf("%x", md5.Sum(data)))
}

var mock = Mock{
	Store: func(t *testing.T, s *Objects, endpoint string) Store {
		connection := "BlobEndpoint=" + endpoint + ";SharedAccessSignature=sig=" + Secret + "\r\n"
		st := s.Store("az://box/", source.Options{CredentialsFile: TempFile(t, connection), Dial: OnlyLoopback(t)})
		st.Sum, st.Bare = md5Of, true // Bare spares files, as the listing is one page however long
		return st
	},
	Handler: func(_ *testing.T, s *Objects) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch o, found := s.Get(strings.TrimPrefix(r.URL.Path, "/box/")); {
			case r.FormValue("sig") != Secret:
				w.WriteHeader(403)
			case r.FormValue("comp") == "list":
				page, next := s.Page(r.FormValue("prefix"), r.FormValue("marker"))
				fmt.Fprint(w, "<EnumerationResults><Blobs>")
				for _, o := range page {
					fmt.Fprintf(w, `<Blob><Name Encoded="true">%s</Name><Properties><Etag>0x%X</Etag><Content-Length>%d</Content-Length><Content-MD5>%s</Content-MD5><BlobType>BlockBlob</BlobType></Properties></Blob>`,
						url.QueryEscape(o.Name), o.Generation, len(o.Data), contentMD5(o))
				}
				fmt.Fprintf(w, "</Blobs><NextMarker>%s</NextMarker></EnumerationResults>", next)
			case !found:
				w.WriteHeader(404)
			default:
				w.Header().Set("ETag", fmt.Sprintf(`"0x%X"`, o.Generation))
				w.Header().Set("Content-MD5", contentMD5(o))
				w.Header().Set("X-Ms-Blob-Type", "BlockBlob")
				r.Header.Set("Range", r.Header.Get("X-Ms-Range"))
				s.Serve(w, r, o)
			}
		})
	},
}

func TestConformance(t *testing.T) {
	t.Parallel()
	mock.Suite(t)
}

// Azurite checks signatures. Its folders are made as Data Lake Storage shows them.
func TestEmulator(t *testing.T) {
	t.Parallel()
	key := base64.StdEncoding.EncodeToString([]byte(Secret))
	address := StartEmulator(t, []string{"AZURITE_ACCOUNTS=test:" + key}, "azurite-blob",
		"--inMemoryPersistence", "--silent", "--skipApiVersionCheck", "--disableTelemetry", "--blobHost", "127.0.0.1", "--blobPort")
	connection := "AccountName=test;AccountKey=" + key + ";BlobEndpoint=http://" + address + "/test"
	var containers atomic.Int64
	Suite(t, func(t *testing.T) Store {
		name := fmt.Sprint("box", containers.Add(1))
		c, err := container.NewClientFromConnectionString(connection, name, nil)
		Must(t, err)
		must := func(_ any, err error) { Must(t, err) }
		must(c.Create(t.Context(), nil))
		folder := &blockblob.UploadBufferOptions{Metadata: map[string]*string{"hdi_isfolder": new("true")}}
		return Store{URL: "az://" + name + "/", Options: source.Options{CredentialsFile: TempFile(t, connection), Dial: OnlyLoopback(t)}, Sum: md5Of, Bare: true, NoBackslash: true, ChecksSignatures: true,
			Put:    func(name string, data []byte) { must(c.NewBlockBlobClient(name).UploadBuffer(t.Context(), data, nil)) },
			Mkdir:  func(name string) { must(c.NewBlockBlobClient(name).UploadBuffer(t.Context(), nil, folder)) },
			Remove: func(name string) { must(c.NewBlobClient(name).Delete(t.Context(), nil)) }}
	})
}

func TestArchivedBlobIsNotRetried(t *testing.T) {
	t.Parallel()
	_, err := mock.At(t, "a", Canned(409, "", "X-Ms-Error-Code", "BlobArchived")).Open(t.Context(), dataset.File{Size: 1}, 0, 1)
	if !source.Fatal(err) || !strings.Contains(err.Error(), "rehydrate") {
		t.Error(err)
	}
}

func TestBadConnectionStringsAreNotQuoted(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"%s", "BlobEndpoint=http://127.0.0.1:1;AccountName=a;AccountKey=%s", "BlobEndpoint=http://a:%s@127.0.0.1:1;SharedAccessSignature=a",
		"BlobEndpoint=127.0.0.1:1;SharedAccessSignature=%s", "BlobEndpoint=http://127.0.0.1:1;SharedAccessSignature=%s\nmore"} {
		_, err := source.New(t.Context(), "az://box/a", source.Options{CredentialsFile: TempFile(t, fmt.Sprintf(format, Secret)), Dial: OnlyLoopback(t)})
		if !errors.Is(err, source.ErrUnsupported) || strings.Contains(err.Error(), Secret) {
			t.Errorf("%s: %v", format, err)
		}
	}
}

func TestAFalseLengthOfZeroIsNotBelieved(t *testing.T) {
	t.Parallel()
	src := mock.At(t, "a", func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			Canned(200, "", "ETag", `"0x1"`, "Content-Length", "0")(w, r)
		} else {
			Canned(206, "x", "ETag", `"0x1"`, "Content-Range", "bytes 0-0/5")(w, r)
		}
	})
	if l, err := src.List(t.Context()); err == nil {
		t.Errorf("listed %+v", l.Files)
	}
}

func TestARenewedFileOfCredentialsIsRead(t *testing.T) {
	t.Parallel()
	connection := "BlobEndpoint=" + Listen(t, mock.Handler(t, new(Objects))) + ";SharedAccessSignature=sig="
	file := TempFile(t, connection+"lapsed")
	src := MustNew(t, "az://box/a", source.Options{CredentialsFile: file, Dial: OnlyLoopback(t)})
	if _, err := src.Stat(t.Context(), ""); !source.Denied(err) {
		t.Fatalf("with the old token: %v", err)
	}
	Must(t, os.WriteFile(file, []byte(connection+Secret), 0o600))
	if _, err := src.Stat(t.Context(), ""); !source.Absent(err) {
		t.Errorf("with the new token: %v", err)
	}
}

func TestRequestsAreSignedByTheStoresClock(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{20 * time.Minute, -48 * time.Hour} {
		for status, want := range map[int]error{404: source.ErrNotFound, 403: source.ErrDenied} {
			endpoint := Listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				now, answer := time.Now().Add(skew).UTC(), status
				if signed, _ := http.ParseTime(r.Header.Get("X-Ms-Date")); now.Sub(signed).Abs() > 15*time.Minute || len(r.Header["X-Ms-Date"]) != 1 {
					answer = 403
				}
				Canned(answer, "", "Date", now.Format(http.TimeFormat))(w, r)
			}))
			o := source.Options{CredentialsFile: TempFile(t, "AccountName=test;AccountKey=YQ==;BlobEndpoint="+endpoint), Dial: OnlyLoopback(t)}
			if _, err := ListToTheEnd(t, MustNew(t, "az://box/a", o)); !errors.Is(err, want) {
				t.Errorf("with the store %v ahead, its %d gave %v", skew, status, err)
			}
		}
	}
}

func TestAnArchivedBlobIsUnreadableUntilItIsRehydrated(t *testing.T) {
	t.Parallel()
	src := mock.At(t, "", func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"0x1"`); r.URL.Path != "/box/warm" {
			w.Header().Set("X-Ms-Access-Tier", "Archive")
		}
		fmt.Fprint(w, "<EnumerationResults><Blobs>")
		for _, name := range []string{"cold", "warm"} {
			fmt.Fprintf(w, "<Blob><Name>%s</Name><Properties><Etag>0x1</Etag><Content-Length>1</Content-Length><AccessTier>Archive</AccessTier></Properties></Blob>", name)
		}
		fmt.Fprint(w, "</Blobs></EnumerationResults>")
	})
	MustList(t, src)
	for needed, want := range map[string]bool{"cold": true, "warm": false, "none of them": false} {
		if err := src.Traits().Unreadable(t.Context(), func(name string) bool { return name == needed }); source.Fatal(err) != want {
			t.Errorf("for %s it says %v", needed, err)
		}
	}
}
