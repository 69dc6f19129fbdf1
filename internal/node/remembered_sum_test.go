package node

import (
	"errors"
	"strings"
	"testing"

	"mete/internal/dataset"
	"mete/internal/depot"
)

// A stopped run noted a wrong checksum, which the vault has since taken back.
func TestAFailureByARememberedSumSaysToRunAgain(t *testing.T) {
	t.Parallel()
	l := newLoner(t)
	core := new(hurriedCore)
	core.hurry.Store(true)
	l.cfg.Wrap = core.wrap
	listed := l.cfg.Job
	st, _, err := depot.OpenStore(l.cfg.Out, listed, l.cfg.Policy)
	l.must(err)
	l.must(st.Close())
	l.must(depot.NoteSums(listed, l.cfg.Out, map[int]dataset.Checksum{0: dataset.NewChecksum(dataset.CRC32, "01020304")}))
	run := func() (done bool, err error) {
		l.cfg.Job, err = depot.WithHeardSums(listed, l.cfg.Out)
		l.must(err)
		return l.run(0, nil)
	}
	_, err = run()
	if _, mismatch := errors.AsType[MismatchError](err); !mismatch || !strings.Contains(err.Error(), "run again") {
		t.Errorf("the first run ended with: %v", err)
	}
	if done, err := run(); !done || err != nil {
		t.Errorf("done is %t, and the next run ended with: %v", done, err)
	}
}
