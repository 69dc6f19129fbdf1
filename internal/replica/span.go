package replica

import (
	"cmp"
	"fmt"
	"slices"

	"mete/internal/dataset"
	"mete/internal/facts"
	"mete/internal/job"
	"mete/internal/source"
)

// This file reads candidates, a span of pieces at a time. Each new root comes from the very bytes in memory that the facts were checked against.

// spanBytes is about how much of a file one worker takes at a time.
const spanBytes = 8 << 20

func (b *fileImport) spanPieces() int { return max(spanBytes/b.job.Layout.PieceSize(), 1) }

// A span is some pieces of a file, with what has been read for them.
type span struct {
	*fileImport
	first, end int
	// whole is all of the span in the first candidate that was read, which usually has most of the bytes. Each of the others
	// is read an extent at a time and not kept, so that memory does not grow with the number of versions.
	whole *view
}

// A view is some bytes of one candidate.
type view struct {
	of    *candidate
	from  int64
	data  []byte
	named map[hashed]bool
}

type hashed struct {
	off, len int64
	hasher   job.Hasher
	hash     dataset.Hash
}

func (b *fileImport) newSpan(first, end int) *span {
	return &span{fileImport: b, first: first, end: end}
}

// viewOf reads an extent of a candidate, and as much around it as the extent's facts name.
func (s *span) viewOf(c *candidate, e dataset.Extent) (*view, error) {
	if s.whole != nil && s.whole.of == c {
		return s.whole, nil
	}
	start, last := e.Offset, e
	if s.whole == nil {
		start, last = s.job.Layout.Extent(s.file, s.first).Offset, s.job.Layout.Extent(s.file, s.end-1)
	}
	from, to := start, last.Offset+int64(last.Size)
	a, z := s.around(from, to)
	for _, f := range s.facts[a:z] {
		if f.End() > start {
			from, to = min(from, f.Off), max(to, f.End())
		}
	}
	v := &view{c, from, make([]byte, to-from), map[hashed]bool{}}
	if _, err := c.ReadAt(v.data, from); err != nil {
		return nil, err
	}
	s.whole = cmp.Or(s.whole, v)
	return v, nil
}

// A chunk is the verdict on one billed chunk of an extent.
type chunk struct {
	facts.Verdict
	from, to int  // in its extent
	named    bool // facts name all its bytes
	rank     int  // of a guess: the higher, the newer the version that it comes from
	source   *candidate
	namedBy  []facts.Fact // those of its extent that name the source's bytes, as they were read
}

// namedIn returns the facts that overlap an extent, and that name a candidate's bytes. It also returns those bytes, unless there are no facts to read them for.
func (s *span) namedIn(c *candidate, e dataset.Extent) (named []facts.Fact, data []byte, err error) {
	var (
		unnamed []facts.Fact
		v       *view
	)
	first, end := s.around(e.Offset, e.Offset+int64(e.Size))
	for _, f := range s.facts[first:end] {
		if c.spoilt || f.End() <= e.Offset || f.End() > max(c.info.Size, 0) && c.loose == nil {
			continue
		}
		if v == nil {
			if v, err = s.viewOf(c, e); err != nil {
				return nil, nil, err
			}
		}
		key := hashed{f.Off, f.Len, f.Hasher, f.Hash}
		if _, tried := v.named[key]; !tried {
			v.named[key] = f.Names(v.data[f.Off-v.from:][:f.Len])
		}
		if data = v.data[e.Offset-v.from:][:e.Size]; v.named[key] {
			named = append(named, f)
		} else if f.Why.Final {
			unnamed = append(unnamed, f)
		}
	}
	return slices.DeleteFunc(named, func(f facts.Fact) bool { return s.known.judge.Overruled(s.file, f, unnamed) }), data, nil
}

// examine gives each chunk of an extent its verdict, by the bytes that one candidate has.
func (s *span) examine(c *candidate, e dataset.Extent) (chunks []chunk, data []byte, err error) {
	named, data, err := s.namedIn(c, e)
	cuts := []int64{e.Offset, e.Offset + int64(e.Size)}
	for _, f := range named {
		cuts = append(cuts, max(f.Off, cuts[0]), min(f.End(), cuts[1]))
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	parts := make([]chunk, len(cuts)-1)
	for n := range parts {
		covering := slices.DeleteFunc(slices.Clone(named), func(f facts.Fact) bool { return f.Off > cuts[n] || f.End() < cuts[n+1] })
		parts[n] = s.verdictOn(c, covering)
	}
	for at, n := 0, 0; at < e.Size; at = chunks[len(chunks)-1].to {
		for cuts[n+1] <= e.Offset+int64(at) {
			n++
		}
		next := parts[n]
		next.from, next.to, next.source, next.namedBy = at, s.job.Layout.BilledEnd(e, at), c, named
		for m := n + 1; cuts[m] < e.Offset+int64(next.to); m++ {
			next.Verdict, next.named = weaker(next.Verdict, parts[m].Verdict), next.named && parts[m].named
		}
		chunks = append(chunks, next)
	}
	return chunks, data, err
}

func (s *span) verdictOn(c *candidate, covering []facts.Fact) chunk {
	v := chunk{named: len(covering) > 0}
	for _, f := range covering {
		if !f.Why.Guessed {
			v.rank = max(v.rank, slices.Index(s.versions, f.File.Version))
		}
	}
	if c.summed != nil && v.named && s.sumSpeaksFor(c, covering) {
		covering = append(covering, *c.summed)
	}
	if v.Verdict = s.judge(covering, c.failed); c.wary && c.summed == nil && (v.Standing < facts.Settled || v.Guess) {
		v.Verdict = facts.Verdict{}
	}
	return v
}

// sumSpeaksFor reports whether a candidate's match counts for the bytes that some facts name. An earlier job's checksum may have come
// from a stale list. It shows that bytes are undamaged, but some fact must show that they are of the file's version.
func (b *fileImport) sumSpeaksFor(c *candidate, named []facts.Fact) bool {
	return c.summed.File.Checksum == b.is.Checksum || slices.ContainsFunc(named, func(f facts.Fact) bool { return b.known.judge.TiesToVersion(b.file, f) })
}

// evidence returns that of what the import itself has found.
func (b *fileImport) evidence(kind facts.Kind) *facts.Evidence {
	why := b.common
	why.Kind, why.Mirrored = kind, b.job.Mirrored && b.is.Checksum.Trusted() && why.Seal == 0
	return &why
}

// weaker returns the verdict on two runs of bytes together.
func weaker(a, b facts.Verdict) facts.Verdict {
	return facts.Verdict{Standing: min(a.Standing, b.Standing), Own: a.Own && b.Own, Confirmed: a.Confirmed && b.Confirmed, Summed: a.Summed && b.Summed,
		Doubted: a.Doubted || b.Doubted, Guess: a.Guess || b.Guess, ByHash: a.ByHash || b.ByHash, Exposed: a.Exposed || b.Exposed, Risky: a.Risky || b.Risky, Open: a.Open || b.Open,
		Sum: cmp.Or(a.Sum, b.Sum), Disputed: a.Disputed || b.Disputed, OtherHost: cmp.Or(a.OtherHost, b.OtherHost)}
}

// better reports whether a chunk is to be preferred to what a newer candidate has in its place.
func (c chunk) better(than chunk) bool {
	switch {
	case c.Standing != than.Standing:
		return c.Standing > than.Standing
	case c.Standing == facts.Missing:
		return c.Disputed || c.OtherHost != ""
	case c.Guess != than.Guess || c.Doubted != than.Doubted:
		return !c.Guess && (than.Guess || !c.Doubted)
	}
	return c.Guess && c.rank > than.rank
}

// An assembly is the best that all the candidates have of one extent.
type assembly struct {
	dataset.Extent
	data   []byte
	chunks []chunk
}

func (x assembly) weakest() facts.Verdict {
	if len(x.chunks) == 0 {
		return facts.Verdict{}
	}
	v := x.chunks[0].Verdict
	for _, c := range x.chunks[1:] {
		v = weaker(v, c.Verdict)
	}
	return v
}

// onlySettled returns the assembly with all its other chunks missing.
func (x assembly) onlySettled() assembly {
	x.chunks = slices.Clone(x.chunks)
	for n := range x.chunks {
		if x.chunks[n].Standing != facts.Settled {
			x.chunks[n].Verdict = facts.Verdict{}
		}
	}
	return x
}

// source returns the one candidate that has all the bytes, or nil.
func (x assembly) source() *candidate {
	if slices.ContainsFunc(x.chunks, func(c chunk) bool { return c.source != x.chunks[0].source }) {
		return nil
	}
	return x.chunks[0].source
}

func (b *fileImport) assemble(s *span, e dataset.Extent) (x assembly, err error) {
	x.Extent = e
	for _, c := range b.candidates {
		chunks, data, err := s.examine(c, e)
		if err != nil {
			return x, err
		} else if data == nil {
			continue
		} else if b.fitsTable(e, data) && (assembly{chunks: chunks}).weakest().Standing >= facts.Provisional {
			return assembly{e, data, chunks}, nil
		} else if x.chunks == nil {
			x.chunks, x.data = chunks, data
		}
		shared := true
		for n, next := range chunks {
			if next.better(x.chunks[n]) {
				if shared {
					x.data, shared = slices.Clone(x.data), false
				}
				x.chunks[n] = next
				copy(x.data[next.from:next.to], data[next.from:])
			}
		}
		if v := x.weakest(); b.policy.SealEntries == nil && !v.Doubted && !v.Guess && (v.Standing == facts.Settled || v.Standing == facts.Provisional && len(b.job.SealPages) > 0) {
			break
		}
	}
	return x, nil
}

// fitsTable reports whether the job has its seal's table already, and that lists these bytes for an extent.
func (b *fileImport) fitsTable(e dataset.Extent, data []byte) bool {
	if b.policy.SealEntries == nil {
		return false
	}
	piece := b.first + int(e.Offset/int64(b.job.Layout.PieceSize()))
	return b.job.SealedRoots(piece, b.policy.SealEntries)[nthExtent(b.job.Layout, b.file, piece)] == b.job.ExtentRoot(e, data)
}

// refusal stops a job that would have to choose between taking what may be wrong, and buying again what may be sound. Only the operator can tell.
func (b *fileImport) refusal(x assembly) error {
	for _, c := range x.chunks {
		if c.Disputed {
			return fmt.Errorf("%s has failed a hash that this run lacks, so either that was wrong, or what was saved before it is damaged. "+
				"Give the right hash, or if you are sure that it was wrong, add --hash-was-wrong; nothing saved is lost", cmp.Or(b.is.Name, "the file"))
		} else if c.OtherHost == "" {
			continue
		}
		evidence := "its time and size say"
		if !source.VersionIsMtime(*b.is) {
			evidence = "an ETag that is no hash says"
		}
		return fmt.Errorf("%s was read from %s, and only %s that %s has the same file; "+
			"give --canonical with the data's usual path if that is a mirror, or with a new name if it is not", b.is.Object, c.OtherHost, evidence, b.policy.Host)
	}
	return nil
}
