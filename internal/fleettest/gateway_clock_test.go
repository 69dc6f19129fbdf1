package fleettest

import (
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"
)

// The files of a site are dated long before its clock, as behind a gateway whose clock is ahead of its disk's.
func TestAnObjectIsNotReadInTheSecondOfItsWritingWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for _, url := range []string{"s3://vault/", "s3://vault/a", "http://" + VaultHost + "/vault/a"} {
		t.Run(url, func(t *testing.T) {
			Run(t, 1, func(f *Fleet) {
				s, written, flags := newGateway(f), time.Now(), []string{"--skip-weak-checksums"}
				s.intercept(func(w http.ResponseWriter, r *http.Request) bool {
					if w.Header().Set("X-Amz-Request-Id", "1"); r.Header.Get("Range") != "" && time.Since(written) < 2*time.Second {
						f.Error("it could still be written again, and keep its version")
					}
					return false
				})
				if url[0] == 's' {
					flags = append(flags, "--credentials", s.awsKeys())
				}
				f.Peers[0].Start("get", url, flags...).AwaitExit(0)
			})
		})
	}
}

func TestAnOverwriteThatIsDatedASecondLaterDoesNotPassForRounding(t *testing.T) {
	Run(t, 1, func(f *Fleet) {
		s, friday := newSite(f, asS3), Chunks(1, "friday")
		s.uploaded = Chunks(1, "monday")
		s.put("a", s.uploaded)
		var overwrite sync.Once
		s.intercept(func(w http.ResponseWriter, r *http.Request) (answered bool) {
			if r.Header.Get("Range") != "" {
				overwrite.Do(func() {
					s.put("a", friday)
					f.Must(os.Chtimes(s.path("a"), time.Time{}, time.Unix(900_000_011, 0)))
					s.serveFile(w, r, slices.Concat(s.uploaded[:10], friday[10:]), time.Unix(900_000_010, 0))
					answered = true
				})
			}
			return answered
		})
		s.start(f.Peers[0], "get", "--skip-weak-checksums", "--read-twice", "never")
		f.Peers[0].AwaitFailure("written again")
	})
}
