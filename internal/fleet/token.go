package fleet

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
)

// A token lets a caller say who it is in its first packet, before TLS can. It is the
// caller's key, a stamp, and a signature over the stamp, the purpose and the callee's key.
//
// It travels in the clear and can be replayed to the same callee, so it earns a
// place to finish a handshake in and nothing more.
const tokenSize = ed25519.PublicKeySize + 8 + ed25519.SignatureSize

// The context keeps a token's signature from serving as any other. It is part of the wire format.
var tokenOptions = &ed25519.Options{Context: "mete knock"}

// Token returns the admission token for one call to callee.
func (id *Identity) Token(callee int, purpose string, stamp int64) []byte {
	when := binary.BigEndian.AppendUint64(nil, uint64(stamp))
	key := id.cert.PrivateKey.(ed25519.PrivateKey)
	signature, err := key.Sign(nil, id.tokenText(callee, purpose, when), tokenOptions)
	if err != nil {
		panic(err) // only bad options can fail
	}
	return slices.Concat(id.roster.Peers[id.Self].Key, when, signature)
}

// VerifyToken checks a token that was made for this peer, and says who made it.
// Tokens are made only for members, so at any other node none is valid.
func (id *Identity) VerifyToken(token []byte, purpose string) (caller int, stamp int64, ok bool) {
	if len(token) != tokenSize || id.Self == NoMember {
		return 0, 0, false
	}
	key, rest := token[:ed25519.PublicKeySize], token[ed25519.PublicKeySize:]
	when, signature := rest[:8], rest[8:]
	latest := id.trusted()
	caller, inJob := id.roster.Find(key)
	if _, enrolled := latest.Find(key); !inJob && !enrolled {
		return 0, 0, false
	}
	if ed25519.VerifyWithOptions(key, id.tokenText(id.Self, purpose, when), signature, tokenOptions) != nil {
		return 0, 0, false
	}
	if !inJob { // TLS will refuse this new member before it can prove its key, so the token is the only proof of its call
		id.access.newcomer.Store(latest)
		return 0, 0, false
	}
	return caller, int64(binary.BigEndian.Uint64(when)), true
}

func (id *Identity) tokenText(callee int, purpose string, when []byte) []byte {
	return slices.Concat(id.roster.Peers[callee].Key, when, []byte(purpose))
}
