package hf

import (
	"cmp"
	"fmt"
	"strings"
)

// PlainSpelling returns the URL of a location, with its defaults spelt out.
func PlainSpelling(location string) string {
	m := locationForm.FindStringSubmatch(location)
	if m == nil {
		return "hf://" + location
	}
	return fmt.Sprintf("hf://%s/%s@%s/%s", cmp.Or(m[1], "models"), m[2], strings.ReplaceAll(cmp.Or(m[3], "main"), "/", "%2F"), m[4])
}
