package mesh

import (
	"testing"
	"time"

	"mete/internal/faketime"
	"mete/internal/mesh/memnet"
)

func TestAReservedPortClosesIfNoJobComes(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		network := memnet.New()
		host, err := NewHost(Network{Transport: network.Machine("starting"), Listen: ":7000"})
		if err != nil {
			t.Fatal(err)
		}
		defer host.Close()
		host.Reserve(time.Minute)
		for _, open := range []bool{true, false} {
			time.Sleep(45 * time.Second)
			conn, err := network.Machine("partner").DialContext(t.Context(), "tcp", "starting:7000")
			if err == nil {
				conn.Close()
			}
			if open != (err == nil) {
				t.Errorf("the port should be open: %v; a call gave %v", open, err)
			}
		}
	})
}
