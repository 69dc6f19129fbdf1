package store

import (
	"bytes"
	"encoding/binary"
	"strings"
)

// This file reads the formats that earlier releases wrote. Nothing else in the package knows of them.

// importOld fills a receipt from the body of one that an earlier release wrote.
// Reclaim learns what it lacks from the files' bytes.
func (r *receipt) importOld(body []byte) error {
	// Releases 0790001 and 991d55c had no details.
	if body, stamped := bytes.CutPrefix(body, []byte("receipt 2\n")); stamped {
		return r.decode(body, func(e *entry) []any { return []any{&e.stamp} })
	}
	// Release d013375 had only the stage's ID, and names.
	r.stage = binary.BigEndian.Uint64(body)
	for name := range strings.SplitSeq(strings.TrimSuffix(string(body[8:]), "\x00"), "\x00") {
		r.add(name, entry{})
	}
	return nil
}
