// Package dataset describes what is being copied: a list of files, cut into
// chunks (the vault's billing unit) and pieces (the fleet's unit of work).
package dataset

// DefaultChunkSize is the vault's billing unit, unless another is declared.
const DefaultChunkSize = 10000

// A Hash is a SHA-256 value, or under the crash rule a piece's shorter root.
type Hash [32]byte
