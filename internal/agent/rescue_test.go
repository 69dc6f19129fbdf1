package agent

import "testing"

func TestTheHooksOfAllDatasetsShareOneAllowanceOfOpenFiles(t *testing.T) {
	var all allowance
	first, sum := all.take(600, 512), 0
	for range 11 {
		sum += all.take(600, 512)
	}
	if all.giveBack(sum); first+sum > 512 || first == 0 || all.take(1, 512) != 1 {
		t.Errorf("twelve hooks keep %d and %d files open, of 512", first, sum)
	}
}
