package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"path"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/verify/receipt"
)

//go:embed static templates all:verifier
var files embed.FS

// These are built by "make verifier", and are missing after a plain "go build".
const (
	moduleFile  = "verifier/verifier.wasm.gz"
	runtimeFile = "verifier/wasm_exec.js"
)

var errNoVerifier = errors.New("this binary was built without the verifier for browsers; build it with \"make build\"")

// mustRead is for files that are in the repository.
func mustRead(name string) []byte {
	content, err := files.ReadFile(name)
	if err != nil {
		panic(err)
	}
	return content
}

// readVerifier returns the verifier as compressed WebAssembly, and the script of the worker that runs it.
func readVerifier() (module, worker []byte, _ error) {
	module, moduleErr := files.ReadFile(moduleFile)
	runtime, runtimeErr := files.ReadFile(runtimeFile)
	if moduleErr != nil || runtimeErr != nil {
		return nil, nil, errNoVerifier
	}
	return module, slices.Concat(runtime, mustRead("static/worker.js")), nil
}

// assets are what is served under /static, by name.
var assets = sync.OnceValue(func() map[string]*response {
	all := map[string]*response{
		"style.css": text("text/css", mustRead("static/style.css")),
		"icon.svg":  text("image/svg+xml", mustRead("static/icon.svg")),
		"live.js":   text("text/javascript", mustRead("static/live.js")),
		"check.js":  text("text/javascript", mustRead("static/check.js")),
	}
	if module, worker, err := readVerifier(); err == nil {
		all["verifier.wasm.gz"] = binary("application/gzip", module)
		all["worker.js"] = text("text/javascript", worker)
		// A worker has a policy of its own. This one may run WebAssembly, and can reach nothing.
		all["worker.js"].header.Set("Content-Security-Policy", "default-src 'none'; script-src 'wasm-unsafe-eval'")
	}
	for _, r := range all {
		r.header.Set("Cache-Control", "public, max-age=31536000, immutable")
	}
	return all
})

// assetURL changes with the asset's content, so browsers can keep it for good. It is "" if there is none.
func assetURL(name string) string {
	if r := assets()[name]; r != nil {
		return "/static/" + name + "?v=" + r.version
	}
	return ""
}

func asset(r *http.Request) (*response, error) {
	if found := assets()[r.PathValue("name")]; found != nil {
		return found, nil
	}
	return nil, notFound("There is no such file.")
}

// StandAlone returns the verifier as one HTML file, which works offline and is barred from the network.
func StandAlone() ([]byte, error) {
	module, worker, err := readVerifier()
	if err != nil {
		return nil, err
	}
	style, script, encode := mustRead("static/style.css"), mustRead("static/check.js"), base64.StdEncoding.EncodeToString
	return fill("standalone", map[string]any{
		"Policy": fmt.Sprintf("default-src 'none'; style-src %s; script-src %s 'wasm-unsafe-eval'; worker-src blob:; base-uri 'none'; form-action 'none'", allow(style), allow(script)),
		"Style":  inlineStyle(),
		"Scripts": template.HTML(`<script type="text/plain" id="module">` + encode(module) + "</script>\n" +
			`<script type="text/plain" id="worker">` + encode(worker) + "</script>\n" +
			`<script type="module">` + string(script) + "</script>"),
	}, "templates/standalone.html", "templates/parts/verifier.html"), nil
}

func inlineStyle() template.HTML {
	return template.HTML("<style>" + string(mustRead("static/style.css")) + "</style>")
}

// allow names a style or a script that is part of a page, for the page's policy.
func allow(content []byte) string {
	hash := sha256.Sum256(content)
	return "'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
}

func standAloneFile() (*response, error) {
	content, err := StandAlone()
	if errors.Is(err, errNoVerifier) {
		return nil, notFound("This member was built without the verifier for browsers. Try another member’s pages.")
	} else if err != nil {
		return nil, err
	}
	return text("text/html", content).savedAs("tallyboard-checker.html"), nil
}

func (s *Site) verifyPage() (*response, error) {
	return s.render(nil, page{Template: "verify", Title: "Check a receipt", Section: "verify", Data: receipt.NotProved})
}

func (s *Site) trustFile() (*response, error) {
	content, err := s.trust.Encode()
	return text("application/json", content).savedAs("trust.json"), err
}

// templates holds each page, with the layout and the parts that pages share.
var templates = sync.OnceValue(func() map[string]*template.Template {
	shared := template.Must(template.New("").Funcs(functions()).ParseFS(files, "templates/parts/*.html"))
	names, _ := fs.Glob(files, "templates/*.html") // fails only for a bad pattern
	all := map[string]*template.Template{}
	for _, name := range names {
		base := path.Base(name)
		all[base[:len(base)-len(".html")]] = template.Must(template.Must(shared.Clone()).ParseFS(files, name))
	}
	return all
})
