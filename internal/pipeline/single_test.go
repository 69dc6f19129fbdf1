package pipeline

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/source"
)

// flipsOnce damages the first answer that it passes on.
type flipsOnce struct {
	source.Source
	flipped bool
}

func (s *flipsOnce) Open(ctx context.Context, f dataset.File, off, n int64) (*source.Answer, error) {
	body, err := s.Source.Open(ctx, f, off, n)
	if err != nil || s.flipped {
		return body, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	data[0], s.flipped = data[0]^1, true
	return source.Local(io.NopCloser(bytes.NewReader(data))), err
}

// A spot check that was damaged would have this peer convict a sound one, and be convicted for that in turn.
func TestASingleChunkIsReadTwiceWhereReadsMayBeDamaged(t *testing.T) {
	j := twoPieces(t)
	j.Files.Slice()[0].Checksum = dataset.NewChecksum(dataset.SHA256, "")
	v := newRig(t, j, Config{ReadTwice: true, Source: &flipsOnce{Source: new(memorySource)}}, nil).vault
	r := newRequest(t.Context(), 0)
	defer r.end()
	if data, err := v.readSingly(r, j.Layout.Chunk(1)); err != nil || string(data) != "tail" {
		t.Errorf("the damaged read was believed (%v)", err)
	}
}

// What a kill left of a piece has been read only once.
func TestASpotCheckDoesNotRestOnAPartThatWasReadOnce(t *testing.T) {
	j, src := twoPieces(t), new(memorySource)
	v := newRig(t, j, Config{ReadTwice: true, Source: src}, map[int][]byte{0: []byte("iead")}).vault
	r := newRequest(t.Context(), 0)
	defer r.end()
	for range 2 {
		if data, err := v.chunk(r, 0); err != nil || string(data) != "head" {
			t.Errorf("the damaged part was believed (%v)", err)
		}
	}
	if src.served > 2*int64(j.ChunkSize) {
		t.Errorf("%d bytes were read", src.served)
	}
}

// memorySource serves the file of twoPieces.
type memorySource struct {
	source.Source
	served int64
}

func (memorySource) Traits() source.Traits { return source.Traits{} }

func (s *memorySource) Open(_ context.Context, _ dataset.File, off, n int64) (*source.Answer, error) {
	s.served += n
	return source.Local(io.NopCloser(strings.NewReader("headtail"[off : off+n]))), nil
}
