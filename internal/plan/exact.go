package plan

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"mete/internal/job"
)

// Caught is what --exact-reads can save on a bad night. It changes neither a quiet night nor the ceiling.
type Caught struct {
	// Declared says that the flag was given.
	Declared bool `json:"declared"`
	// Fewest is how many liars must be caught before anything is saved.
	Fewest int `json:"fewest_caught"`
	// Night is one on which all the liars forge, and are caught at the start.
	Night Night `json:"all_caught"`
}

// caught prices --exact-reads. It returns nil unless j pays for quorums against liars.
func (q Question) caught(j *job.Job) *Caught {
	if j.Rule != job.Quorum || j.Liars < 2 {
		return nil
	}
	table := j.QuorumTable()
	voters := table.Need(table.Silent(j.Faulty))
	return &Caught{Declared: q.Declaration.ExactReads, Fewest: j.Liars + 2 - voters, Night: q.forecast(j).caught}
}

// amongConvicts is the cost once the convicts lower the quorums. A team's honest members are then about enough,
// but disputed pieces are read as if the liars were silent. The forecast allows a quiet night for both, and a chunk for each liar.
func amongConvicts(j *job.Job, quiet reads) reads { return quiet.plus(each(float64(j.Liars))) }

func (p *Plan) aboutExactReads() string {
	c := p.Caught
	if c == nil {
		return ""
	}
	text := fmt.Sprintf("With --exact-reads a bad sync costs less once %d of the %d liars are caught forging. If all are caught early, the worst\n"+
		"peer reads about %s (%.1f shares), and the whole bill is %.2f. Liars that stay silent cost as much as without it.\n",
		c.Fewest, p.Liars, humanize.Comma(c.Night.Peer), float64(c.Night.Peer)/max(p.Share, 1), c.Night.Cost)
	if !c.Declared {
		text += "Give it only if no cache or proxy can hand a member other bytes than the vault has.\n"
	}
	return text
}
