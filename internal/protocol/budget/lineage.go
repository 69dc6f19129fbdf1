package budget

import (
	"encoding/binary"

	"mete/internal/protocol/step"
)

// The halving rule needs N independent sets of picks, and nodes that start from one image of a disk have the same.
// So a node's picks have a random name, its lineage, which is on record with them. A disk has one process at a time.
// Another process that answers a call with the same lineage therefore has a copy of this disk, however late its answer comes.

const (
	// lineageRecord has a lineage, and then how many of the chunks that are counted as spent were read by another machine.
	lineageRecord = 'l'
	lineageBits   = 25 // in each half, so that it fits a wire.Heartbeat
)

// Lineage names this node's picks. It is 0 before the first.
func (b *Budget) Lineage() int64 { return b.lineage }

// MetLineage takes that of a process which has answered this one. If it is this node's own,
// then this node is a clone, and begins with the credit and the picks of a new one.
func (b *Budget) MetLineage(lineage int64, intN func(int) int) {
	if lineage != 0 && lineage == b.lineage {
		b.nameLineage(intN, b.spent)
	}
}

func (b *Budget) nameLineage(intN func(int) int, foreign int64) {
	lineage := 1 + uint64(intN(1<<lineageBits))<<lineageBits + uint64(intN(1<<lineageBits))
	record := binary.AppendUvarint(binary.AppendUvarint([]byte{lineageRecord}, lineage), uint64(foreign))
	b.out.Emit(step.Record{Data: record})
	b.recoverLineage(record)
}

func (b *Budget) recoverLineage(record []byte) {
	lineage, length := binary.Uvarint(record[1:])
	if length <= 0 || lineage > 1<<(2*lineageBits) {
		return
	}
	foreign, _ := binary.Uvarint(record[1+length:])
	if b.lineage != 0 && b.lineage != int64(lineage) {
		b.roundOf = nil
	}
	b.lineage, b.foreign = int64(lineage), int64(min(foreign, uint64(b.spent)))
}
