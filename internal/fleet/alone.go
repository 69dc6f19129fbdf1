package fleet

import "crypto/ed25519"

// Alone returns the roster and the key of a peer that has no fleet. Both are always the same, so that
// a second run resumes the first one's job. The key is therefore no secret, and must never guard a port.
func Alone() (*Roster, ed25519.PrivateKey) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	self := Peer{Name: "alone", Addr: "alone.invalid:1", Region: "here", Key: key.Public().(ed25519.PublicKey)}
	return &Roster{Seed: "alone", Peers: []Peer{self}}, key
}
