package storage

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"mete/internal/disk"
	"mete/internal/source/backend"
)

// ErrReadOnly refuses a URL to which mete cannot write.
var ErrReadOnly = errors.New("a repository can be changed only in a folder, or at an s3://, gs:// or az:// URL; for a web server, give the folder that it serves")

// Open returns the store at a path, or at an s3://, gs:// or az:// URL that ends in "/". It writes nothing.
func Open(ctx context.Context, rawURL string, o backend.Options) (Store, error) {
	if path, ok := backend.LocalPath(rawURL); ok {
		path, err := filepath.Abs(path)
		if err != nil {
			return nil, err
		}
		folder, err := NewFolder(disk.OS, path)
		folder.User, folder.Volume = os.Geteuid(), volumeFor(folder.root)
		return folder, err
	}
	switch scheme, location := backend.InStore(rawURL); scheme {
	case "s3":
		return openS3(ctx, location, o)
	case "gs":
		return openGoogle(location, o)
	case "az":
		return openAzure(location, o)
	}
	return nil, ErrReadOnly
}

// The rest of this file is what the stores have in common.

// Every temporary file or object lies beside the object that it is for, as KEY.ID.tmp.
var tempName = regexp.MustCompile(`^(.+)\.[0-9A-Za-z-]{26,}\.tmp$`)

func tempKey(key, id string) string { return key + "." + id + ".tmp" }

// objectOf describes an entry of a listing.
func objectOf(key string, size int64) Object {
	o := Object{Key: key, Size: size}
	if strings.HasSuffix(key, ".tmp") {
		if match := tempName.FindStringSubmatch(key); match != nil {
			o.TempOf = match[1]
		}
	}
	return o
}

// visitKey passes on a key that a bucket has listed below a prefix, unless it only marks a folder.
func visitKey(visit func(Object) error, prefix, key string, size int64) error {
	if key, below := strings.CutPrefix(key, prefix); below && key != "" && !(strings.HasSuffix(key, "/") && size == 0) {
		return visit(objectOf(key, size))
	}
	return nil
}

// The headers with which objects are served. Only what Swap writes ever changes.
const (
	objectType, objectCaching   = "application/octet-stream", "max-age=31536000, immutable"
	swappedType, swappedCaching = "application/json", "no-cache"
)
