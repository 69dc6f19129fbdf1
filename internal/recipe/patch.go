package recipe

import (
	"encoding/binary"
	"io"
)

// A patch turns some bytes into others, both of which are in memory. It is the size of the result, and then a recipe's
// body whose one window is all of the old bytes. It is not compressed.

// Diff returns the patch from old to now. Each must be under 2 GiB.
func Diff(old, now []byte) []byte {
	e := Encoder{old: old}
	return appendBody(binary.AppendUvarint(nil, uint64(len(now))), now, e.match(now))
}

// PatchTo is Patch for a result that is too large to keep beside the old bytes. It may have written some of that when it fails. w must take every write.
func PatchTo(w io.Writer, old, patch []byte, limit int64) error {
	in := reader{rest: patch}
	size := in.number(limit)
	_, err := eachRun(int(size), in.rest, old, func(run []byte) { _, _ = w.Write(run) })
	return err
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
