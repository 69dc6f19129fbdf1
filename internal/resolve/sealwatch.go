package resolve

import (
	"context"
	"crypto/sha256"
	"time"

	"mete/internal/dataset"
	"mete/internal/seal"
)

// A SealWatch finds out whether a listing would now be made with another seal. A HEAD shows that,
// unless the seal could not be read, or its ETag may outlast its bytes. It is for one goroutine.
type SealWatch struct {
	reader  sealReader
	file    dataset.File
	trailer dataset.Hash // zero unless a sound one was read

	// A peer's word may prompt a read only from due on. The gap doubles, as that peer may lie.
	due time.Time
	gap time.Duration

	unused     bool // the checksums name the release, so no seal matters
	unanswered bool
}

// Unanswered reports whether the vault failed the last question.
func (w *SealWatch) Unanswered() bool { return w.unanswered }

// InDoubt reports whether the seal can change with no sign of it in its ETag.
func (w *SealWatch) InDoubt() bool {
	return w.file.Seal && (w.trailer == dataset.Hash{} || mayHideChange(w.file))
}

// Changed asks the vault. It pays for a trailer if the seal is InDoubt.
func (w *SealWatch) Changed(ctx context.Context) bool { return w.changed(ctx, w.InDoubt()) }

// Prompted is Changed for when another peer's job suggests it. It pays less and less often.
func (w *SealWatch) Prompted(ctx context.Context) bool {
	pay := w.InDoubt() && !time.Now().Before(w.due)
	if pay {
		w.gap = min(max(2*w.gap, time.Second), time.Hour)
		w.due = time.Now().Add(w.gap)
	}
	return w.changed(ctx, pay)
}

func (w *SealWatch) changed(ctx context.Context, pay bool) bool {
	if w.unused {
		return false
	}
	now, _, err := w.reader.source.Seal(ctx)
	if w.unanswered = err != nil; err != nil || now != w.file || !pay {
		return err == nil && now != w.file
	}
	b, err := w.reader.trailer(ctx, now)
	if err == nil {
		_, err = seal.Parse(b)
	}
	return err == nil && sha256.Sum256(b) != w.trailer
}
