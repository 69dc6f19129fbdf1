package resolve

import (
	"bytes"
	"slices"

	"mete/internal/disk"

	"mete/internal/dataset"
	"mete/internal/state"
)

// pendingReads counts the reads that come before there is a job, and so a store, to count them in: parts of a seal.
// It is a file in an output's state folder, with the name of the data and then a zero for each chunk.
type pendingReads struct {
	out, name string
	data      dataset.Hash // reads that were made for other data count for nothing
}

const pendingName = "tab"

func pendingOf(out string) pendingReads { return pendingReads{out: out, name: pendingName} }

func (t pendingReads) forData(data dataset.Hash) pendingReads {
	return pendingReads{t.out, t.name, data}
}

// latest returns the count for whichever data was last read for.
func (t pendingReads) latest() pendingReads {
	marks, _ := state.Bytes(state.Name(t.name)).Read(t.out)
	t.data = dataset.Hash{1} // which the zeros of chargeUnnamed do not begin with
	if len(marks) >= len(t.data) && dataset.Hash(marks) != (dataset.Hash{}) {
		t.data = dataset.Hash(marks)
	}
	return t
}

// charge is durable when it returns. Where there is no state folder yet, it does nothing.
func (t pendingReads) charge(chunks int) error {
	var marks []byte
	if count := t.count() + int64(chunks); count > 0 {
		marks = slices.Concat(t.data[:], make([]byte, count))
	}
	err := state.Bytes(state.Name(t.name)).Write(t.out, marks)
	if disk.Missing(err) {
		return nil
	}
	return err
}

// chargeUnnamed is charge for a full disk. It has no room for the name of the data, so the reads then count for any.
func (t pendingReads) chargeUnnamed(chunks int) error {
	return state.Bytes(state.Name(t.name)).WriteZeros(t.out, t.count()+int64(chunks))
}

func (t pendingReads) count() int64 {
	marks, _ := state.Bytes(state.Name(t.name)).Read(t.out)
	marks = bytes.TrimPrefix(marks, t.data[:]) // chargeUnnamed names no data, nor did earlier releases
	if slices.ContainsFunc(marks, func(b byte) bool { return b != 0 }) {
		return 0
	}
	return int64(len(marks))
}

// refund may fail: the count is then too high, which is the safe side.
func (t pendingReads) refund(chunks int) {
	if chunks > 0 {
		_ = t.charge(-chunks)
	}
}
