// Package webtest drives a real Chromium for tests. "make browser" finds or fetches one.
package webtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// patience only ends a wait that hangs.
const patience = 2 * time.Minute

// Browser is one tab, in a browser with nothing in its cache. Its methods fail the test, and so does
// any error in a page's scripts, any dialog, and anything that a page's policy has to block.
type Browser struct {
	t   *testing.T
	ctx context.Context
}

// Start returns a browser that lasts as long as the test.
func Start(t *testing.T) *Browser {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	program := filepath.Join(filepath.Dir(string(module)), ".cache", "browser", "chromium")
	if _, missing := os.Stat(program); err != nil || missing != nil {
		t.Fatal("this test needs a browser: run \"make verifier browser\" first")
	}
	options := append(slices.Clone(chromedp.DefaultExecAllocatorOptions[:]), chromedp.ExecPath(program),
		chromedp.Flag("disable-component-update", true), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // it does not start as root otherwise
	}
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for message, err := range messages {
			// Failed requests are logged too, and tests cause those on purpose.
			if err == nil && !strings.Contains(message.Text, "Failed to load resource") {
				t.Errorf("in the browser's console: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		quit()
		<-done
	})
	b := &Browser{t, ctx}
	b.Resize(1200, 800)
	return b
}

func (b *Browser) do(action chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, action); err != nil {
		b.t.Fatalf("in the browser: %v", err)
	}
}

// Open returns once a page has loaded.
func (b *Browser) Open(url string) { b.t.Helper(); b.do(chromedp.Navigate(url)) }

// Resize sets the size of the window's content.
func (b *Browser) Resize(width, height int64) {
	b.t.Helper()
	b.do(chromedp.EmulateViewport(width, height))
}

// Type presses keys, wherever the focus is.
func (b *Browser) Type(keys string) { b.t.Helper(); b.do(chromedp.KeyEvent(keys)) }

// Choose gives a file to the input with this name.
func (b *Browser) Choose(name, path string) {
	b.t.Helper()
	b.do(chromedp.SetUploadFiles(chromedp.CSS(fmt.Sprintf("input[name=%s]", name)), []string{path}))
}

// TabTo moves the focus with the Tab key alone, until it is on an element that matches.
func (b *Browser) TabTo(selector string) {
	b.t.Helper()
	for range 200 {
		b.Type("\t")
		if Eval[bool](b, "document.activeElement.matches(%q)", selector) {
			return
		}
	}
	b.t.Fatalf("the keyboard does not reach %s", selector)
}

// Await returns once the visible text of the first element that matches has these words.
func (b *Browser) Await(selector, words string) {
	b.t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		text := Eval[string](b, "document.querySelector(%q)?.innerText ?? ''", selector)
		if strings.Contains(text, words) {
			return
		}
		if time.Since(began) > patience {
			b.t.Fatalf("%s never says %q. It says:\n%s", selector, words, text)
		}
	}
}

// Shot saves a picture of the whole page, for a person to look at, if TALLYBOARD_SHOTS names a folder.
func (b *Browser) Shot(name string) {
	b.t.Helper()
	folder := os.Getenv("TALLYBOARD_SHOTS")
	if folder == "" {
		return
	}
	picture, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(folder, name+".png"), picture, 0o600)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

// Eval returns the value of a JavaScript expression, which is written as for fmt.Sprintf.
func Eval[T any](b *Browser, expression string, args ...any) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](fmt.Sprintf(expression, args...), chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatalf("evaluating %s: %v", expression, err)
	}
	return value
}
