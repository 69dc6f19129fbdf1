package fleet

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
)

// A knock lets a caller say who it is in its first packet, before TLS can. It is the
// caller's key, a stamp, and a signature over the stamp, the purpose and the callee's key.
//
// It travels in the clear and can be replayed to the same callee, so it earns a
// place to finish a handshake in and nothing more.
const knockSize = ed25519.PublicKeySize + 8 + ed25519.SignatureSize

// The context keeps a knock's signature from serving as any other.
var knockOptions = &ed25519.Options{Context: "mete knock"}

// Knock returns what this peer says to callee when it calls for a purpose.
func (id *Identity) Knock(callee int, purpose string, stamp int64) []byte {
	when := binary.BigEndian.AppendUint64(nil, uint64(stamp))
	key := id.cert.PrivateKey.(ed25519.PrivateKey)
	signature, err := key.Sign(nil, id.knockText(callee, purpose, when), knockOptions)
	if err != nil {
		panic(err) // only bad options can fail
	}
	return slices.Concat(id.roster.Peers[id.Self].Key, when, signature)
}

// WhoKnocked checks a knock that was made for this peer.
func (id *Identity) WhoKnocked(knock []byte, purpose string) (caller int, stamp int64, ok bool) {
	if len(knock) != knockSize {
		return 0, 0, false
	}
	key, rest := knock[:ed25519.PublicKeySize], knock[ed25519.PublicKeySize:]
	when, signature := rest[:8], rest[8:]
	caller, ok = id.roster.Find(key)
	if !ok || ed25519.VerifyWithOptions(key, id.knockText(id.Self, purpose, when), signature, knockOptions) != nil {
		return 0, 0, false
	}
	return caller, int64(binary.BigEndian.Uint64(when)), true
}

func (id *Identity) knockText(callee int, purpose string, when []byte) []byte {
	return slices.Concat(id.roster.Peers[callee].Key, when, []byte(purpose))
}
