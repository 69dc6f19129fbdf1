package cli

import (
	"strings"
	"testing"
)

func TestSizes(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]int64{"10000": 1e4, "1.5kB": 1500, "1,500": 1500, "12,000,000": 12e6, "1,000.5 MB": 1000.5e6, "50mb": 50e6, "1MiB": 1 << 20, "0": 0} {
		if got, err := parseBytes(text); got != want || err != nil {
			t.Errorf("%q is read as %d, with %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"1,5kB": "point", "1,50MB": "point", "0,500MB": "point", "1234,567MB": "point", "1.000,500MB": "point", "1,0000": "point",
		"100Mb": "bits", "1 Gib": "bits", "10Gbit": "bits", "100mbps": "bits",
		"1.5": "such as", "0.0001kB": "such as", "-1": "such as", "9EB": "such as", "": "such as",
	} {
		if got, err := parseBytes(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q is read as %d, with %v", text, got, err)
		}
	}
}
