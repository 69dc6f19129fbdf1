package backend

import (
	"slices"
	"strings"
	"time"

	"mete/internal/dataset"
)

// modTimeFields are the metadata in which tools keep an uploaded file's own time: rclone, s3fs and gcsfuse, and then gsutil and gcloud.
var modTimeFields = []string{"mtime", "goog-reserved-file-mtime"}

// ModTimeIn returns the File.ModTime in a field of an object's metadata. It is 0 if that field holds none.
func ModTimeIn(field, value string) int64 {
	if !slices.Contains(modTimeFields, strings.ToLower(field)) {
		return 0
	} else if at, err := time.Parse(time.RFC3339Nano, value); err == nil {
		return dataset.ModTimeOf(at)
	} else if seconds, err := time.ParseDuration(value + "s"); err == nil && strings.Trim(value, "-.0123456789") == "" {
		return dataset.ModTimeOf(time.Unix(0, int64(seconds)))
	}
	return 0
}
