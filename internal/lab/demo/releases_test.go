package demo

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The demo's words must stay true: the second release costs about its one new file, and the rollback no data.
func TestTheDemoShowsASecondReleaseAndARollback(t *testing.T) {
	program := filepath.Join(t.TempDir(), "mete")
	if said, err := exec.Command("go", "build", "-o", program, "mete/cmd/mete").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	var shown strings.Builder
	err := showReleases(t.Context(), program, &shown)
	want := regexp.MustCompile(`(?s)Release +monday.*Release +tuesday.*6 current.*Cost +[12]\.\d MB from.*Release +monday.*6 current.*Cost +[\d.]+ kB from.*; 0 B between`)
	if err != nil || !want.MatchString(shown.String()) {
		t.Errorf("the demo ends with %v, and shows:\n%s", err, &shown)
	}
	t.Log(&shown)
}
