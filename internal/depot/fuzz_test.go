package depot

import (
	"bytes"
	"testing"

	"mete/internal/job"
)

// FuzzOldRecord imports the record of an earlier release. Written again in today's format, it must be the same job.
func FuzzOldRecord(f *testing.F) {
	const files = `"Files":[{"Name":"a","Size":9000,"Object":"/a","Version":"1","Checksum":{"Algorithm":"crc32c","Sum":"00000000"},"Mode":420},{"Name":"b/c","Size":4}`
	const terms = `],"Peers":5,"ChunkSize":1000,"PieceChunks":4,"Declaration":{"Byzantine":true,"Beta":0.3,"Liars":0.3,"Risk":1e-9},"RootsByFile":true,`
	journal := bytes.Join([][]byte{numbered(membersRecord, 1), numbered(guessRecord, 2), {judgedRecord}}, []byte("|"))
	f.Add([]byte(`[{`+files+terms+`"Rule":"quorum","Keys":[1],"Seed":"s","Packed":true,"Host":"a:1","Raw":{"1":{"Object":"ff"}}}]`), journal)
	f.Add([]byte(`{`+files+`,{"Name":".mete.seal","Size":128,"Seal":true}`+terms+`"Rule":"seal","SealPages":[[1]]}`), journal)
	f.Fuzz(func(t *testing.T, record, journal []byte) {
		old, err := decodeRecord(record, nil)
		if err != nil {
			return
		}
		j, err := job.New(old.Spec)
		if err != nil {
			return
		}
		records := bytes.Split(journal, []byte("|"))
		Left(j, records)
		Judged(records)
		Packs(records)

		head, _ := encodeHeader(j.Spec, old.Host)
		var pages encodedFiles
		for n := range filePages(j.Files).Pages() {
			pages.AppendPage(filePages(j.Files).EncodedPage(n))
		}
		kept, err := decodeRecord(head, pages)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := job.New(kept.Spec); err != nil || again.ID != j.ID {
			t.Fatalf("%+v came back as %+v: %v", j.Spec, kept.Spec, err)
		}
	})
}
