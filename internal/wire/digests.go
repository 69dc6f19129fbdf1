package wire

// A DigestTag is what a node knows or has heard of the digest that the vault sends with reads of a file: the start of that
// SHA-256, or Disputed. The zero tag stands for no digest. Only accidents can damage the vault's bytes, so 8 bytes are enough to show that.
type DigestTag [8]byte

// Disputed is the tag of a node that has heard of two digests for one file. It matches no data.
var Disputed = DigestTag{7: 1}

// Some reports whether there may be a digest.
func (t DigestTag) Some() bool { return t != DigestTag{} }

// With returns what is known once another tag has been heard too. No tag can hide an earlier or a later one.
func (t DigestTag) With(other DigestTag) DigestTag {
	switch {
	case !t.Some():
		return other
	case !other.Some() || other == t:
		return t
	}
	return Disputed
}
