//go:build !race

package store_test

import (
	"bytes"
	"testing"

	"mete/internal/store"
	"mete/internal/testsize"
)

// A listing of a million files makes such a record. The race detector would need gigabytes for it.
func TestARecordOfOver256MiBIsReadBack(t *testing.T) {
	t.Parallel()
	testsize.OnlyFull(t) // it writes half a gigabyte
	at, j := onDisk(t), oneFile("1")
	meta := bytes.Repeat([]byte{0xC0}, 129<<20) // each of these takes two bytes on the disk
	s, _, err := store.Open(store.Options{Out: at.out, Job: j.id, Layout: j.layout, Meta: meta})
	must(t, err)
	must(t, s.Close())
	got, _, _, err := store.Inspect(nil, at.out)
	must(t, err)
	equal(t, "the record is whole", bytes.Equal(got, meta), true)
}
