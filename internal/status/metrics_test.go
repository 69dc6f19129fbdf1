package status

import (
	"net/http"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"mete/internal/protocol"
	"mete/internal/source/backend"
)

func TestMetricsPassPromtool(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool")
	}
	r := newReporter(protocol.Status{HeldBytes: 70})
	r.Dataset = "é \"quoted\" \\ \n\t\xff\u00a0"
	r.Looked("")
	for _, handler := range []http.Handler{r.Handler(), new(Reporter).Handler(), newNight(6, 0).watcher(t).Handler()} {
		_, body := get(serve(t, "0", handler).URL+"metrics", "")
		check := exec.Command("promtool", "check", "metrics")
		check.Stdin = strings.NewReader(body)
		if out, err := check.CombinedOutput(); err != nil || body == "" {
			t.Errorf("%v: %s\nin\n%s", err, out, body)
		}
	}
}

func TestCountersOutlastABill(t *testing.T) {
	t.Parallel()
	r := newReporter(protocol.Status{MovedBytes: 900})
	r.Traffic = new(backend.Traffic)
	r.Traffic.Bytes.Add(40)
	url := serve(t, "0", r.Handler()).URL + "metrics"
	const never = "\nmete_last_success_timestamp_seconds 0\n"
	if _, body := get(url, ""); !strings.Contains(body, never) {
		t.Errorf("a success before any sync has ended:\n%s", body)
	}
	r.Succeeded()
	first := r.CloseBill()
	r.Traffic.Bytes.Add(2)
	if second := r.CloseBill(); first != (Cost{Bytes: 40, Moved: 900}) || second != (Cost{Bytes: 2}) {
		t.Errorf("the bills are %v and %v", first, second)
	}
	_, body := get(url, "")
	if strings.Contains(body, never) || !strings.Contains(body, "\nmete_vault_bytes_total 42\n") || !strings.Contains(body, "\nmete_peer_bytes_total 900\n") {
		t.Errorf("after a sync:\n%s", body)
	}
}

func TestTheCountOfChunksOutlastsAJob(t *testing.T) {
	t.Parallel()
	r := newReporter(protocol.Status{Reads: 150})
	r.Dataset, r.Traffic = "a", new(backend.Traffic)
	r.Traffic.Chunks.Add(80)
	r.CloseBill()
	r.Traffic.Chunks.Add(150)
	_, body := get(serve(t, "0", r.Handler(&Reporter{Dataset: "b"})).URL+"metrics", "")
	if !strings.Contains(body, "\nmete_read_chunks_total{dataset=\"a\"} 230\n") || regexp.MustCompile(`\nprocess_\w+\{`).MatchString(body) {
		t.Errorf("after two syncs of one of two datasets:\n%s", body)
	}
}

func TestTheAlertsFire(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs promtool")
	}
	if out, err := exec.Command("promtool", "test", "rules", "../../deploy/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
