package status

import (
	"regexp"
	"strings"
	"testing"
)

func TestStatusNamesTheDataAndWhoSpeaksAnotherProtocol(t *testing.T) {
	t.Parallel()
	n := newNight(6, 0)
	for _, r := range n.reports[1:] { // p0 is of a build that reports none of these
		r.Protocol, r.Dataset, r.DataVersion = "mete/8", "grch38", "0123456789ab"
	}
	n.reports[1].Protocol, n.reports[1].Job.ID = "mete/9", "another"
	n.reports[2].Dataset = "a liar's"
	var text strings.Builder
	n.view().WriteText(&text, false)
	for _, want := range []string{`Dataset +grch38, version 0123456789ab`, `Protocol +mete/8, but it differs on 2 of 6`,
		`p0 .*working.*its protocol is mete/7 or older, not mete/8`, `p1 .*astray.*its protocol is mete/9, not mete/8; it describes`} {
		if !regexp.MustCompile(want).MatchString(text.String()) {
			t.Errorf("no %q in\n%s", want, &text)
		}
	}
}
