package cli

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"mete/internal/event"
)

func TestAnAgentIsReadyOnceEveryDatasetHasACopy(t *testing.T) {
	dir, err := os.MkdirTemp("/tmp", "mete") // A socket's path must be short.
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	address := &net.UnixAddr{Net: "unixgram", Name: dir + "/notify"}
	systemd, err := net.ListenUnixgram(address.Net, address)
	if err != nil {
		t.Fatal(err)
	}
	defer systemd.Close()
	t.Setenv("NOTIFY_SOCKET", address.Name)
	screens := []*screen{{success: event.Switched}, {success: event.Switched}}
	tellSystemdWhenReady(screens)
	probe := screens[0].reporter.Handler(&screens[1].reporter)

	for _, step := range []struct {
		dataset int
		told    string
		status  int
	}{{0, "", http.StatusServiceUnavailable}, {0, "", http.StatusServiceUnavailable}, {1, "READY=1", http.StatusOK}, {1, "", http.StatusOK}} {
		screens[step.dataset].trackOutcome(event.Event{Event: event.Switched})
		// A full stop follows whatever the agent has sent, so that the test need not wait for silence.
		if _, err := systemd.WriteToUnix([]byte("."), address); err != nil {
			t.Fatal(err)
		}
		var told []byte
		for message := make([]byte, 100); ; {
			n, err := systemd.Read(message)
			if err != nil || message[0] == '.' {
				break
			}
			told = append(told, message[:n]...)
		}
		answer := httptest.NewRecorder()
		if probe.ServeHTTP(answer, httptest.NewRequest("GET", "/ready", nil)); string(told) != step.told || answer.Code != step.status {
			t.Errorf("at %+v, systemd was told %q, and the probe got %d", step, told, answer.Code)
		}
	}
}
