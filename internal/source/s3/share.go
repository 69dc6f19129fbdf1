package s3

import (
	"fmt"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"mete/internal/source/backend"
)

// Scope is backend.Sharer.Scope.
func (s *Bucket) Scope() string {
	return fmt.Sprintf("s3 %q %q %q %s", aws.ToString(s.client.Options().BaseEndpoint), s.bucket, s.key, s.options.Scope())
}

// hasOneState holds for a bucket at AWS, but not for a multi-region access point, which leads each reader to a replica.
func (s *Bucket) hasOneState() bool {
	return s.atAWS && s.protected && !strings.HasSuffix(s.bucket, ".mrap")
}

// portable reports whether listings have taught the bucket nothing that its reads depend on.
func (s *Bucket) portable() bool {
	shared := s.sharedETags.Load()
	return (shared == nil || len(*shared) == 0) && s.otherTime.Load() == nil && s.archived.Empty()
}

// Adopt is backend.Sharer.Adopt.
func (s *Bucket) Adopt(l backend.Listing) bool {
	if !s.portable() {
		return false
	}
	s.memory.Swap(l.Pages)
	return true
}
