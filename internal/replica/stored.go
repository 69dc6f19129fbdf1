package replica

import (
	"context"
	"iter"
	"slices"
	"sync"

	"mete/internal/dataset"
	"mete/internal/digest"
	"mete/internal/disk"
)

// This file reads a copy's files from the disk itself, and holds them to their roots, on all cores.

const (
	storedSpanBytes = 1 << 20  // read in one call, unless a piece is more
	storedRoom      = 32 << 20 // for all spans at once, unless two are more
)

// A storedReader may be used for many files at once. They share its buffers.
type storedReader struct {
	*Replica
	span    int // pieces
	digests bool
	buffers chan []byte // each is nil until it is first needed
}

// A storedExtent is one extent of a file, as the disk itself has it.
type storedExtent struct {
	dataset.Extent
	data  []byte
	right bool        // it has its root
	part  digest.Part // if it is right, and the reader makes digests
	err   error       // why it could not be read
}

func (r *Replica) newStoredReader(digests bool) *storedReader {
	size := r.Job.Layout.PieceSize()
	s := &storedReader{Replica: r, span: max(storedSpanBytes/size, 1), digests: digests}
	s.buffers = make(chan []byte, max(storedRoom/(s.span*size), 2))
	for range cap(s.buffers) {
		s.buffers <- nil
	}
	return s
}

// takeBuffer waits for a buffer that can hold any span of a file.
func (s *storedReader) takeBuffer(file int) []byte {
	size := int(min(s.Job.Files.Size(file), int64(s.span*s.Job.Layout.PieceSize())))
	buf := <-s.buffers
	if len(buf) < size+2*disk.Block {
		buf = disk.StoredBuffer(size)
	}
	return buf
}

// extents yields those of a file in order, while later ones are read and hashed. Their data is valid only for that turn.
func (s *storedReader) extents(ctx context.Context, file int) iter.Seq[storedExtent] {
	return func(yield func(storedExtent) bool) {
		wanted := true
		deliver := func(extents []storedExtent, buf []byte) {
			for _, e := range extents {
				wanted = wanted && yield(e)
			}
			s.buffers <- buf
		}
		first, end := s.Job.Layout.FilePieces(file)
		if end-first <= s.span {
			buf := s.takeBuffer(file)
			deliver(s.readSpan(file, first, end, buf), buf)
			return
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		for span := range s.readAhead(ctx, file) {
			if deliver(<-span.read, span.buf); !wanted {
				stop()
			}
		}
	}
}

type pendingSpan struct {
	buf  []byte
	read chan []storedExtent
}

// readAhead starts on each span of a file as soon as it has a buffer. The caller must receive them all.
func (s *storedReader) readAhead(ctx context.Context, file int) <-chan pendingSpan {
	spans := make(chan pendingSpan, cap(s.buffers))
	go func() {
		defer close(spans)
		for next, end := s.Job.Layout.FilePieces(file); next < end && ctx.Err() == nil; next += s.span {
			first, span := next, pendingSpan{s.takeBuffer(file), make(chan []storedExtent, 1)}
			go func() { span.read <- s.readSpan(file, first, min(first+s.span, end), span.buf) }()
			spans <- span
		}
	}()
	return spans
}

// readSpan reads a file's extents in some pieces with one call, or if that fails, each by itself.
func (s *storedReader) readSpan(file, first, end int, buf []byte) []storedExtent {
	if first == end {
		return nil
	}
	layout, path := s.Job.Layout, s.path(file)
	start, last := layout.Extent(file, first).Offset, layout.Extent(file, end-1)
	all, failure := disk.ReadStored(disk.OS, path, start, int(last.Offset-start)+last.Size, buf)
	extents := make([]storedExtent, end-first)
	for n := range extents {
		e := &extents[n]
		if e.Extent = layout.Extent(file, first+n); failure == nil {
			e.data = all[e.Offset-start:][:e.Size]
		} else if e.data, e.err = disk.ReadStored(disk.OS, path, e.Offset, e.Size, disk.StoredBuffer(e.Size)); e.err != nil {
			continue
		}
		s.judge(first+n, e)
	}
	return extents
}

// judge hashes an extent that has been read.
func (s *storedReader) judge(piece int, e *storedExtent) {
	var root dataset.Hash
	root, e.part = s.Job.HashExtent(e.Extent, e.data)
	if e.right = root == s.rootOf(e.File, piece); e.right && s.digests && e.part == nil {
		e.part = digest.PartOf(s.Job.Files.Size(e.File), e.Offset, e.data)
	}
}

// eachInPack calls visit with each file of a pack and its one extent. It reads them together where it can.
func (s *storedReader) eachInPack(ctx context.Context, piece int, visit func(file int, extents iter.Seq[storedExtent])) {
	extents := slices.Collect(s.Job.Layout.Extents(piece))
	reads := make([]disk.BatchRead, len(extents))
	if size := s.Job.Layout.Piece(piece).Size; s.Job.Files.Len() >= disk.BatchFrom && size <= storedSpanBytes {
		buf := packBuffers.Get().(*[storedSpanBytes]byte)
		defer packBuffers.Put(buf)
		for n, e := range extents {
			reads[n] = disk.BatchRead{Name: s.path(e.File), Into: e.Of(buf[:])}
		}
		disk.ReadBatch(disk.OS, reads)
	}
	for n, e := range extents {
		if !reads[n].Done {
			visit(e.File, s.extents(ctx, e.File))
			continue
		}
		read := storedExtent{Extent: e, data: reads[n].Into}
		s.judge(piece, &read)
		visit(e.File, slices.Values([]storedExtent{read}))
	}
}

var packBuffers = sync.Pool{New: func() any { return new([storedSpanBytes]byte) }}

// matches reports whether the disk itself has the bytes on record for a file, and no others.
func (s *storedReader) matches(ctx context.Context, file int) bool {
	info, err := disk.OS.Stat(s.path(file))
	if err != nil || info.Type != 0 || info.Size != s.Job.Files.Size(file) || ctx.Err() != nil {
		return false
	}
	for e := range s.extents(ctx, file) {
		if !e.right {
			return false
		}
	}
	return ctx.Err() == nil
}
