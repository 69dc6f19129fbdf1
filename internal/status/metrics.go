package status

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/VictoriaMetrics/metrics"

	"mete/internal/job"
)

// A scrape is one answer to Prometheus. It writes the text itself, since package metrics cannot give a metric its help.
type scrape struct {
	names   []string                    // of the metrics, in the order in which they were added
	text    map[string]*strings.Builder // by name, since Prometheus wants the series of one metric together
	dataset string                      // if not empty, a label for each series that is added
}

// add writes one series. A name that ends in _total is a counter's.
func (s *scrape) add(series string, value float64, help string) {
	name, _, labelled := strings.Cut(series, "{")
	if s.text[name] == nil {
		kind := "gauge"
		if strings.HasSuffix(name, "_total") {
			kind = "counter"
		}
		if s.text == nil {
			s.text = map[string]*strings.Builder{}
		}
		s.names, s.text[name] = append(s.names, name), new(strings.Builder)
		fmt.Fprintf(s.text[name], "# HELP %s %s\n# TYPE %[1]s %[3]s\n", name, help, kind)
	}
	if s.dataset != "" && !labelled {
		series += "{dataset=" + label(s.dataset) + "}"
	}
	fmt.Fprintln(s.text[name], series, strconv.FormatFloat(value, 'f', -1, 64))
}

// label quotes a label's value. Prometheus knows fewer escapes than Go, but printable text needs no others.
func label(value string) string { return strconv.Quote(printable(value, maxText)) }

func (s *scrape) send(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	for _, name := range s.names {
		fmt.Fprint(w, s.text[name])
	}
}

// process adds the usual metrics of a process.
func (s *scrape) process() {
	var text strings.Builder
	metrics.WriteProcMetrics(&text)
	for line := range strings.Lines(text.String()) {
		name, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		if value, err := strconv.ParseFloat(number, 64); err == nil {
			s.add(name, value, "The kernel's figure for "+strings.ReplaceAll(name, "_", " ")+".")
		}
	}
}

func oneIf(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

// Ready reports whether this process has put a verified copy in place.
func (r *Reporter) Ready() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.succeeded != 0
}

// Handler serves this peer's own /metrics, and /ready for a readiness probe. If the process has other datasets, each series names its own.
func (r *Reporter) Handler(others ...*Reporter) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		s := new(scrape)
		s.add(fmt.Sprintf("mete_build_info{version=%s,protocol=%s}", label(r.Version), label(job.Version)), 1, "Always 1. The labels name the build and its protocol.")
		for _, r := range append([]*Reporter{r}, others...) {
			if len(others) > 0 {
				s.dataset = r.Dataset
			}
			s.reporter(r)
		}
		s.dataset = ""
		s.process()
		s.send(w)
	})
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		if !r.Ready() || slices.ContainsFunc(others, func(r *Reporter) bool { return !r.Ready() }) {
			http.Error(w, "there is no verified copy yet", http.StatusServiceUnavailable)
		}
	})
	return mux
}

func (s *scrape) reporter(r *Reporter) {
	now, ok := r.current()
	if ok {
		s.peer(&now)
	}
	r.mu.Lock()
	spent := r.spent()
	r.mu.Unlock()
	s.add("mete_last_success_timestamp_seconds", float64(now.Succeeded), "When this process last put a verified copy in place, or 0.")
	s.add("mete_vault_bytes_total", float64(spent.Bytes), "Bytes of files received from the vault.")
	s.add("mete_read_chunks_total", float64(spent.Chunks), "Chunks read from the vault by this process.")
	s.add("mete_vault_requests_total", float64(spent.Requests), "Requests of every kind sent to the vault.")
	s.add("mete_peer_bytes_total", float64(spent.Moved), "Bytes of pieces received from other peers, as sent.")
}

func (s *scrape) peer(r *Report) {
	count := func(set peerSet) (n float64) {
		set.each(8*len(set), func(int) { n++ })
		return n
	}
	s.add("mete_failed", oneIf(r.Failed != ""), "1 if the last sync failed.")
	s.add("mete_postponed", oneIf(r.Postponed != ""), "1 if the agent cannot sync a new version yet.")
	if r.SinceLook > 0 {
		s.add("mete_seconds_since_look", r.SinceLook, "Time since the agent last checked the vault successfully.")
	}
	if shown := r.Shown; shown.Release != "" && !shown.Time.IsZero() {
		s.add("mete_release_timestamp_seconds", float64(shown.Time.Unix()), "When the release in use was published, or outside a repository, when this agent switched to it.")
		s.add(fmt.Sprintf("mete_release_info{dataset=%s,release=%s}", label(r.Dataset), label(shown.Release)), 1, "Always 1. The labels name the release in use.")
	}
	if !r.hasJob() {
		return
	}
	s.add(fmt.Sprintf("mete_job_info{id=%s,rule=%s,dataset=%s,data_version=%s}",
		label(r.Job.ID), label(r.Job.Rule), label(r.Dataset), label(r.DataVersion)), 1, "Always 1. The labels name the job.")
	s.add("mete_dataset_bytes", float64(r.Job.Bytes), "The size of the job's data.")
	s.add("mete_held_bytes", float64(r.Held), "How much of the job's data is here.")
	s.add("mete_done", oneIf(r.Done), "1 if the copy is complete and verified.")
	s.add("mete_waiting", oneIf(r.Waiting != ""), "1 if the peer cannot continue.")
	s.add("mete_job_read_chunks", float64(r.Reads), "Chunks read for this job, across restarts.")
	s.add("mete_share_chunks", r.Job.Share, "One copy divided among the healthy peers.")
	s.add("mete_credit_chunks", float64(r.Credit), "What this peer may read on suspicion alone.")
	s.add("mete_links", float64(r.Links), "Open links to other peers.")
	s.add("mete_suspected_peers", count(r.Suspects), "Peers that seem slow or dead from here.")
	s.add("mete_convicted_peers", count(r.Convicted), "Peers that this one can prove to have lied.")
}

// fleet takes no label from a Report, so a liar cannot make up series.
func (s *scrape) fleet(v *View) {
	for _, g := range v.Regions {
		for _, state := range states {
			s.add(fmt.Sprintf("mete_fleet_peers{region=%s,state=%q}", label(g.Name), state), float64(g.States[state]), "Peers in each state.")
		}
	}
	for _, g := range v.Regions {
		s.add(fmt.Sprintf("mete_fleet_held_ratio{region=%s}", label(g.Name)), g.Part, "Mean fraction of the data held by peers that answer or have left.")
	}
	for _, standing := range []Standing{current, behind, rejected, down} {
		s.add(fmt.Sprintf("mete_fleet_nodes{standing=%q}", standing), float64(*v.Nodes.of(standing)), "Nodes by whether they have the fleet's release.")
	}
	if v.Since > 0 {
		s.add("mete_fleet_release_timestamp_seconds", float64(v.Since), "When the fleet's release was published, or outside a repository, when the median agent switched to it.")
	}
	s.add("mete_fleet_agreed", oneIf(v.Agreed), "1 if a majority of the roster reports the same job.")
	s.add("mete_fleet_doubtful", oneIf(v.Doubt != ""), "1 if the job is under another roster, or the digests disagree and none is proven.")
	s.add("mete_fleet_last_success_timestamp_seconds", float64(v.Succeeded), "The oldest last success among the peers that have answered, or 0.")
	if v.Job == nil {
		return
	}
	s.add("mete_fleet_vault_bytes", float64(v.Cost.Bytes), "Bytes that the peers received from the vault in this sync.")
	s.add("mete_fleet_vault_requests", float64(v.Cost.Requests), "Requests that the peers sent to the vault in this sync.")
	s.add("mete_fleet_peer_bytes", float64(v.Cost.Moved), "Bytes that the peers received from each other in this sync.")
	s.add("mete_fleet_dataset_bytes", float64(v.Job.Bytes), "The size of the job's data.")
	s.add("mete_fleet_read_chunks", float64(v.Reads.Total), "The sum of the peers' reads for this job.")
	s.add("mete_fleet_most_read_chunks", float64(v.Reads.Most), "The most that one peer has read for this job.")
	s.add("mete_fleet_most_read_ratio", v.Reads.MostCredits, "The most that one peer has read for this job, divided by its own credit.")
	s.add("mete_fleet_share_chunks", v.Job.Share, "One copy divided among the healthy peers.")
	s.add("mete_fleet_credit_chunks", float64(v.Reads.Credit), "What the median peer may read on suspicion alone.")
	s.add("mete_fleet_remaining_seconds", v.LastLeft, "Estimated time for the last peer that is moving, or 0.")
}
