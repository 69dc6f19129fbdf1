package status

// One mirror may have a version that the others lack, and only its own agents can tell. So the tolerance of a wait does not cover them all.

import "fmt"

// uncheckedMirror names an agent whose mirror may be ahead of the fleet, or is empty if there is none.
// Where nodes may lie, a liar can invent a mirror and never check it, or claim a check that it has not made.
// So there only members count, and either claim needs more of them than may lie.
func (v *View) uncheckedMirror() string {
	peers, liars := v.Peers, 0
	if v.Job != nil && v.Job.Byzantine {
		peers, liars = v.Peers[:v.voters], v.Job.mayLie()
	}
	readers, checkers := map[string]int{}, map[string]int{}
	for _, p := range peers {
		if p.mirror == "" {
			continue
		} else if readers[p.mirror]++; p.Standing == current || p.vouches {
			checkers[p.mirror]++
		}
	}
	for _, p := range peers {
		checked := checkers[p.mirror]
		if len(readers) > 1 && checked <= liars && readers[p.mirror]-checked > liars && p.Standing != current && !p.vouches {
			return fmt.Sprintf("the agents read several mirrors, and that of %s may have a newer version, since too few of its agents are current; --tolerate does not waive that", p.Name)
		}
	}
	return ""
}
