package main

import (
	"fmt"
	"os"
	"slices"
	"text/tabwriter"

	"mete/internal/audit"
)

var faults = slices.Concat(audit.Faults(), audit.Turns())

// coverage counts the faults that were staged, by rule and kind.
type coverage map[[2]string]int

func (c coverage) add(rule string, v audit.Verdict) {
	for _, kind := range faults {
		c[[2]string{rule, kind}] += v.Counts[kind]
	}
}

// print shows the counts, and returns the faults that some rule was spared.
func (c coverage) print() (missing []string) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprint(table, "faults staged\t")
	for _, rule := range audit.Rules() {
		fmt.Fprint(table, rule, "\t")
	}
	for _, kind := range faults {
		fmt.Fprint(table, "\n", kind, "\t")
		for _, rule := range audit.Rules() {
			n := c[[2]string{rule, kind}]
			fmt.Fprint(table, n, "\t")
			if n == 0 && audit.Applies(kind, rule) {
				missing = append(missing, kind+" under the "+rule+" rule")
			}
		}
	}
	fmt.Fprintln(table)
	return missing
}
