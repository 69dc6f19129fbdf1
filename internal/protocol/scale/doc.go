// Package scale holds a benchmark: one core plays a whole night of a job that is far too large
// to simulate, and its longest step and its memory are measured. The node holds its one lock
// for each step, so that is how long every link can be kept waiting.
//
//	go test ./internal/protocol/scale -run - -bench . -timeout 1h
//
// Its few neighbours are real cores, into which the rest of the fleet's pieces and signed claims are
// poured. Pieces have their true length, but are never hashed. Times are those of the thread, with
// the collector held off, so they mean something on a busy machine too.
package scale
