package turns

import (
	"fmt"
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/knownbug"
)

// A sync needs about 10 MiB for 12,000 files, however small they are. So thirty such syncs must not all be under way at once.
func TestDatasetsOfManySmallFilesTakeTurns(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const datasets, files, fileBytes = 30, 12_000, 10
		var q Queue
		var places []*Place
		for n := range datasets {
			places = append(places, q.Add(fmt.Sprint(n), 0))
		}
		for _, p := range places {
			p.Look()()
			p.Wait(files * fileBytes)
		}
		time.Sleep(stall / 2)
		broken := fmt.Errorf("all %d have begun", datasets)
		for _, p := range places {
			if p.Waits() {
				broken = nil
			}
			p.Hurry()
		}
		time.Sleep(2 * checkEvery)
		knownbug.Expect(t, "thirty-datasets-pass-memory", broken)
	})
}
