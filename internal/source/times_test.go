package source_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mete/internal/source"
	. "mete/internal/source/sourcetest"
	"mete/internal/vault"
)

var (
	uploaded = time.Unix(1700000000, 0).UTC()
	written  = time.Unix(1600000000, 123456789).UTC()
)

func checkTimes(t *testing.T, src source.Source, want map[string]time.Time) {
	t.Helper()
	l, err := ListToTheEnd(t, src)
	if Must(t, err); len(l.Files) != len(want) {
		t.Fatalf("listed %+v", l.Files)
	}
	for _, f := range l.Files {
		if f.ModTime != want[f.Name].UnixNano() {
			t.Errorf("%q has the time %v, not %v", f.Name, time.Unix(0, f.ModTime), want[f.Name])
		}
	}
}

func TestAFolderGivesEveryTimeByAPathAndByOurVault(t *testing.T) {
	t.Parallel()
	dir, want := t.TempDir(), map[string]time.Time{}
	Must(t, os.MkdirAll(filepath.Join(dir, "d/empty"), 0o755))
	Must(t, os.WriteFile(filepath.Join(dir, "d/file"), []byte("x"), 0o644))
	Must(t, os.Symlink("file", filepath.Join(dir, "d/link")))
	for i, name := range []string{"d", "d/empty", "d/file", "d/link"} {
		want[name] = written.Add(time.Duration(i) * time.Hour)
		at := unix.NsecToTimespec(want[name].UnixNano())
		Must(t, unix.UtimesNanoAt(unix.AT_FDCWD, filepath.Join(dir, name), []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW))
	}
	data, err := vault.OnDisk(dir)
	Must(t, err)
	v, err := vault.New(vault.Config{Data: data})
	Must(t, err)
	for _, top := range []string{dir + "/", Serve(t, v)} {
		checkTimes(t, MustNew(t, top), want)
		checkTimes(t, MustNew(t, top+"d/file"), map[string]time.Time{"": want["d/file"]})
	}
}

// nginxAt serves the one file "a", which was modified at a time. Its ETag is nginx's unless another is given.
func nginxAt(t *testing.T, at time.Time, etag string) string {
	date := at.Format(http.TimeFormat)
	if etag == "" {
		etag = fmt.Sprintf(`"%x-1"`, at.Unix())
	}
	return Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/" {
			fmt.Fprintf(w, `[{"name":"a","type":"file","size":1,"mtime":%q}]`, date)
		} else {
			Canned(200, "x", "ETag", etag, "Last-Modified", date)(w, r)
		}
	}))
}

func TestAWebServerGivesTimes(t *testing.T) {
	t.Parallel()
	top := nginxAt(t, uploaded, "")
	checkTimes(t, MustNew(t, top), map[string]time.Time{"a": uploaded})
	checkTimes(t, MustNew(t, top+"a"), map[string]time.Time{"": uploaded})
	checkTimes(t, MustNew(t, nginxAt(t, time.Unix(0, 0).UTC(), "")), map[string]time.Time{"a": time.Unix(0, 1)})
}

func TestServersThatDifferOnlyInATimeShowAWatcherNoChange(t *testing.T) {
	t.Parallel()
	const etag = `"a-hash-of-the-bytes"`
	one, other := MustNew(t, nginxAt(t, uploaded, etag)+"a"), MustNew(t, nginxAt(t, written, etag)+"a")
	l, err := one.List(t.Context())
	if Must(t, err); MustPeek(t, other, l.Pages[0]) != l.Pages[0].Sum {
		t.Error("the page differs")
	}
}

func TestStoresGiveTheUploadersTimeOrElseTheirOwn(t *testing.T) {
	t.Parallel()
	date, stamp, own := uploaded.Format(http.TimeFormat), uploaded.Format(time.RFC3339), written.Format(time.RFC3339Nano)
	both := map[string]time.Time{"plain": uploaded, "rclone": written}

	s3 := ServeS3(t, Canned(200, `<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>plain</Key><Size>1</Size><ETag>"`+SomeMD5+`"</ETag><LastModified>`+stamp+
		`</LastModified></Contents></ListBucketResult>`, "ETag", `"9e107d9d372bb6826bd81d3542a419d6"`, "Last-Modified", date, "X-Amz-Meta-Mtime", "1600000000.123456789"))
	checkTimes(t, MustNew(t, "s3://bucket/", s3), map[string]time.Time{"plain": uploaded})
	checkTimes(t, MustNew(t, "s3://bucket/rclone", s3), map[string]time.Time{"": written})

	object := `{"size":"1","generation":"1","timeCreated":"` + stamp + `","name":`
	google := Listen(t, Canned(200, `{"access_token":"a","kind":"storage#objects","items":[`+object+`"plain"},`+object+`"rclone","metadata":{"mtime":"`+own+`"}}]}`, "Content-Type", "application/json"))
	user := TempFile(t, fmt.Sprintf(`{"type":"authorized_user","client_id":"a","client_secret":"b","refresh_token":"c","token_uri":%q}`, google))
	checkTimes(t, MustNew(t, "gs://bucket/", source.Options{Endpoint: google, CredentialsFile: user, Dial: OnlyLoopback(t)}), both)

	blob := `<Blob><Name>NAME</Name><Properties><Etag>0x1</Etag><Content-Length>1</Content-Length><Last-Modified>` + date + `</Last-Modified></Properties>`
	azure := Listen(t, Canned(200, `<EnumerationResults><Blobs>`+strings.Replace(blob, "NAME", "plain", 1)+`</Blob>`+
		strings.Replace(blob, "NAME", "rclone", 1)+`<Metadata><mtime>`+own+`</mtime></Metadata></Blob></Blobs></EnumerationResults>`))
	connection := TempFile(t, "BlobEndpoint="+azure+";SharedAccessSignature=sig=a")
	checkTimes(t, MustNew(t, "az://box/", source.Options{CredentialsFile: connection, Dial: OnlyLoopback(t)}), both)
}
