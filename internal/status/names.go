package status

import "mete/internal/job"

// unknown stands for a name that a peer has not reported.
const unknown = "(unknown)"

// name gives the View its dataset, version and protocol, and counts the peers that speak another protocol.
func (v *View) name(records []peerRecord) {
	commonest := func(field func(*Report) string) (best string) {
		votes := map[string]int{}
		for i, w := range records {
			if !v.Peers[i].Counted || field(w.report) == "" {
				continue
			}
			if i >= v.voters && best != "" { // followers outvote nobody
				break
			}
			word := field(w.report)
			if votes[word]++; votes[word] > votes[best] {
				best = word
			}
		}
		return best
	}
	v.Dataset = commonest(func(r *Report) string { return r.Dataset })
	v.DataVersion = commonest(func(r *Report) string { return r.DataVersion })
	v.Protocol = job.Version
	for _, w := range records {
		if w.report != nil && w.report.foreign() {
			v.OtherProtocols++
		}
	}
}
