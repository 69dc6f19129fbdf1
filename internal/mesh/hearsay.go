package mesh

// Where members may lie, one member's roll proves nothing to another. So an heir takes an entry only once two members have offered it.
// No liar alone can then put a node on an honest member's roll, and two that collude could always invent one by showing it to 'mete status'.
// The entry is marked as hearsay. It keeps a crashed node known, and never outweighs what a member has heard from a run itself.

import (
	"sync"
	"time"
)

// maxOffered bounds the entries that wait for a second member. One member can fill an eighth of that.
const maxOffered = 4 * MaxDirectory

// offers has the latest word on each entry that members have offered. A Meeting's From is the member's name.
type offers struct {
	mu     sync.Mutex
	latest map[RollEntry]Meeting
}

// confirm notes a member's roll, and returns those of its entries that another has offered too. Of the two times,
// an introduction gets the earlier and a goodbye the later, so that no liar can keep a run on the roll.
func (o *offers) confirm(member string, entries map[RollEntry]time.Time) map[RollEntry]time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.latest == nil {
		o.latest = map[RollEntry]Meeting{}
	}
	share := MaxDirectory / 2
	for e, m := range o.latest {
		if time.Since(m.At) > EnrolledFor {
			delete(o.latest, e)
		} else if m.From == member {
			share--
		}
	}
	confirmed, most := map[RollEntry]time.Time{}, min(len(o.latest)+share, maxOffered)
	for e, at := range entries {
		e.Hearsay = e.Secret == ""
		last, known := o.latest[e]
		if known && last.From != member {
			if confirmed[e] = at; last.At.Before(at) == e.Hearsay {
				confirmed[e] = last.At
			}
		}
		if at.After(last.At) && (known || len(o.latest) < most) {
			o.latest[e] = Meeting{At: at, From: member}
		}
	}
	return confirmed
}
