package node

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/protocol"
	"mete/internal/source"
	"mete/internal/store"
)

// flipsOnce damages the first answer that it passes on.
type flipsOnce struct {
	source.Source
	flipped bool
}

func (s *flipsOnce) Open(ctx context.Context, f dataset.File, off, n int64) (io.ReadCloser, error) {
	body, err := s.Source.Open(ctx, f, off, n)
	if err != nil || s.flipped {
		return body, err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	data[0], s.flipped = data[0]^1, true
	return io.NopCloser(bytes.NewReader(data)), err
}

// A spot check that was damaged would have this peer convict a sound one, and be convicted for that in turn.
func TestASingleChunkIsReadTwiceWhereReadsMayBeDamaged(t *testing.T) {
	l := newLoner(t)
	l.cfg.ReadTwice = true
	j := l.cfg.Job
	j.Files[0].Checksum = dataset.Checksum{Algorithm: dataset.SHA256}
	v := &vault{node: &Node{cfg: l.cfg, job: j}, reader: source.Reader{Source: &flipsOnce{Source: l.cfg.Source}, ChunkSize: j.ChunkSize}}
	r, at := newRequest(t.Context(), 0), j.Layout.Chunk(1)
	defer r.end()
	if data, err := v.readSingly(r, at); err != nil || !bytes.Equal(data, l.data[at.Offset:][:at.Size]) {
		t.Errorf("the damaged read was believed (%v)", err)
	}
}

// What a kill left of a piece has been read only once.
func TestASpotCheckDoesNotRestOnAPartThatWasReadOnce(t *testing.T) {
	l := newLoner(t)
	l.cfg.ReadTwice = true
	j := l.cfg.Job
	s, recovered, err := depot.OpenStore(l.cfg.Out, j, store.Policy{})
	l.must(err)
	defer s.Close()
	sound := l.data[:j.ChunkSize]
	recovered.Parts = map[int][]byte{0: slices.Concat([]byte{sound[0] ^ 1}, sound[1:])}
	v := &vault{node: &Node{cfg: l.cfg, job: j}, depot: depot.New(s, recovered, &protocol.Config{Job: j}), reader: source.Reader{Source: l.cfg.Source, ChunkSize: j.ChunkSize}}
	r := newRequest(t.Context(), 0)
	defer r.end()
	for range 2 {
		if data, err := v.chunk(r, 0); err != nil || !bytes.Equal(data, sound) {
			t.Errorf("the damaged part was believed (%v)", err)
		}
	}
	if served := l.served.Load(); served > 2*int64(j.ChunkSize) {
		t.Errorf("%d bytes were read", served)
	}
}
