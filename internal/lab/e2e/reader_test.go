package e2e

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/eval/ort"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/local/localtest"
)

// guides plays the readers of the guides.
type guides struct {
	t     *testing.T
	ctx   context.Context
	root  string
	ports *local.Consortium
	// A block of commands is named for its page and heading, as in "team#Make a key".
	// Later ones under that heading have a number too.
	blocks map[string]string
	unrun  map[string]bool
	all    []*party
}

// readGuides finds the commands in the pages under docs that match these patterns.
func readGuides(t *testing.T, patterns ...string) *guides {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	root, err := ort.ModuleRoot()
	ok(t, err)
	g := &guides{t: t, ctx: ctx, root: root, ports: localtest.LayOut(t, local.Plan{Members: 1}), blocks: map[string]string{}, unrun: map[string]bool{}}
	var pages []string
	for _, pattern := range patterns {
		matches, _ := filepath.Glob(filepath.Join(root, "docs", pattern))
		pages = append(pages, matches...)
	}
	for _, path := range pages {
		text, err := os.ReadFile(path)
		ok(t, err)
		page := strings.TrimSuffix(filepath.Base(path), ".md")
		for section := range strings.SplitSeq(string(text), "\n## ") {
			heading, _, _ := strings.Cut(section, "\n")
			for i, block := range fenced.FindAllStringSubmatch(section, -1) {
				name := strings.TrimSuffix(fmt.Sprint(page, "#", heading, " ", i+1), " 1")
				g.blocks[name], g.unrun[name] = block[2], true
				if block[1] == "python" {
					g.blocks[name] = "python - <<'END'\n" + block[2] + "END\n"
				}
			}
		}
	}
	return g
}

var (
	fenced    = regexp.MustCompile("(?s)```(sh|python)\n(.*?)```")
	startNode = regexp.MustCompile(`(?m)^tallyboard (member|hospital) run\n\z`)
)

// party is one reader, with a home folder and perhaps a node.
type party struct {
	*guides
	name, dir, monitor string
	words              []string // pairs: what the guides say, and what this reader types in its place
	node               *background
}

type background struct {
	*os.Process
	done chan struct{}
}

// parties returns readers who put their own name and addresses where the guides have the first one's.
func (g *guides) parties(names ...string) (made []*party) {
	for _, name := range names {
		var addresses [4]string
		for i := range addresses {
			var err error
			addresses[i], err = g.ports.ClaimAddress()
			ok(g.t, err)
		}
		made = append(made, &party{guides: g, name: name, dir: g.t.TempDir(), monitor: addresses[2], words: []string{
			names[0] + ".example:7400", addresses[0], names[0] + ".example:7401", addresses[1],
			"127.0.0.1:7402", addresses[2], "127.0.0.1:7403", addresses[3], names[0], name,
		}})
	}
	g.all = append(g.all, made...)
	return made
}

func (p party) saying(written, typed string) *party {
	p.words = append([]string{written, typed}, p.words...)
	return &p
}

// run has the readers type a block, all at once. Then their cards reach everyone.
func (g *guides) run(block string, readers ...*party) (outputs []string) {
	g.t.Helper()
	script, found := g.blocks[block]
	if !found {
		g.t.Fatalf("the guides have no commands under %q", block)
	}
	delete(g.unrun, block)
	node := startNode.FindString(script)
	outputs = make([]string, len(readers))
	var typing errgroup.Group
	for i, p := range readers {
		typing.Go(func() (err error) {
			outputs[i], err = p.try(strings.NewReplacer(p.words...).Replace(strings.TrimSuffix(script, node)))
			if err == nil && node != "" {
				err = p.start(strings.TrimSpace(node))
			}
			return err
		})
	}
	if err := typing.Wait(); err != nil {
		g.t.Fatalf("%s: %v", block, err)
	}
	for _, p := range readers {
		g.send(filepath.Join(p.dir, p.name+".card"))
	}
	return outputs
}

// expect is run, and what it prints must match the patterns.
func (g *guides) expect(block string, reader *party, patterns ...string) {
	g.t.Helper()
	output := g.run(block, reader)[0]
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(output) {
			g.t.Fatalf("%s did not print %q, but:\n%s", block, pattern, output)
		}
	}
}

// send gives everyone a copy of a file, if it exists.
func (g *guides) send(path string) {
	if content, err := os.ReadFile(path); err == nil {
		for _, p := range g.all {
			p.write(filepath.Base(path), content)
		}
	}
}

func (g *guides) checkAllRan(except ...string) {
	for _, block := range except {
		delete(g.unrun, block)
	}
	if len(g.unrun) > 0 {
		g.t.Errorf("these commands were never run: %q", slices.Sorted(maps.Keys(g.unrun)))
	}
}

func (g *guides) pause() {
	g.t.Helper()
	time.Sleep(100 * time.Millisecond)
	ok(g.t, g.ctx.Err())
}

func (p *party) write(name string, content []byte) {
	ok(p.t, os.WriteFile(filepath.Join(p.dir, name), content, 0o600))
}

func (p *party) command(script string) *exec.Cmd {
	cmd := exec.CommandContext(p.ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.WaitDelay = p.dir, time.Second
	cmd.Env = []string{
		"HOME=" + p.dir, "PYTHONPATH=" + filepath.Join(p.root, "python/src"), "OMP_NUM_THREADS=1", "GOMAXPROCS=2",
		"PATH=" + strings.Join([]string{filepath.Join(binFolder, "plain"), filepath.Join(p.root, ".cache/venv/bin"), os.Getenv("PATH")}, ":"),
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func (p *party) try(script string) (string, error) {
	runtime.LockOSThread() // as in start
	defer runtime.UnlockOSThread()
	output, err := p.command(script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s typed\n%s\nand got %w:\n%s", p.name, script, err, output)
	}
	return string(output), err
}

func (p *party) shell(script string) string {
	p.t.Helper()
	output, err := p.try(script)
	ok(p.t, err)
	return output
}

func (p *party) logFile() string { return filepath.Join(p.dir, "log") }

// start leaves a node running, and logging as it would under systemd.
func (p *party) start(line string) error {
	cmd := p.command("exec " + line + " --json 2>>" + p.logFile())
	started, done := make(chan error), make(chan struct{})
	go func() {
		defer close(done)
		// Pdeathsig fires when the thread that started the child ends, so this one must outlive it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		started <- cmd.Start()
		cmd.Wait()
	}()
	if err := <-started; err != nil {
		return err
	}
	p.node = &background{cmd.Process, done}
	p.t.Cleanup(func() {
		p.stop()
		if log, _ := os.ReadFile(p.logFile()); p.t.Failed() {
			p.t.Logf("the log of %s ends:\n%s", p.name, log[max(len(log)-3000, 0):])
		}
	})
	return nil
}

func (p *party) stop() {
	p.node.Signal(os.Interrupt)
	<-p.node.done
}

// awaitHealth returns what the node says, once a probe gets this status.
func (p *party) awaitHealth(probe string, status int) string {
	p.t.Helper()
	for ; ; p.pause() {
		select {
		case <-p.node.done:
			log, _ := os.ReadFile(p.logFile())
			p.t.Fatalf("%s has stopped:\n%s", p.name, log)
		default:
		}
		if response, err := http.Get("http://" + p.monitor + "/health/" + probe); err == nil {
			said, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode == status {
				return string(said)
			}
		}
	}
}

// C60: other tests run members in this process, and their verifiers end the threads that they ran on.
func TestAReadersNodeOutlivesThreadsThatEnd(t *testing.T) {
	g := &guides{t: t, ctx: t.Context()}
	var readers []*party
	for range 8 {
		p := &party{guides: g, dir: t.TempDir()}
		ok(t, p.start("sh -c 'exec sleep 3600'"))
		readers = append(readers, p)
	}
	for range 1000 {
		var ending sync.WaitGroup
		ending.Go(runtime.LockOSThread)
		ending.Wait()
	}
	time.Sleep(100 * time.Millisecond)
	for _, p := range readers {
		if wait.Closed(p.node.done) {
			t.Error("a node was killed")
		}
	}
}
