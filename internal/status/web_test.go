package status

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestIdleCallersAreFewAndBlockNoScrape(t *testing.T) {
	s := serve(t, "0", (&Reporter{}).Handler())
	const callers, few = 300, 100
	ended := make(chan struct{}, callers)
	for range callers {
		conn, err := net.Dial("tcp", strings.TrimSuffix(strings.TrimPrefix(s.URL, "http://"), "/"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		// Between two requests a caller may idle for minutes.
		conn.Write([]byte("GET /none HTTP/1.1\r\nHost: localhost\r\n\r\n"))
		go func() {
			conn.SetDeadline(time.Now().Add(time.Minute))
			for buf := make([]byte, 1000); ; {
				if _, err := conn.Read(buf); err != nil {
					if timeout, ok := err.(net.Error); !ok || !timeout.Timeout() {
						ended <- struct{}{}
					}
					return
				}
			}
		}()
	}
	for open := callers; open > few; open-- {
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatalf("%d callers are still connected", open)
		}
	}
	if code, _ := get(s.URL+"metrics", ""); code != http.StatusOK {
		t.Errorf("a scrape gets %d", code)
	}
}

func TestLongHeadersAreRefused(t *testing.T) {
	s := serve(t, "0", (&Reporter{}).Handler())
	request, _ := http.NewRequest("GET", s.URL+"metrics", nil)
	request.Header.Set("Padding", strings.Repeat("x", 20<<10))
	if answer, err := http.DefaultClient.Do(request); err == nil {
		if answer.Body.Close(); answer.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("got %s", answer.Status)
		}
	}
}
