package web

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"mete/internal/dataset"
	"mete/internal/source/backend"
	"mete/internal/source/rest"
)

// onePartSum returns the sum of an S3 object with the headers h, if the store confirms that it was uploaded as one part.
// A gateway that only ends its ETags in "-1" knows of no parts.
func (s *Server) onePartSum(ctx context.Context, f dataset.File, h http.Header) (dataset.Checksum, error) {
	sums := rest.SumsIn(h, f.Version, speaksS3(h))
	if len(sums) == 0 || sums[0].PartCount != 1 {
		return dataset.Checksum{}, nil
	}
	u := *s.locate(f)
	u.RawQuery = strings.TrimPrefix(u.RawQuery+"&partNumber=1", "&")
	resp, err := backend.Insist(ctx, func() (*http.Response, error) { return s.send(ctx, http.MethodHead, &u, http.Header{}) })
	if backend.Fatal(err) {
		return dataset.Checksum{}, nil
	} else if err != nil {
		return dataset.Checksum{}, naming(&u, err)
	}
	resp.Body.Close()
	if resp.Header.Get("X-Amz-Mp-Parts-Count") != "1" {
		return dataset.Checksum{}, nil
	} else if resp.Header.Get("ETag") != f.Version {
		return dataset.Checksum{}, backend.ErrUnsteady
	}
	sums[0].Checksum = sums[0].Checksum.WithParts(strconv.FormatInt(f.Size, 10))
	return sums[0].Checksum, nil
}
