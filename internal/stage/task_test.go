package stage

import (
	"bytes"
	"io"
	"runtime"
	"testing"
)

func TestAHostKeepsASentFileOutOfItsHeap(t *testing.T) {
	const size = 8 << 20
	sent := Task{Files: map[string]File{"checksums": {Data: bytes.Repeat([]byte{7}, size)}, "seal": {Data: []byte("small")}, "seed-file": {}}}
	orders, setups := append(sent.encode(), jsonLine(post{})...), make(chan setup, 1)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	readOrders(bytes.NewReader(orders), setups, nil)
	if runtime.ReadMemStats(&after); len(setups) == 0 || after.TotalAlloc-before.TotalAlloc > size {
		t.Fatalf("it took %d bytes, and has %d tasks", after.TotalAlloc-before.TotalAlloc, len(setups))
	}
	got := <-setups
	for round := range 2 {
		for flag, want := range sent.Files {
			file, err := got.task.Files[flag].Open()
			if err != nil {
				t.Fatal(err)
			}
			data, err := io.ReadAll(file)
			if file.Close(); err != nil || !bytes.Equal(data, want.Data) {
				t.Errorf("--%s has other bytes in round %d: %v", flag, round, err)
			}
		}
	}
}
