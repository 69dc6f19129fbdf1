package mesh

import (
	"testing"
	"time"

	"mete/internal/bitset"
	"mete/internal/dataset"
	"mete/internal/wire"
)

func TestAPollAboutTheLargestJobIsDelivered(t *testing.T) {
	ends := newEndsWith(t, 2, func(_ *end, cfg *Config) { cfg.MaxPoll = wire.MaxPoll(dataset.MaxPieces) })
	ends[0].Visit(1, time.Hour)
	out, all := next(t, ends[0].up), bitset.New(dataset.MaxPieces)
	out.Send(&wire.Poll{Missing: all, Unsure: all})
	out.Flush()
	select {
	case <-ends[1].messages:
	case <-ends[0].down:
		t.Error("the visitor cut its own link off")
	}
}
