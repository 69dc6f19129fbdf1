package pipeline

import (
	"slices"
	"testing"

	"mete/internal/job"
)

func TestTheQueueKeepsNoReadThatHasLeftIt(t *testing.T) {
	t.Parallel()
	s := newScriptedVault(t, job.Spec{PieceChunks: 2}, Config{}, map[string]string{"a": "000011112222"})
	s.vault.dispatching = true
	for piece := range 3 {
		s.vault.StartPiece(piece)
	}
	queue := s.vault.queue
	s.workers.Go(s.vault.dispatch)
	if s.workers.Wait(); len(s.read) != 3 || slices.ContainsFunc(queue, func(r *pieceRead) bool { return r != nil }) {
		t.Errorf("after %d reads the queue's array has %v", len(s.read), queue)
	}
}
