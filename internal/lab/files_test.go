package lab

import (
	"net"
	"net/http"
	"testing"
	"time"
)

func TestIdleConnectionsKeepNoReaderFromTheVault(t *testing.T) {
	const most = 8
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, port := limitedServer(func(http.ResponseWriter, *http.Request) {}, port, most)
	server.IdleTimeout = time.Hour
	go server.Serve(port)
	defer server.Close()
	kept := 0
	for range 3 * most {
		reader := http.Client{Transport: new(http.Transport), Timeout: time.Minute}
		answer, err := reader.Get("http://" + port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		if answer.Body.Close(); !answer.Close {
			kept++
		}
	}
	if kept == 0 || kept >= most {
		t.Errorf("%d connections were kept alive, with room for %d", kept, most)
	}
}
