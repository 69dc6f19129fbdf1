package status

import (
	"cmp"
	"fmt"
	"strings"
)

// unknown stands for a name that a peer of an earlier build does not report.
const unknown = "(unknown)"

func (r *Report) protocol() string { return cmp.Or(r.Protocol, "mete/7 or older") }

// name gives the View its dataset, version and protocol, and notes the peers that speak another protocol.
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
	v.Protocol = commonest((*Report).protocol)
	for i := range v.Peers {
		if p := &v.Peers[i]; v.Protocol != "" && p.Protocol != "" && p.Protocol != v.Protocol {
			v.OtherProtocols++
			p.Note = strings.TrimSuffix(fmt.Sprintf("its protocol is %s, not %s; %s", p.Protocol, v.Protocol, p.Note), "; ")
		}
	}
}
