package leave

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"mete/internal/protocol/step"
)

const (
	explainAfter = 5 * time.Second // since this peer finished, and between two explanations
	mostNamed    = 8               // partners, for each cause
)

// An explanation is what the operator was last told of this peer's wait.
type explanation struct {
	said string
	at   time.Duration // when it was last considered
}

// explain tells the operator whom a finished peer waits for, each time that changes.
func (l *Leaver) explain() {
	if l.phase != serving || l.Stays || l.released || l.now-l.at < explainAfter {
		return
	}
	reason := l.reason()
	if reason != "" && reason != l.said {
		l.out.Emit(step.Waiting{Reason: reason})
	}
	l.explanation = explanation{reason, l.now}
}

func (l *Leaver) reason() string {
	var causes []string
	names := map[string][]string{}
	for _, p := range l.partners {
		if l.awaitsPartner(p) {
			cause := l.cause(p)
			if names[cause] == nil {
				causes = append(causes, cause)
			}
			names[cause] = append(names[cause], l.Names[p.peer])
		}
	}
	for n, cause := range causes {
		causes[n] = fmt.Sprintf("%s (%s)", list(names[cause]), cause)
	}
	if addresses := l.seated.awaited(); len(addresses) > 0 {
		causes = append(causes, list(addresses)+" (seen as a member, and not known to have finished)")
	}
	if len(causes) == 0 && l.now < l.behindUntil {
		causes = []string{"a node that still works under the last roster or seal (give every node the same fleet.json)"}
	}
	if len(causes) == 0 {
		if !l.Serving() && !l.servesFollowers() {
			return ""
		}
		causes = []string{"other peers that are still fetching from it, or may be about to call again"}
	}
	stays := "this peer has finished, and stays for "
	if !l.State.Complete() { // its partners are to learn that the seal or the checksum is wrong
		stays = "this peer has failed, and stays for "
	}
	return stays + strings.Join(causes, " and for ") +
		". To limit the wait, give --linger or --timeout; to wait in the background, --detach"
}

func (l *Leaver) cause(p *partner) string {
	switch {
	case p.elsewhere && p.progress != finished:
		return "running, but on another job; give it this peer's command and roster"
	case p.progress == claimed && p.in != nil && p.reach != connected:
		return "calls as finished, but does not answer at its roster address; open that port, and give each machine its own key"
	case p.progress == finished && p.in == nil && p.reach == connected:
		return "finished, but cannot reach this peer at its roster address; open that port, and give each machine its own key"
	case p.progress == finished:
		return "finished, but yet to hear that this peer has"
	case p.reach == refusing && p.relapsed:
		return "not running, and has asked for pieces since it finished"
	case p.reach == refusing && l.finishedOnce(p):
		return "finished once, and not running now"
	case p.reach == refusing:
		return "not running, and not known to have finished"
	case p.stage == open || p.stage == asking && p.progress == working:
		return "not finished"
	}
	return "no answer"
}

func list(names []string) string {
	if more := len(names) - mostNamed; more > 1 {
		names = append(slices.Clip(names[:mostNamed]), fmt.Sprintf("%d more", more))
	}
	return strings.Join(names, ", ")
}
