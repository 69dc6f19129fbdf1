package lab

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"mete/internal/status"
)

// TestLimitFlags gives the peers links with no limit, so that only their own flag can hold them back.
// A slow machine can only make it pass more easily.
func TestLimitFlags(t *testing.T) {
	program := buildProgram(t)
	const limit = 500_000
	for flag, moved := range map[string]func(PeerReport) int64{
		"--upload-limit":   func(p PeerReport) int64 { return p.Sent },
		"--download-limit": func(p PeerReport) int64 { return p.Received },
	} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), parse(`{"peers": 8, "vault": {"bytes": 3000000, "chunk_bytes": 500},
				"args": ["`+flag+`", "500kB"], "limits": {"shares": 2}, "deadline": "90s"}`), Options{Program: program})
			if err != nil {
				t.Fatal(err)
			}
			if t.Log("\n", report); !report.Holds {
				t.Fail()
			}
			for _, p := range report.Peers {
				// The relay counts, and counts the vault's bytes too. The allowance is for
				// handshakes, the limiter's burst, and what was still in the sockets at the end.
				bytes := moved(p)
				if flag == "--download-limit" {
					bytes -= 500 * p.Reads
				}
				rate := float64(bytes) / report.Seconds
				if t.Logf("%s moved %.0f bytes a second", p.Name, rate); rate > 1.1*limit {
					t.Errorf("%s passed its limit of %d", p.Name, limit)
				}
			}
		})
	}
}

// TestStatusPage holds what the page says against the roles that the lab gave out.
func TestStatusPage(t *testing.T) {
	sc := parse(`{"peers": 12, "vault": {"bytes": 500000, "chunk_bytes": 500}, "declare": {"faults": "byzantine", "beta": 0.25},
		"groups": [{"name": "liars", "count": 2, "forge_one_in": 5}, {"name": "missing", "count": 1, "absent": true}],
		"timeline": [{"at": "90s", "do": "start", "who": ["missing"]}], "deadline": "91s"}`)
	ctx, stop := context.WithCancelCause(t.Context())
	agreed := errors.New("the page agrees")
	var url string
	var view status.View
	_, err := Run(ctx, sc, Options{Program: buildProgram(t), Web: "0", Serving: func(u string) { url = u }, Watch: func(truth Status) {
		response, err := http.Get(url + "status.json")
		if err == nil {
			defer response.Body.Close()
			view = status.View{}
			err = json.NewDecoder(response.Body).Decode(&view)
		}
		if err != nil {
			stop(err)
			return
		}
		shown := map[string]status.State{}
		for _, p := range view.Peers {
			shown[p.Name] = p.State
		}
		right := 0
		for _, p := range truth.Peers {
			switch state := shown[p.Name]; {
			case state == status.Convicted && !p.Liar:
				stop(errors.New(p.Name + " is honest, and shown as convicted"))
			case state == status.Convicted, state == status.Silent && p.State == Down, state == status.Done && !p.Liar && p.State == Done:
				right++
			}
		}
		if right == len(truth.Peers) {
			stop(agreed)
		}
	}})
	if !errors.Is(err, agreed) {
		t.Errorf("the run ended with %v, and the page said %+v", err, view)
	}
}
