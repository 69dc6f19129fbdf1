package pipeline

import (
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/job"
	"mete/internal/protocol/step"
	"mete/internal/state"
)

func TestAWholePieceIsLoggedOnlyIfItsWriteIsSlow(t *testing.T) {
	t.Parallel()
	for write, want := range map[time.Duration]bool{400 * time.Millisecond: false, 800 * time.Millisecond: true} {
		faketime.Test(t, func(t *testing.T) {
			s := newScriptedVault(t, job.Spec{PieceChunks: 2}, Config{}, map[string]string{"a": "00001111"})
			s.vault.pacer.rate = 1000
			s.onStep = func(step.Event) {
				time.Sleep(write)
				if err := s.disk.Sync(); err != nil {
					t.Error(err)
				}
			}
			s.vault.StartPiece(0)
			s.workers.Wait()
			log, err := s.fs.Stat(state.Dir("/out") + "/" + string(state.Parts))
			if must(t, err); log.Size > 0 != want {
				t.Errorf("after a write of %v, the parts log has %d bytes", write, log.Size)
			}
		})
	}
}
