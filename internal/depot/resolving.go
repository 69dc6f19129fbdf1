package depot

import (
	"slices"

	"mete/internal/protocol/budget"
	"mete/internal/store"
)

// Resolving returns how many of the chunks in a store's count were read to resolve its job, and so use no credit.
func Resolving(records [][]byte) (chunks int64) {
	for _, r := range records {
		if len(r) > 0 && r[0] == protocolRecord {
			chunks = max(chunks, budget.Resolving([][]byte{r[1:]}))
		}
	}
	return chunks
}

// CountResolving adds to the count some chunks that were read to resolve the job. It comes before New.
func CountResolving(s *store.Store, r *store.Recovered, chunks int64) {
	if r.Reads += chunks; chunks > 0 {
		record := slices.Concat([]byte{protocolRecord}, budget.ResolvingRecord(Resolving(r.Records)+chunks))
		s.Append(record)
		r.Records = append(r.Records, record)
	}
}
