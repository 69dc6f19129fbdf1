package status

import (
	"errors"
	"fmt"
)

var errSeveralDatasets = errors.New("it syncs several datasets; choose one with --dataset, or give --config")

// keepToDataset turns each report that is about another dataset than the one asked for into an error. A node gives a call
// to some dataset even if the name does not fit, since one whose own has no name may share a job with one that has.
func keepToDataset(name string, records []peerRecord) {
	fits := func(r *Report) bool {
		return name == "" && !r.Ambiguous || name != "" && r.Dataset == name && !r.Unnamed
	}
	jobs := map[Job]bool{}
	for _, w := range records {
		if w.report.hasJob() && fits(w.report) {
			jobs[w.report.Job] = true
		}
	}
	for i := range records {
		w := &records[i]
		switch r := w.report; {
		case r == nil || fits(r) || jobs[r.Job] && !r.Ambiguous:
		case r.Ambiguous:
			w.report, w.err = nil, errSeveralDatasets
		default:
			w.report, w.err = nil, fmt.Errorf("it has no dataset named %s, and answers for %q", name, r.Dataset)
		}
	}
}
