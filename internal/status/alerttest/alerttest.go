// Package alerttest runs deploy/alerts.yml, as it is shipped, on metrics that the program has made.
package alerttest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Expect fails the test unless exactly these alerts are firing after some scrapes of 'mete status --web', each of which
// stands for a period. rules is the path of deploy/alerts.yml. Without promtool it checks nothing.
func Expect(t *testing.T, rules string, scrapes []string, period time.Duration, alerts ...string) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Log("the alerts are not checked, since that needs promtool")
		return
	}
	type object = map[string]any
	minutes, values := int(period.Minutes()), map[string][]string{}
	for i, scrape := range scrapes {
		for line := range strings.Lines(scrape + "up{job=\"mete-status\"} 1\n") {
			if space := strings.LastIndex(line, " "); !strings.HasPrefix(line, "#") {
				name := line[:space]
				for len(values[name]) < i*minutes {
					values[name] = append(values[name], "_")
				}
				for range minutes {
					values[name] = append(values[name], strings.TrimSpace(line[space:]))
				}
			}
		}
	}
	series, firing := []object{}, []object{}
	for name, all := range values {
		series = append(series, object{"series": name, "values": strings.Join(all, " ")})
	}
	for _, name := range alerts {
		firing = append(firing, object{"labels": fmt.Sprintf("{alertname=%q}", name), "value": 1})
	}
	rules, _ = filepath.Abs(rules)
	test, _ := json.Marshal(object{"rule_files": []string{rules}, "tests": []object{{"interval": "1m", "input_series": series, "promql_expr_test": []object{{
		"expr": `group by (alertname) (ALERTS{alertstate="firing"})`, "eval_time": fmt.Sprint(len(scrapes)*minutes-1, "m"), "exp_samples": firing}}}}})
	path := filepath.Join(t.TempDir(), "test.yml")
	if err := os.WriteFile(path, test, 0o600); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command("promtool", "test", "rules", path).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v: %s\nThe last scrape was:\n%s", err, out, scrapes[len(scrapes)-1])
	}
}
