package folder

import (
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestAServerOutlastsTheTickOfAFilesLastWriteOnce(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		for ahead, want := range map[time.Duration]time.Duration{
			-time.Hour: 0, -time.Second: time.Second, 0: coarseTick, time.Hour: coarseTick, -time.Millisecond: fineTick - time.Millisecond,
		} {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			r, began := new(Root), time.Now()
			for range 2 {
				if r.Outlast(&File{changed: began.Add(ahead)}); time.Since(began) != want {
					t.Errorf("a change %v from now took %v to outlast, not %v", ahead, time.Since(began), want)
				}
			}
		}
	})
}
