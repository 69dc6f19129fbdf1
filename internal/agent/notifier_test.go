package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mete/internal/mesh"
	"mete/internal/nudge"
)

func TestNewsAlsoGoesToTheNodesThatWereMetInTheLastJob(t *testing.T) {
	host, err := mesh.NewHost(mesh.Network{Transport: mesh.Offline{}})
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	met := map[string]mesh.Meeting{"join:7946": {At: time.Now()}}
	for n := range 50 {
		met[fmt.Sprintf("n%d:7946", n)] = mesh.Meeting{At: time.Now().Add(-24 * time.Hour)}
	}
	host.Recall(met)
	told := newNotifier(host).someFollowers(nudge.Fanout)
	if slices.Sort(told); len(slices.Compact(told)) != nudge.Fanout || !slices.Contains(told, "join:7946") {
		t.Errorf("the news goes to %v", told)
	}
}
