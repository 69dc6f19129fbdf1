package rest

import (
	"fmt"
	"testing"

	"mete/internal/faketime"
)

// nginx answers so for files of one size and time. The tests that count a listing's requests use servers whose answers all differ.
func TestIdenticalAnswersThatCostNoChunkAreAskedForTwiceAtMost(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"HEAD a%d", "GET a%d"} {
		faketime.Test(t, func(t *testing.T) {
			server := new(stutterer)
			transport := server.transport(t)
			for n := range 20 {
				_, err := ask(t.Context(), transport, fmt.Sprintf(request, n))
				if sent := server.traffic.Requests.Swap(0); err != nil || sent < 1 || sent > 2 {
					t.Errorf(request+" took %d requests: %v", n, sent, err)
				}
			}
		})
	}
}
