package backend

import "testing"

func TestTimesInMetadata(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		field, value string
		want         int64
	}{
		{"Mtime", "1700000000.123456789", 1700000000_123456789},          // rclone on S3
		{"mtime", "2023-11-14T23:13:20.5+01:00", 1700000000_500000000},   // rclone on Google and Azure
		{"goog-reserved-file-mtime", "1700000000", 1700000000_000000000}, // gsutil
		{"mtime", "0", 1},
		{"mtime", "", 0}, {"mtime", "5m", 0}, {"mtime", "1e30", 0}, {"mtime", "9999-01-01T00:00:00Z", 0}, {"atime", "1700000000", 0},
	} {
		if got := ModTimeIn(c.field, c.value); got != c.want {
			t.Errorf("%s=%q gives %d, not %d", c.field, c.value, got, c.want)
		}
	}
}
