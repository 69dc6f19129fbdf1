package audit

import "testing"

func TestAnyTwoHundredNightsDrawEveryFaultUnderEveryRule(t *testing.T) {
	for first := uint64(0); first < 10_000; first += 200 {
		drawn := map[[2]string]bool{}
		for seed := first; seed < first+200; seed++ {
			n := Draw(seed, 0)
			mishaps := n.Mishaps
			for _, role := range n.Peers {
				mishaps = append(mishaps, role.Mishaps...)
				if role.Behaviour != "" {
					drawn[[2]string{n.Rule, liar}] = true
				}
			}
			for _, m := range mishaps {
				drawn[[2]string{n.Rule, m.Kind}] = true
			}
		}
		for _, rule := range Rules() {
			for _, kind := range Faults() {
				if drawn[[2]string{rule, kind}] != Applies(kind, rule) {
					t.Errorf("seeds from %d: %s under the %s rule is drawn: %t", first, kind, rule, !Applies(kind, rule))
				}
			}
		}
	}
}
