package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strings"

	"mete/internal/disk"
	"mete/internal/state"
)

// This file reads the formats that earlier releases wrote. Nothing else in the package knows of them.

// importOld fills a receipt from the body of one that an earlier release wrote.
// Reclaim learns what it lacks from the files' bytes.
func (r *receipt) importOld(body []byte) error {
	// Commit 5224fb4 wrote all entries in one frame.
	if body, detailed := bytes.CutPrefix(body, []byte("receipt 3\n")); detailed {
		return r.decode(body, func(e *entry) []any { return []any{&e.stamp, &e.details} })
	}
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

// garbled reports whether an earlier release has rewritten a receipt that it could not read. Such a release takes
// any format that it does not know for that of d013375, and so the start of the format line for the stage's ID.
func (r *receipt) garbled() bool { return r.stage == binary.BigEndian.Uint64([]byte(receiptFormat)) }

// decode reads what follows an old receipt's format line: the two IDs, and then each entry's fields of
// a fixed size, its name and its link, the last two ending in a zero byte.
func (r *receipt) decode(body []byte, fields func(*entry) []any) (err error) {
	take := func(field any) {
		n, failure := binary.Decode(body, binary.BigEndian, field)
		body, err = body[n:], cmp.Or(err, failure)
	}
	take(&r.stage)
	take(&r.older)
	for err == nil && len(body) > 0 {
		var e entry
		var name, link []byte
		for _, field := range fields(&e) {
			take(field)
		}
		name, body, _ = bytes.Cut(body, []byte{0})
		link, body, _ = bytes.Cut(body, []byte{0})
		e.link = string(link)
		r.entries.Set(string(name), e)
	}
	return err
}

// importOutgoing puts back among the archived jobs the record that release dea0d410 took out just before a switch.
func (h home) importOutgoing() error {
	if _, exists, err := disk.Stat(h.fs, h.path(state.Outgoing)); !exists {
		return err
	}
	return h.keep(h.path(state.Outgoing), standsSuffix)
}

// GatherArchived completes any move of a job into the archive that was cut short, so that each job's record lies in one folder.
// The caller holds the output's Lock.
func GatherArchived(out string) error {
	h, err := newHome(disk.OS, out)
	if err == nil {
		err = h.importOutgoing()
	}
	if err != nil {
		return err
	}
	return h.finishArchiving()
}
