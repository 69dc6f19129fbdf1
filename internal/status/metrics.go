package status

import (
	"fmt"
	"net/http"

	"github.com/VictoriaMetrics/metrics"
)

// A scrape is one answer to Prometheus. docs/operations.md says what each metric means.
type scrape struct{ *metrics.Set }

func (s scrape) gauge(name string, value float64) { s.NewGauge(name, nil).Set(value) }

func (s scrape) send(w http.ResponseWriter) {
	metrics.ExposeMetadata(true)
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	s.WritePrometheus(w)
}

func oneIf(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// Handler serves this peer's own /metrics.
func (r *Reporter) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		s := scrape{metrics.NewSet()}
		s.gauge(fmt.Sprintf("mete_build_info{version=%q}", r.Version), 1)
		if now, ok := r.current(); ok {
			s.peer(&now)
		}
		s.send(w)
		metrics.WriteProcMetrics(w)
	})
	return mux
}

func (s scrape) peer(r *Report) {
	count := func(set peerSet) (n float64) {
		set.each(8*len(set), func(int) { n++ })
		return n
	}
	s.gauge("mete_failed", oneIf(r.Failed != ""))
	s.gauge("mete_postponed", oneIf(r.Postponed != ""))
	if r.SinceLook > 0 {
		s.gauge("mete_seconds_since_look", r.SinceLook)
	}
	if !r.hasJob() {
		return
	}
	s.gauge(fmt.Sprintf("mete_job_info{id=%q,rule=%q}", r.Job.ID, r.Job.Rule), 1)
	s.gauge("mete_dataset_bytes", float64(r.Job.Bytes))
	s.gauge("mete_held_bytes", float64(r.Held))
	s.gauge("mete_done", oneIf(r.Done))
	s.gauge("mete_waiting", oneIf(r.Waiting != ""))
	s.NewCounter("mete_read_chunks_total").Set(uint64(r.Reads))
	s.gauge("mete_share_chunks", r.Job.Share)
	s.gauge("mete_credit_chunks", float64(r.Credit))
	s.gauge("mete_links", float64(r.Links))
	s.gauge("mete_suspected_peers", count(r.Suspects))
	s.gauge("mete_convicted_peers", count(r.Convicted))
}

// fleet takes no label from a Report, so a liar cannot make up series.
func (s scrape) fleet(v *View) {
	for _, g := range v.Regions {
		for _, state := range states {
			s.gauge(fmt.Sprintf("mete_fleet_peers{region=%q,state=%q}", g.Name, state), float64(g.States[state]))
		}
		s.gauge(fmt.Sprintf("mete_fleet_held_ratio{region=%q}", g.Name), g.Part)
	}
	s.gauge("mete_fleet_agreed", oneIf(v.Agreed))
	if v.Job == nil {
		return
	}
	s.gauge("mete_fleet_dataset_bytes", float64(v.Job.Bytes))
	s.gauge("mete_fleet_read_chunks", float64(v.Reads.Total))
	s.gauge("mete_fleet_most_read_chunks", float64(v.Reads.Most))
	s.gauge("mete_fleet_share_chunks", v.Job.Share)
	s.gauge("mete_fleet_credit_chunks", float64(v.Reads.Credit))
	s.gauge("mete_fleet_remaining_seconds", v.LastLeft)
}
