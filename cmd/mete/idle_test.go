package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

// Off, since it takes half an hour. Give it after a change to how agents watch the vault. See journal/looking.md.
var idleAgents = flag.Int("idle-agents", 0, "measure what this many idle agents ask of S3, which takes half an hour")

// TestAnIdleFleet runs at the default pace, in real time. Most objects are empty, to spare the disk.
func TestAnIdleFleet(t *testing.T) {
	t.Parallel()
	if *idleAgents == 0 {
		t.Skip("give -idle-agents, and -timeout 1h")
	}
	const objects, idle, trials = 50_000, 10 * time.Minute, 9
	s := newSite(t, *idleAgents)
	backend := s3mem.New()
	check(t, backend.CreateBucket("archive"))
	put := func(n int, data []byte) {
		_, err := backend.PutObject("archive", fmt.Sprintf("ref/%03d/%02d", n/100, n%100), map[string]string{}, bytes.NewReader(data), int64(len(data)), nil)
		check(t, err)
	}
	usual := func(n int) []byte { return randomBytes(fmt.Sprint(n), map[bool]int{true: 2000}[n%500 == 0]) }
	for n := range objects {
		put(n, usual(n))
	}
	var lists, others atomic.Int64
	store := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("list-type") {
			lists.Add(1)
		} else {
			others.Add(1)
		}
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	useS3(t, server.URL)
	// A small fleet asks more of each agent, and may spend as much in all as 100 agents.
	bill := func(what string) (dollars float64) {
		l, o := lists.Swap(0), others.Swap(0)
		dollars = (5e-6*float64(l) + 0.4e-6*float64(o)) * 800 / float64(max(len(s.names), 100))
		t.Logf("%s: %d LISTs and %d other requests, or $%.3f for 800 agents", what, l, o, dollars)
		return dollars
	}
	// await returns how long the first agent and the last took to log some text so often.
	await := func(text string, times int) (first, last time.Duration) {
		began, waiting := time.Now(), slices.Clone(s.names)
		for ; len(waiting) > 0; time.Sleep(250 * time.Millisecond) {
			waiting = slices.DeleteFunc(waiting, func(name string) bool { return bytes.Count(s.peers[name].output(), []byte(text)) >= times })
			if last = time.Since(began); first == 0 && len(waiting) < len(s.names) {
				first = last
			}
			if last > 15*time.Minute {
				t.Fatalf("%s lacks %q:\n%s", waiting[0], text, s.peers[waiting[0]].output())
			}
		}
		return first, last
	}
	order := func() { s.run("sync", "--fleet", "fleet.json", "--key", "keys/p0.key") }

	// With this --settle a change is found, but synced only on an order, so that it can be undone.
	for _, name := range s.names {
		s.start(name, "agent", "s3://archive/ref/", "--settle", "1h", "--patience", "5m")
	}
	await("found a change", 1)
	order()
	await(`"switched"`, 1)
	bill("the first night")
	time.Sleep(idle)
	if day := bill("ten idle minutes") * float64(24*time.Hour/idle); day > 5 {
		t.Errorf("that is $%.2f a day", day)
	}

	var times []time.Duration
	for trial := 1; trial <= trials; trial++ {
		n := rand.IntN(objects)
		put(n, []byte("changed"))
		first, last := await("found a change", 1+trial)
		times = append(times, last)
		bill(fmt.Sprintf("one agent had listed a change in %v, and all in %v", first.Round(time.Second), last.Round(time.Second)))
		put(n, usual(n))
		for _, p := range s.peers {
			p.signal(syscall.SIGUSR1)
		}
		await("nothing has changed", trial)
		lists.Store(0)
		others.Store(0)
	}
	if slices.Sort(times); times[trials/2] > 3*time.Minute {
		t.Errorf("the median is %v", times[trials/2])
	}
}
