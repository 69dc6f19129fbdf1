package resolve

import (
	"sync"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/state"
)

// A documentTab counts the downloads of one document before they are asked for. Only the document says which data they belong to,
// so they stay in a file of their own until a look puts them down to that data. It is a source.Tab.
type documentTab struct {
	file  pendingReads
	chunk int64

	mu       sync.Mutex
	complete int // chunks on the tab whose downloads the document's Tally reports
}

func tabOf(out string, document state.Name, chunkSize int) *documentTab {
	return &documentTab{file: pendingReads{out: out, name: pendingName + "-" + string(document)}, chunk: int64(chunkSize)}
}

func (t *documentTab) chunks(bytes int64) int { return int(dataset.ChunksIn(bytes, int(t.chunk))) }

// forStamp returns the count for one version of the document. Another version begins a new count, as other data does.
func (t *documentTab) forStamp(stamp dataset.Hash) pendingReads {
	if owed := t.file.latest(); stamp == (dataset.Hash{}) && owed.count() > 0 { // the version is not known
		return owed
	}
	return t.file.forData(backend.SumOf(stamp))
}

func (t *documentTab) Owed(stamp dataset.Hash) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.forStamp(stamp).count() * t.chunk
}

func (t *documentTab) Recount(stamp dataset.Hash, was, is int64, complete bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if more := t.chunks(is) - t.chunks(was); more != 0 {
		owed := t.forStamp(stamp)
		t.complete = min(t.complete, int(owed.count()))
		_ = owed.charge(more) // the job reports a disk that fails
	}
	if complete {
		t.complete += t.chunks(is)
	}
}

// take returns the chunks that Tally reports, and the others: those of cut answers, of earlier runs and of looks that found no data.
// They stay on the tab until the caller, who has counted them elsewhere, calls remove.
func (t *documentTab) take() (complete, others int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := int(t.file.latest().count())
	complete, t.complete = min(t.complete, all), 0
	return complete, all - complete
}

func (t *documentTab) remove(chunks int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if owed := t.file.latest(); chunks > 0 && int64(chunks) >= owed.count() {
		_ = state.Bytes(state.Name(owed.name)).Remove(owed.out) // or else the count is too high, which is the safe side
	} else {
		owed.refund(chunks)
	}
}
