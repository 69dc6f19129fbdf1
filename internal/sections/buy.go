package sections

import (
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"mete/internal/backoff"
)

// What has been bought of a section lies in a file of its own. A mark, just past the section's end, says how much of that is durable.

const (
	boughtSuffix = "-bought"
	// saveEvery is how often the bytes are made durable.
	saveEvery = 500 * time.Millisecond

	// A request is counted before it is made, and a vault may bill all of it. So each is sized to take about requestTime, which bounds what a stop can waste.
	requestTime        = time.Second
	firstRequestChunks = 32
	mostRequestBytes   = 4 << 20
)

// A Read fills buf from the vault's seal. It tells progress how much of buf has come.
type Read func(ctx context.Context, off int64, buf []byte, progress func(n int)) error

// Buy reads what earlier calls have not read of a section. If the result is not sound it reads all once more, in case a bit flipped on the way.
func (s Shelf) Buy(ctx context.Context, section Section, read Read) (*Body, error) {
	for range 2 {
		b := s.create(Name(section.ID)+boughtSuffix, 0)
		b.size = section.Size
		if err := s.fill(ctx, b, section, read); err != nil {
			b.Close()
			return nil, err
		} else if section.Sound == nil {
			return b, nil
		} else if section.Sound(b) {
			if s.keep(section.ID, b); !b.onDisk() {
				b.discard = nil // the part that the disk has taken need not be bought again
			}
			return b, nil
		}
		b.Close()
	}
	return nil, ErrDamaged
}

// fill completes a body. If it fails, what has come outlasts that.
func (s Shelf) fill(ctx context.Context, b *Body, section Section, read Read) (err error) {
	have := b.marked()
	if have == 0 && b.file != nil {
		_, _ = b.file.WriteAt(make([]byte, 8), b.size) // takes the mark's block while the disk has room
	}
	var written atomic.Int64 // to the file
	written.Store(have)
	saved := have
	save := func() {
		if now := written.Load(); now > saved && b.file.Sync() == nil && (saved > 0 || s.folder.FS.SyncDir(s.folder.Dir) == nil) {
			if _, err := b.file.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(now)), b.size); err == nil && b.file.Sync() == nil {
				saved = now
			}
		}
	}
	saving, stop := context.WithCancel(ctx)
	var saver sync.WaitGroup
	saver.Go(func() {
		for backoff.Sleep(saving, saveEvery) == nil {
			save()
		}
	})
	defer func() {
		stop()
		if saver.Wait(); err != nil || !b.onDisk() {
			if save(); err != nil && saved > 0 {
				b.discard = nil
			}
		}
	}()

	chunk := int64(section.ChunkSize)
	most := max(mostRequestBytes/chunk, 1)
	for chunks := min(firstRequestChunks, most); have < b.size; {
		from := (section.Offset + have) / chunk * chunk
		buf, began := make([]byte, min(chunks*chunk, section.Offset+b.size-from)), time.Now()
		take := func(n int) {
			if done := int(section.Offset + have - from); n > done {
				b.write(buf[done:n], have)
				if have += int64(n - done); b.onDisk() {
					written.Store(have)
				}
			}
		}
		if err := read(ctx, from, buf, take); err != nil {
			return err
		}
		take(len(buf))
		chunks = min(max(chunks*int64(requestTime)/int64(max(time.Since(began), requestTime/4)), 1), most)
	}
	return nil
}

// marked returns how much of a body an earlier run has saved.
func (b *Body) marked() int64 {
	var mark [8]byte
	if b.file == nil {
		return 0
	} else if n, _ := b.file.ReadAt(mark[:], b.size); n < len(mark) || binary.BigEndian.Uint64(mark[:]) > uint64(b.size) {
		return 0
	}
	return int64(binary.BigEndian.Uint64(mark[:]))
}
