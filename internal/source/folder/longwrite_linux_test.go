package folder

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func TestAFileIsNotReadInTheMiddleOfOneLongWrite(t *testing.T) {
	const size = 64 << 20
	dir := t.TempDir()
	writer, err := os.Create(dir + "/a")
	if err = errors.Join(err, writer.Truncate(size)); err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	written := make(chan error, 1)
	go func() {
		_, err := writer.WriteAt(bytes.Repeat([]byte{1}, size), 0)
		written <- err
	}()
	b := []byte{0}
	for b[0] == 0 && err == nil && len(written) == 0 {
		_, err = writer.ReadAt(b, 0)
	}
	file, err := (&Root{askDisk: timekeepingAt, folder: dir}).Open("a")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, err = file.ReadAt(b, size-1)
	if err = errors.Join(err, <-written); err != nil || b[0] != 1 {
		t.Errorf("under the version that the write gave it, the file ends in %d (%v)", b[0], err)
	}
}
