package replica

import (
	"errors"
	"testing"
	"time"

	"mete/internal/dataset"
	"mete/internal/depot"
	"mete/internal/knownbug"
)

func TestAChangeTimeProvesAFileOnlyWithinOneMount(t *testing.T) {
	t.Parallel()
	earlier, later := time.Now().Unix()-3600, time.Now().Unix()+3600
	for name, c := range map[string]struct {
		was, is dataset.Mount
		keeps   bool
	}{
		"the same mount":                     {dataset.Mount{ID: 1}, dataset.Mount{ID: 1}, true},
		"another mount":                      {dataset.Mount{ID: 1}, dataset.Mount{ID: 2}, false},
		"an earlier release, in this boot":   {dataset.Mount{}, dataset.Mount{ID: 2, Booted: earlier}, true},
		"an earlier release, in a past boot": {dataset.Mount{}, dataset.Mount{ID: 2, Booted: later}, false},
	} {
		for _, pieces := range []int{4, 10} {
			j := newJob(t, oneFile)
			out := saveUnder(t, j, depot.Policy{Mount: c.was}, pieces, true)
			_, err := takeUp(t.Context(), out, j, depot.Policy{Mount: c.is}, nil)
			if check(t, err); open(t, out).hasSettled(0) != c.keeps {
				t.Errorf("after %s, a job with %d pieces keeps them: %t", name, pieces, !c.keeps)
			}
		}
	}
}

func TestFactsThatNameNoMountCountOnlyInTheFirstThatIsRecorded(t *testing.T) {
	t.Parallel()
	in := func(id uint64) depot.Policy {
		return depot.Policy{Mount: dataset.Mount{ID: id, Booted: time.Now().Unix() - 3600}}
	}
	for later, keeps := range map[uint64]bool{2: true, 3: false} {
		for _, pieces := range []int{4, 10} {
			j := newJob(t, oneFile)
			out := save(t, j, pieces, true)
			for _, mount := range []uint64{2, later} {
				_, err := takeUp(t.Context(), out, j, in(mount), nil)
				check(t, err)
				workUnder(t, out, j, in(mount), func(*depot.Depot) {})
			}
			if open(t, out).hasSettled(0) != keeps {
				t.Errorf("in mount %d, after mount 2, a job with %d pieces keeps them: %t", later, pieces, !keeps)
			}
		}
	}
}

// The file has new bytes under its old version, and nothing tells that from a disk that has only been away.
func TestAPowerCutThatLeavesNoSignHidesNoEdit(t *testing.T) {
	t.Parallel()
	inner := func(id uint64) dataset.Mount { return dataset.Mount{ID: 1, Disks: map[uint64]uint64{8: id}} }
	for name, mounts := range map[string][2]dataset.Mount{
		"behind NFS": {},
		"before the first run that records a mount": {{}, {ID: 3, Booted: 1}},
		"on a disk inside the source":               {inner(3), inner(5)},
	} {
		j := newJob(t, oneFile)
		out := saveUnder(t, j, depot.Policy{Mount: mounts[0]}, 10, true)
		_, err := takeUp(t.Context(), out, j, depot.Policy{Mount: mounts[1]}, nil)
		if check(t, err); open(t, out).hasSettled(0) {
			err = errors.New("the old bytes are kept after a power cut " + name)
		}
		knownbug.Expect(t, "unseen-power-cut-hides-edit", err)
	}
}

func TestASealJudgesBytesFromAnyMount(t *testing.T) {
	t.Parallel()
	j := newJob(t, underSeal(20, "1"))
	out := saveUnder(t, j, depot.Policy{Mount: dataset.Mount{ID: 2}}, 4, true)
	_, err := takeUp(t.Context(), out, j, depot.Policy{Mount: dataset.Mount{ID: 3}}, nil)
	if check(t, err); !open(t, out).hasSettled(0) {
		t.Error("a sealed job has lost its pieces in a new mount")
	}
}
