package web_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/source"
	. "mete/internal/source/sourcetest"
)

// The vault answers 50 requests each minute, and refuses the rest.
func TestAThrottledVaultIsListedWithNoRequestAnsweredTwice(t *testing.T) {
	t.Parallel()
	const folders = 100
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusBadGateway} {
		faketime.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			answered, total := map[int64]int{}, 0
			l, err := ListToTheEnd(t, InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				mu.Lock()
				minute := time.Now().Unix() / 60
				allowed := answered[minute] < 50
				if allowed {
					answered[minute]++
					total++
				}
				mu.Unlock()
				switch {
				case !allowed:
					w.WriteHeader(status)
				case r.URL.Path == "/":
					var entries []string
					for n := range folders {
						entries = append(entries, fmt.Sprintf(`{"name":"%d","type":"directory"}`, n))
					}
					fmt.Fprintf(w, "[%s]", strings.Join(entries, ","))
				case r.Method == http.MethodGet:
					fmt.Fprintf(w, "[%s]", listed("file", 5, 1))
				default:
					AsNginx(w, 5, 1)
				}
			}))
			if want := 2*(1+folders) + folders; err != nil || len(l.Files) != folders || total != want {
				t.Errorf("%d: %d files after %d answers, not %d, with the error %v", status, len(l.Files), total, want, err)
			}
		})
	}
}

func TestNoVaultIsTooSlowToList(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ head, byte time.Duration }{
		"a slow HEAD":             {head: 33 * time.Second},
		"a very slow one":         {head: time.Hour},
		"a listing that trickles": {byte: 10 * time.Second},
	} {
		faketime.Test(t, func(t *testing.T) {
			var lists atomic.Int64
			l, err := ListToTheEnd(t, InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodHead {
					takes(r, c.head)
					AsNginx(w, 5, 1)
					return
				}
				lists.Add(1)
				for _, b := range []byte("[" + listed("file", 5, 1) + "]") {
					if takes(r, c.byte) {
						w.Write([]byte{b})
					}
				}
			}))
			if err != nil || len(l.Files) != 1 || lists.Load() != 2 {
				t.Errorf("%s: %d walks gave %+v, with the error %v", name, lists.Load(), l.Files, err)
			}
		})
	}
}

func TestARequestThatHangsIsMadeAgain(t *testing.T) {
	t.Parallel()
	faketime.Test(t, func(t *testing.T) {
		var asked atomic.Int64
		began := time.Now()
		_, err := ListToTheEnd(t, InMemory(t, "/file", func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) == 1 {
				<-r.Context().Done()
			}
			AsNginx(w, 5, 1)
		}))
		if err != nil || time.Since(began) > time.Minute { // on the fake clock
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestWhatIsListedButNeverServedIsAnError(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"make.sh", "spool/"} {
		for _, times := range []int64{1, 1000} {
			faketime.Test(t, func(t *testing.T) {
				var refused, heads atomic.Int64
				_, err := ListToTheEnd(t, InMemory(t, "/", func(w http.ResponseWriter, r *http.Request) {
					switch {
					case r.URL.Path == "/"+lost && refused.Add(1) <= times:
						time.Sleep(time.Second) // so that the others are answered
						w.WriteHeader(http.StatusNotFound)
					case r.URL.Path == "/":
						fmt.Fprintf(w, `[%s,%s,{"name":"spool","type":"directory"}]`, listed("data", 5, 1), listed("make.sh", 5, 1))
					case r.Method == http.MethodGet:
						fmt.Fprint(w, "[]")
					default:
						if AsNginx(w, 5, 1); r.URL.Path == "/data" {
							heads.Add(1)
						}
					}
				}))
				if times == 1 && err != nil || times > 1 && (!source.Fatal(err) || !strings.Contains(err.Error(), lost) || refused.Load() > 3) || heads.Load() > 1 {
					t.Errorf("%s was refused %d times, and another file asked for %d times: %v", lost, refused.Load(), heads.Load(), err)
				}
			})
		}
	}
}
