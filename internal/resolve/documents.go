package resolve

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"math"
	"os"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/disk"
	"mete/internal/repo"
	"mete/internal/source"
	"mete/internal/state"
)

// This file accounts for the vault's documents, which each node reads whole before a job: a repository's pointer and list, and a list of checksums.
//
// The download of new bytes goes on a tab, and counts towards the job that a look then finds. To download the same bytes again is a check, which only an
// unfinished job counts. The last download is kept in the state folder, so a restart pays nothing for a version that proves it unchanged.

// documentPart begins the names under which they are kept.
const documentPart = "document-"

// documents returns those that the vault serves, by the names under which they are kept.
func (m *Manifests) documents(ctx context.Context) map[state.Name]*source.Document {
	billed := map[state.Name]*source.Document{}
	if m == nil {
		return nil
	} else if r, _, ok := repo.Of(m.Release); ok {
		if pointer, list := r.Documents(); pointer != nil {
			billed[documentPart+"pointer"], billed[documentPart+"releases"] = pointer, list
		}
	}
	if m.inVault(m.Checksums) {
		if list, err := m.document(ctx, m.Checksums); err == nil { // the look reports any error
			billed[documentPart+"checksums"] = list
		}
	}
	return billed
}

// inVault reports whether the vault serves, and so bills, a manifest.
func (m *Manifests) inVault(location string) bool {
	return IsURL(location) && source.Host(location) == source.Host(m.Vault)
}

// Upkeep returns what each of the vault's documents costs, as the last look found them.
func (t Terms) Upkeep(ctx context.Context) (all []source.Upkeep) {
	for _, d := range t.Manifests.documents(ctx) {
		if !d.IsEmpty() {
			all = append(all, d.Upkeep())
		}
	}
	return all
}

// A documentHead comes before the text, in the file that keeps a document.
type documentHead struct {
	Place    string
	Download source.Download
	Counted  bool // some job has the download in its count
}

// readKept calls use with the head and the text of a kept document, if there is one.
func readKept(out string, name state.Name, use func(documentHead, io.Reader)) {
	s, err := state.FolderOf(disk.OS, out)
	if err != nil {
		return
	}
	f, err := s.FS.OpenFile(s.Path(name), os.O_RDONLY)
	if err != nil {
		return
	}
	defer f.Close()
	in := bufio.NewReader(io.NewSectionReader(f, 0, math.MaxInt64)) // from which gob takes no byte too many
	if head := (documentHead{}); gob.NewDecoder(in).Decode(&head) == nil {
		use(head, in)
	}
}

// writeKept syncs nothing, since a text that does not fit its head is only read again.
func writeKept(out string, name state.Name, head documentHead, text io.ReadCloser) error {
	defer text.Close()
	var start bytes.Buffer
	s, err := state.FolderOf(disk.OS, out)
	if err = errors.Join(err, gob.NewEncoder(&start).Encode(head)); err != nil {
		return err
	}
	f, err := disk.Create(s.FS, s.Path(name))
	if err != nil {
		return err
	}
	_, err = io.Copy(io.NewOffsetWriter(f, 0), io.MultiReader(&start, text))
	if err = errors.Join(err, f.Close()); err != nil {
		_ = s.FS.Remove(s.Path(name)) // the job may need the room
	}
	return err
}

// Recall gives the vault's documents what an earlier run has kept of them beside an output, and has their downloads counted there.
func (t Terms) Recall(ctx context.Context, out string) {
	for name, d := range t.Manifests.documents(ctx) {
		if d.UseTab(tabOf(out, name, t.ChunkSize)); d.IsEmpty() {
			readKept(out, name, func(head documentHead, text io.Reader) {
				if head.Place == d.Place() {
					d.Recall(head.Download, text)
				}
			})
		}
	}
}

// Suspect has the vault's documents downloaded once more, by this run or the next, as one may have been damaged on its way.
// It is for a sync that has failed, or that waits apart from other nodes.
func (t Terms) Suspect(ctx context.Context, out string) {
	for name, d := range t.Manifests.documents(ctx) {
		last, text := d.Suspect()
		var kept documentHead
		if text != nil {
			readKept(out, name, func(head documentHead, _ io.Reader) { kept = head })
		}
		if text != nil && kept.Download.Sum == last.Sum {
			kept.Download = last
			_ = writeKept(out, name, kept, text()) // which removes the file if it fails in the writing
		}
	}
}

// A documentBill counts the documents of one look.
type documentBill struct {
	sealReader
	documents map[state.Name]*source.Document
	// These are the chunks that count in any case and those of checks, and the account that has them.
	owed, again int
	account     dataset.Hash
}

// billDocuments returns the bill, and the context under which the look is to read them.
func (s sealReader) billDocuments(ctx context.Context) (context.Context, *documentBill) {
	s.terms.Recall(ctx, s.out)
	b := &documentBill{sealReader: s, documents: s.terms.Manifests.documents(ctx)}
	return s.terms.WithinCap(ctx, s.out), b
}

// WithinCap holds the documents that are read under ctx to the cap of an output's job. An unfinished get downloads one again only if the cap has room.
// One of a single chunk, such as the pointer, is read all the same, so that the node can still finish from its peers. An agent's checks are outside the cap.
func (t Terms) WithinCap(ctx context.Context, out string) context.Context {
	chunk := int64(t.ChunkSize)
	budget := source.Budget{Most: t.MaxReads * chunk}
	if t.isCappedGet() && out != "" {
		budget.Again = func(size int64) (counts, spent bool) {
			reads, underWay := t.readsSoFar(ctx, out)
			return underWay, underWay && size > chunk && reads*chunk+size > budget.Most
		}
	}
	return source.WithBudget(ctx, budget)
}

func (t Terms) isCappedGet() bool { return t.MaxReads > 0 && t.LastOut == nil }

// readsSoFar returns what the sync that is under way at an output has read, with or without a job.
func (t Terms) readsSoFar(ctx context.Context, out string) (reads int64, underWay bool) {
	reads = pendingOf(out).latest().count()
	for name := range t.Manifests.documents(ctx) {
		reads += tabOf(out, name, t.ChunkSize).file.latest().count()
	}
	if past, err := depot.ReadPast(out); err == nil && !depot.NightOf(out, past.Job, past.Finished).Over {
		return reads + past.Reads, true
	}
	return reads, reads > 0
}

func (b *documentBill) chunks(size int64) int {
	return int((size + int64(b.chunkSize) - 1) / int64(b.chunkSize))
}

// putDown counts what has been downloaded so far, for the data that the look has found. The account is zero if it has found none.
// The reads have been made, so the ceiling cannot refuse them, and the job reports a disk that fails.
func (b *documentBill) putDown(account dataset.Hash, listed dataset.List) {
	owed, again, counts := 0, 0, account != dataset.Hash{}
	var afterwards []func()
	for name, d := range b.documents {
		tab := d.UseTab(tabOf(b.out, name, b.chunkSize)).(*documentTab)
		complete, others := tab.take()
		last, text, times := d.Tally()
		// With no data, a download waits on the tab if it bears on a cap. Otherwise the kept text stands for it, until a look finds some.
		waits := !counts && complete > 0 && b.terms.isCappedGet() && b.chunks(last.Size) > 1
		if counts {
			owed += others
			afterwards = append(afterwards, func() { tab.remove(complete + others) })
		}
		if text == nil {
			continue
		}
		var kept documentHead
		readKept(b.out, name, func(head documentHead, _ io.Reader) { kept = head })
		counted := kept.Counted && kept.Download.Sum == last.Sum
		if counted && counts && b.terms.isCappedGet() { // the tab has those that a sync made
			owed += complete
			again += max(int(times)*b.chunks(last.Size)-complete, 0)
		} else if counted {
			again += int(times) * b.chunks(last.Size)
		} else if counts && (times > 0 || kept.Download.Sum == last.Sum) {
			owed += int(max(times, 1)) * b.chunks(last.Size)
			b.noteBytes(max(times, 1) * last.Size)
		}
		if head := (documentHead{d.Place(), last, counted || counts || waits}); !head.equal(kept) {
			afterwards = append(afterwards, func() { _ = writeKept(b.out, name, head, text()) }) // or else the next run pays again
		}
		if !counts && !waits {
			afterwards = append(afterwards, func() { tab.remove(complete) })
		}
	}
	if b.owed, b.again = b.owed+owed, b.again+again; counts {
		if account != b.account { // the pending reads are those of one account
			owed, again, b.account = b.owed, b.again, account
		}
		b.pending, b.listed = pendingOf(b.out).forData(account), listed
		if owed > 0 {
			_ = b.pending.charge(owed)
		}
		if again > 0 {
			_ = (&payment{sealReader: b.sealReader, part: documentPart, check: true}).charge(again)
		}
	}
	for _, step := range afterwards { // only now, so that a kill cannot leave a download that nothing has counted
		step()
	}
}

func (b *documentBill) noteBytes(bytes int64) {
	if m := b.terms.Meter; m != nil {
		m.Bytes.Add(bytes)
	}
}

func (h documentHead) equal(o documentHead) bool {
	return h.Place == o.Place && h.Counted == o.Counted && h.Download.Sum == o.Download.Sum && h.Download.Trust == o.Download.Trust && h.Download.Edition.Tag == o.Download.Edition.Tag &&
		h.Download.Tab == o.Download.Tab && h.Download.Edition.Proves == o.Download.Edition.Proves && h.Download.Edition.Written.Equal(o.Download.Edition.Written)
}
