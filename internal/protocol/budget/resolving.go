package budget

import "encoding/binary"

// Before a job begins, every peer reads a seal's trailer, or a repository's pointer and list, for itself. Those reads count
// towards MaxReads, and 'mete plan' adds them to the Ceiling. They use no credit, since a long listing could take all of it.

const resolvingRecord = 'R'

// ResolvingRecord is the record that so many of the chunks in a job's count were read to resolve the job.
func ResolvingRecord(chunks int64) []byte {
	return binary.AppendUvarint([]byte{resolvingRecord}, uint64(chunks))
}

// Resolving returns the chunks of the largest ResolvingRecord among some records, or 0.
func Resolving(records [][]byte) (most int64) {
	for _, r := range records {
		if len(r) > 1 && r[0] == resolvingRecord {
			chunks, _ := binary.Uvarint(r[1:])
			most = max(most, int64(chunks))
		}
	}
	return most
}
