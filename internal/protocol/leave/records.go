package leave

import (
	"encoding/binary"
	"time"

	"mete/internal/protocol/verify"
)

// A restart cancels no wait. After verify.LeaveRecord comes one of these, and then the members of which it is true.
const (
	needRecord     = 'n' // they were at work while this peer served, whatever their farewells say
	metRecord      = 'm' // and are no longer waited for
	owedRecord     = 'o' // Debts.Members
	excusedRecord  = 'e' // Debts.Excused
	finishedRecord = 'f' // Debts.Finished
)

func (l *Leaver) record(kind byte, members ...int) {
	data := []byte{kind}
	for _, member := range members {
		data = binary.AppendUvarint(data, uint64(member))
	}
	if len(members) > 0 {
		l.State.RecordWait(data)
	}
}

// Recover takes up the Leaver's own among some records. It comes after the State's Recover, and before the first Step.
func (l *Leaver) Recover(records [][]byte) {
	d := l.debts // the record has only these three lists, so the rest stays as it was handed over
	d.Members, d.Excused, d.Finished = nil, nil, nil
	needs := map[int]bool{}
	for _, r := range records {
		if len(r) < 2 || r[0] != verify.LeaveRecord || l.State.Follows() {
			continue
		}
		for _, member := range l.membersIn(r[2:]) {
			switch kind := r[1]; {
			case kind == needRecord || kind == metRecord:
				needs[member] = kind == needRecord
			case l.State.Farewell(member) != nil: // it has finished this very job since
			case kind == owedRecord:
				d.Members = append(d.Members, member)
			case kind == finishedRecord:
				d.Finished = append(d.Finished, member)
			case kind == excusedRecord:
				d.Excused = append(d.Excused, member)
			}
		}
	}
	if !l.newDebts {
		l.owe(d)
	}
	for _, p := range l.partners {
		if needs[p.peer] {
			p.progress, p.need.recorded = working, true
		}
	}
}

func (l *Leaver) membersIn(list []byte) (members []int) {
	for len(list) > 0 {
		member, length := binary.Uvarint(list)
		if length <= 0 || member >= uint64(l.State.Job.Peers) {
			break
		}
		if list = list[length:]; int(member) != l.State.Self {
			members = append(members, int(member))
		}
	}
	return members
}

// A need is what the record says of one partner.
type need struct {
	recorded  bool
	due, rest time.Duration // it is not struck before due. The rest doubles, so that a liar cannot fill the journal
}

// recordNeed keeps the record in step with a partner.
func (l *Leaver) recordNeed(p *partner) {
	switch n := &p.need; {
	case l.phase != serving || !l.waits():
	case !n.recorded && p.progress == working && l.awaitsPartner(p):
		n.recorded = true
		l.record(needRecord, p.peer)
	case n.recorded && (l.now >= n.due || l.mayLeave && !l.released) && !l.awaitsPartner(p):
		n.recorded, n.rest = false, min(max(2*n.rest, time.Second), longestLimit)
		n.due = l.now + n.rest
		l.record(metRecord, p.peer)
	}
}
