package store

import (
	"bytes"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
)

func TestAskingForHugePagesChangesNoByte(t *testing.T) {
	f, err := os.CreateTemp("/dev/shm", "mete-test-*")
	if err != nil {
		t.Skip("there is no tmpfs here")
	}
	defer f.Close()
	os.Remove(f.Name())
	const size, piece = stretch + 12_345, 300_000
	file := osFile{f, new(hugePages)}
	if err := file.Reserve(size); err != nil {
		t.Skip("tmpfs has no room:", err)
	}
	want := make([]byte, size)
	var writers sync.WaitGroup
	for at := 0; at < size; at += 10 * piece { // before, during and after, with holes between
		data := want[at:min(at+piece, size)]
		rand.NewChaCha8([32]byte{byte(at / piece)}).Read(data)
		writers.Go(func() {
			if at > size/2 {
				file.Advise(WillWrite, int64(at), piece)
			}
			if _, err := file.WriteAt(data, int64(at)); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	got := make([]byte, size+1)
	if n, _ := file.ReadAt(got, 0); !bytes.Equal(got[:n], want) || !file.huge.asked[0].Load() {
		t.Errorf("read %d bytes of %d, or wrong ones, or never asked", n, size)
	}
}
