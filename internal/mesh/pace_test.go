package mesh

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"mete/internal/faketime"
)

func TestCallersCannotUseUpAStarvedProcessor(t *testing.T) {
	for _, signed := range []bool{true, false} {
		ends := newEnds(t, 2)
		host, liar := ends[0], ends[1].cfg.Identity
		began, calls := time.Now(), memberBurst+commonBurst+50
		for range calls {
			config := liar.Client(0)
			if signed {
				config = Client(liar, 0, StatusProtocol)
			} else {
				config.NextProtos = []string{StatusProtocol}
			}
			conn, err := net.Dial("tcp", host.addr().String())
			must(t, err)
			must(t, tls.Client(conn, config).Handshake())
			conn.Close()
		}
		took := time.Since(began)
		if most := memberBurst + commonBurst + int(took/memberPace+took/commonPace) + 2; calls > most {
			t.Errorf("signed %t: %d calls were answered in %v", signed, calls, took)
		}
	}
}

func TestAMemberIsAnsweredWhileOthersUseUpTheCommonPace(t *testing.T) {
	ends := newEnds(t, 2)
	ends[1].host.pace.turn <- struct{}{} // for good
	connect(t, ends[0], ends[1])
}

func TestOnlyItsOwnCallsUseUpAMembersPace(t *testing.T) {
	p := newPace()
	for n := range int64(1000) {
		p.allows(&token{member: "a", stamp: 1})
		p.allows(&token{member: "b", stamp: 1 + n})
	}
	for n := range int64(memberBurst - 1) {
		if !p.allows(&token{member: "a", stamp: 2 + n}) {
			t.Fatalf("call %d must wait, after a replayed token and another member's flood", n)
		}
	}
}

func TestASquatterTakesLittleOfTheCommonPace(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		const calls = 100
		p, began := newPace(), time.Now()
		for n := range int64(calls) {
			must(t, p.await(t.Context(), &token{member: "squatter", swarm: true, stamp: 1 + n}))
		}
		if took := time.Since(began); took < (calls-linkBurst-1)*linkPace {
			t.Errorf("%d calls were answered in %v", calls, took)
		}
		began = time.Now()
		must(t, p.await(t.Context(), &token{member: "squatter", visit: true, stamp: 1 + calls}))
		for range calls {
			must(t, p.await(t.Context(), &token{member: "overheard", swarm: true, stamp: 1}))
		}
		must(t, p.await(t.Context(), &token{member: "overheard", swarm: true, stamp: 2}))
		if took := time.Since(began); took > 0 {
			t.Errorf("a visit, or a member whose token was replayed, waited for %v", took)
		}
	})
}
