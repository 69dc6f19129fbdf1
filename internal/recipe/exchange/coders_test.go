package exchange

import (
	"runtime"
	"testing"
	"weak"
)

func TestACoderThatIsNotInUseIsFreed(t *testing.T) {
	t.Parallel()
	encoders := newCoders[encoder](1)
	e := encoders.take()
	used := weak.Make(e)
	encoders.giveBack(e)
	for range 3 { // a sync.Pool keeps what it has through one collection
		runtime.GC()
	}
	if used.Value() != nil {
		t.Error("it is still in memory")
	}
	encoders.giveBack(encoders.take())
}
