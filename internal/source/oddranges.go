package source

import (
	"context"
	"sync"
	"time"

	"mete/internal/source/backend"
)

// This file is about answers that have less or more than their range. See journal/real-clouds.md.

// capLife is how long requests keep to a server's cap, before one tries whether that still holds.
const capLife = time.Minute

// An answerCap is the most that a server is thought to send in one answer. Requests keep within it, since the vault
// bills a chunk twice if an answer ends in its middle. The zero value is no cap.
type answerCap struct {
	mu      sync.Mutex
	bytes   int
	expires time.Time
}

// note takes the length of a short answer. The longest counts, as some servers end their answers at fixed places in a file.
func (c *answerCap) note(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.After(c.expires) {
		c.bytes, c.expires = 0, now.Add(capLife)
	}
	c.bytes = max(c.bytes, bytes)
}

func (c *answerCap) limit(bytes int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().After(c.expires) {
		return bytes
	}
	return min(bytes, c.bytes)
}

// requestSize returns how many of the bytes that are left from off to ask for. It keeps to most and to the server's cap
// as far as whole chunks allow.
func (r *Reader) requestSize(off int64, left, most int) int {
	if most = r.cap.limit(most); most >= left {
		return left
	}
	into := int(off % int64(r.ChunkSize))
	return min(max((into+most)/r.ChunkSize, 1)*r.ChunkSize-into, left)
}

// takeShort follows an answer that has only the first sent of the n bytes that were charged.
func (r *Reader) takeShort(off int64, n, sent int) {
	r.cap.note(sent)
	r.heldBack.Store(true)
	if r.count(sent - n); r.Refund != nil {
		r.Refund(r.chunksIn(off, n) - r.chunksIn(off, sent))
	}
}

// ignoredRangesBorne is how often in one job a range may be answered with its whole file, as some caches do on a miss.
// The vault may bill the file each time, so a server that makes a habit of it is refused.
const ignoredRangesBorne = 3

func (r *Reader) bearsIgnoredRange() bool { return r.ignored.Add(1) <= ignoredRangesBorne }

// A debt is what the vault may have billed for answers that ignored their ranges, beyond what was charged for them.
type debt struct {
	mu            sync.Mutex
	chunks, bytes int
}

func (d *debt) add(chunks, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.chunks, d.bytes = d.chunks+chunks, d.bytes+bytes
}

func (d *debt) take() (chunks, bytes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	chunks, bytes, d.chunks, d.bytes = d.chunks, d.bytes, 0, 0
	return chunks, bytes
}

// payOwed charges the debt, once an answer has shown that the vault does serve ranges. Charge may wait at the peer's ceiling,
// and so must not come sooner, or a server with no ranges at all would never be refused.
func (r *Reader) payOwed(ctx context.Context, dog *backend.Watchdog) (err error) {
	chunks, bytes := r.owed.take()
	if chunks > 0 && r.Charge != nil {
		dog.OffDuty(func() { err = r.Charge(ctx, chunks) })
	}
	if err != nil {
		r.owed.add(chunks, bytes)
		return err
	}
	r.count(bytes)
	return nil
}
