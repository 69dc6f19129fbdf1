package recipe

import "encoding/binary"

// A patch turns some bytes into others, both of which are in memory. It is the size of the result, and then a recipe's
// body whose one window is all of the old bytes. It is not compressed.

// Diff returns the patch from old to now. Each must be under 2 GiB.
func Diff(old, now []byte) []byte {
	e := Encoder{old: old}
	return appendBody(binary.AppendUvarint(nil, uint64(len(now))), now, e.match(now))
}

// Patch applies what Diff returned, unless the result would be longer than limit. As with a recipe, the caller must check that result.
func Patch(old, patch []byte, limit int64) ([]byte, error) {
	in := reader{rest: patch}
	now := make([]byte, in.number(limit))
	if _, err := follow(now, in.rest, old); err != nil {
		return nil, err
	}
	return now, nil
}
