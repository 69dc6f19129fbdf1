package replica

import (
	"fmt"
	"path/filepath"
	"testing"

	"mete/internal/depot"
	"mete/internal/job"
)

// moverFrom saves a copy from one host, and returns a function that imports it into a job on another.
func moverFrom(t *testing.T, etag func(size int64) string) (move func(mirror bool) error) {
	j := newJob(t, func(s *job.Spec) {
		for n, f := range s.Files.All() {
			s.Files.Slice()[n].Version = etag(f.Size)
		}
	})
	shelved := saveUnder(t, j, depot.Policy{Host: "a"}, j.Layout.Pieces(), true)

	out := filepath.Join(t.TempDir(), "out")
	return func(mirror bool) error {
		_, err := takeUp(t.Context(), out, j, depot.Policy{Host: "b", Mirror: mirror}, []*Replica{open(t, shelved)})
		return err
	}
}

func TestAnotherHostsCopyIsNoObstacleOnceItIsNotNeeded(t *testing.T) {
	t.Parallel()
	move := moverFrom(t, func(size int64) string { return fmt.Sprintf(`"1-%x"`, size) })
	if move(false) == nil {
		t.Error("another host's files were taken by their times and sizes")
	}
	check(t, move(true))
	check(t, move(false))
}

func TestOnlyAnETagThatLooksLikeAHashCountsOnAnotherHost(t *testing.T) {
	t.Parallel()
	for etag, counts := range map[string]bool{
		`"v1"`: false, `"release-2027.01.08"`: false, `"20270108153000"`: false, `"00000000000000000000000000000001"`: false,
		`"9e107d9d372bb6826bd81d3542a419d6-12"`: true, `"3f2504e0-4f89-41d3-9a0c-0305e82c3301"`: true, `"2jmj7l5rSw0yVb/vlWAYkK/YBwk"`: true,
	} {
		if err := moverFrom(t, func(int64) string { return etag })(false); (err == nil) != counts {
			t.Errorf("moving under the ETag %s gave: %v", etag, err)
		}
	}
}
