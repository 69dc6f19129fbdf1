package status

import (
	"regexp"
	"strings"
	"testing"
)

func TestStatusNamesTheDataAndWhoSpeaksAnotherProtocol(t *testing.T) {
	t.Parallel()
	n := newNight(6, 0)
	for _, r := range n.reports {
		r.Dataset, r.DataVersion, r.Done, r.Get = "grch38", "0123456789ab", true, true
	}
	n.reports[0].Protocol, n.reports[1].Protocol = "", "mete/9"
	n.reports[2].Dataset = "a liar's"
	n.reports[3].Job.Shape = "another"
	var text strings.Builder
	v := n.view()
	v.WriteText(&text, false)
	if rest := v.Unfinished("0"); !strings.HasSuffix(rest, "p0, p1, p3") {
		t.Errorf("a wait would say %q", rest)
	}
	for _, want := range []string{`Dataset +grch38, version 0123456789ab`, `Protocol +mete/11, but it differs on 2 of 6`,
		`p0 .*astray.*its protocol is \(unknown\), not mete/11`, `p1 .*astray.*its protocol is mete/9, not mete/11`, `p3 .*astray.*other folders, links or permissions`} {
		if !regexp.MustCompile(want).MatchString(text.String()) {
			t.Errorf("no %q in\n%s", want, &text)
		}
	}
}
