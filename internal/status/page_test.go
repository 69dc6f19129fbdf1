package status

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshot = flag.String("screenshot", "", "save a picture of the test's page in this `file`")

// A browser fails the test at the first step that does.
type browser struct {
	*testing.T
	ctx context.Context
}

func newBrowser(t *testing.T) browser {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.WindowSize(1280, 1000),
		chromedp.WSURLReadTimeout(2*time.Minute), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it won't start as root otherwise
	}
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (b browser) do(step chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, step); err != nil {
		b.Fatal(err)
	}
}

// until waits for a JavaScript expression to be true.
func (b browser) until(format string, args ...any) {
	b.Helper()
	condition := fmt.Sprintf(format, args...)
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition))
		if holds {
			return
		}
		if err != nil || time.Now().After(giveUp) {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			b.Fatalf("never true: %s (%v); the page says:\n%.2000s", condition, err, text)
		}
	}
}

func (b browser) shows(selector, text string) {
	b.Helper()
	b.until("document.querySelector(%q).innerText.includes(%q)", selector, text)
}

func (b browser) has(n int, selector string) {
	b.Helper()
	b.until("document.querySelectorAll(%q).length == %d", selector, n)
}

func TestPageInChromium(t *testing.T) {
	b := newBrowser(t)
	const markup = `<img src=x onerror="document.title='owned'">`
	n := newNight(1000, 100)
	var liars []int
	published := time.Now().Add(-3 * time.Hour)
	for i := 5; i < 1000; i += 20 {
		liars = append(liars, i)
	}
	for i, r := range n.reports {
		r.Convicted, r.Reads = newPeerSet(liars), int64(4000+i*i%1500)
		r.Dataset, r.Cost, r.Release = "ref", Cost{Bytes: 1e6, Requests: 1}, Release{Name: "monday", Time: published, Move: 1, To: markup, Current: "sunday"}
		if i%4 == 2 {
			n.reports[i] = nil
		}
	}
	n.reports[1].Waiting = markup
	n.reports[999].Held = 4e9
	n.reports[3].Convicted = newPeerSet(append(liars, 4))
	w := n.watcher(t)
	server := serve(t, "0", w.Handler())

	b.do(chromedp.Navigate(server.URL))
	b.has(1000, ".cells .cell")
	b.has(250, ".cells .silent")
	b.has(50, ".cells .convicted")
	b.shows("#release", "monday")
	b.shows("#release-note", "of ref, published 3 h ago, only "+markup+" switch to it, and the others stay on sunday")
	b.shows("#behind", "750")
	b.shows("#down", "250")
	b.shows("#cost", "700 MB")
	b.has(0, "#answer img")
	b.shows("#job", "40 GB to 1,000 peers")
	b.shows("#held", "49%")
	b.shows("#left", "1 min 40 s")
	b.shows("#most-note", "against a credit of 1.50")
	b.shows("#peers", "accused by p3, who may be lying")
	b.shows("#peers", markup)
	b.has(0, "#peers img")
	b.until("document.querySelector('#regions').getBoundingClientRect().bottom < 700") // the whole fleet, without scrolling
	b.until("performance.getEntriesByType('resource').every(r => r.name.startsWith(%q))", server.URL)
	if *screenshot != "" {
		os.WriteFile(*screenshot, must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100))), 0o644)
	}

	b.do(chromedp.Click("#states [name=slow]"))
	b.has(1, "#peers tr")
	b.shows("#peers", "p999")
	b.do(chromedp.Click(".cells .convicted"))
	b.shows("#peers tr", "by p0, p1, p3 and 697 more")
	b.do(chromedp.Click("#states [name=working]"))
	b.do(chromedp.SendKeys("#search", "p777"))
	b.has(1, "#peers tr")

	n = newNight(1000, 100)
	for _, r := range n.reports {
		r.Done = true
	}
	n.show(w)
	b.has(1000, ".cells .done")
	b.shows("#current", "1,000")
	b.shows("#left", "Done")

	server.Close()
	b.shows("#warning", "no longer serves")
}
