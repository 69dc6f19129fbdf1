package vault

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
)

// A Bill is the meter's reading, in chunks.
type Bill struct {
	Chunks  int64                 `json:"chunks"`
	Readers map[string]ReaderBill `json:"readers"`
}

// A ReaderBill is one reader's part of a Bill.
type ReaderBill struct {
	Chunks int64            `json:"chunks"`
	Files  map[string]int64 `json:"files"`
}

// An account counts what one reader has read of one file.
type account struct {
	Chunks int64  `json:"chunks"`
	Reader string `json:"reader"`
	File   string `json:"file"`
	offset int64  // of its line in the meter's file
}

// A meter's file has a line of JSON for each account. A line starts with its
// count at a fixed width, which is overwritten in place before the chunks go
// out. Lines are aligned so that no count straddles a page, where a kill could
// tear the write. The file is synced only on close: it survives a kill, but
// not a power cut.
const (
	countFormat = `{"chunks":%20d`
	lineAlign   = 32
)

type meter struct {
	mu       sync.Mutex
	accounts []*account
	index    map[[2]string]*account
	file     *os.File // nil if the meter is only in memory
	end      int64
}

func openMeter(path string) (*meter, error) {
	m := &meter{index: map[[2]string]*account{}}
	if path == "" {
		return m, nil
	}
	var err error
	if m.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644); err != nil {
		return nil, err
	}
	if syscall.Flock(int(m.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		err = errors.New("another vault is using it; give each its own")
	} else if err = m.load(m.file); err == nil {
		err = m.file.Truncate(m.end)
	}
	if err != nil {
		m.file.Close()
		return nil, fmt.Errorf("meter %s: %w", path, err)
	}
	return m, nil
}

// ReadBill reads a meter's file, whether or not its vault is running.
func ReadBill(path string) (Bill, error) {
	file, err := os.Open(path)
	if err != nil {
		return Bill{}, err
	}
	defer file.Close()
	m := &meter{index: map[[2]string]*account{}}
	if err := m.load(file); err != nil {
		return Bill{}, fmt.Errorf("meter %s: %w", path, err)
	}
	return m.bill(), nil
}

func (m *meter) load(r io.Reader) error {
	text, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	for line := range bytes.Lines(text) {
		opening := []byte(`{"chunks": `)
		ours := bytes.HasPrefix(line, opening) || bytes.HasPrefix(opening, line)
		if ours && line[len(line)-1] != '\n' {
			break // torn by a kill, before its chunks were sent
		}
		a := &account{offset: m.end}
		if json.Unmarshal(line, a) != nil || !bytes.HasPrefix(line, fmt.Appendf(nil, countFormat, a.Chunks)) {
			return fmt.Errorf("line %d is not a meter's; name another file", len(m.accounts)+1)
		}
		m.add(a, len(line))
	}
	return nil
}

func (m *meter) add(a *account, lineSize int) {
	m.accounts = append(m.accounts, a)
	m.index[[2]string{a.Reader, a.File}] = a
	m.end += int64(lineSize)
}

// charge bills chunks that are about to be sent. If it fails they must not be.
func (m *meter) charge(reader, file string, chunks int64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	a := m.index[[2]string{reader, file}]
	if a == nil {
		a = &account{Reader: reader, File: file, offset: m.end}
		line := a.line()
		if err := m.write(line, a.offset); err != nil {
			return err
		}
		m.add(a, len(line))
	}
	if err := m.write(fmt.Appendf(nil, countFormat, a.Chunks+chunks), a.offset); err != nil {
		return err
	}
	a.Chunks += chunks
	return nil
}

func (a *account) line() []byte {
	reader, _ := json.Marshal(a.Reader)
	file, _ := json.Marshal(a.File)
	line := fmt.Appendf(nil, countFormat+`,"reader":%s,"file":%s}`, a.Chunks, reader, file)
	for len(line)%lineAlign != lineAlign-1 {
		line = append(line, ' ')
	}
	return append(line, '\n')
}

func (m *meter) write(b []byte, off int64) error {
	if m.file == nil {
		return nil
	}
	_, err := m.file.WriteAt(b, off)
	return err
}

func (m *meter) bill() Bill {
	m.mu.Lock()
	defer m.mu.Unlock()
	bill := Bill{Readers: map[string]ReaderBill{}}
	for _, a := range m.accounts {
		r := bill.Readers[a.Reader]
		if r.Files == nil {
			r.Files = map[string]int64{}
		}
		r.Chunks += a.Chunks
		r.Files[a.File] += a.Chunks
		bill.Readers[a.Reader] = r
		bill.Chunks += a.Chunks
	}
	return bill
}

func (m *meter) close() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(m.file.Sync(), m.file.Close())
}
