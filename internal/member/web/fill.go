package web

import (
	"bytes"
	"fmt"
	"html"
	"html/template"
	"reflect"
	"text/template/parse"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

// fill executes a template for the pages that a team's program writes. The library would call methods by name, so the linker
// would have to keep every method of every type, which adds 6 MB to that program.
//
// It knows fields, keys, if, with, range, other templates and a few functions, and no methods or variables. It escapes
// every value but a [template.HTML] as text, so none may stand in a script, a style, an address or an attribute without quotes.
func fill(name string, data any, paths ...string) []byte {
	trees := map[string]*parse.Tree{}
	for _, path := range paths {
		file := parse.New(path)
		file.Mode = parse.SkipFuncCheck
		if _, err := file.Parse(string(mustRead(path)), "", "", trees); err != nil {
			panic(err)
		}
	}
	var out bytes.Buffer
	var write func(list *parse.ListNode, dot reflect.Value)
	branch := func(b *parse.BranchNode, tested, inner, dot reflect.Value) {
		if !tested.IsZero() && (tested.Kind() != reflect.Slice || tested.Len() > 0) {
			write(b.List, inner)
		} else if b.ElseList != nil {
			write(b.ElseList, dot)
		}
	}
	write = func(list *parse.ListNode, dot reflect.Value) {
		for _, node := range list.Nodes {
			switch node := node.(type) {
			case *parse.TextNode:
				out.Write(node.Text)
			case *parse.TemplateNode:
				write(trees[node.Name].Root, evaluate(node.Pipe, dot))
			case *parse.IfNode:
				branch(&node.BranchNode, evaluate(node.Pipe, dot), dot, dot)
			case *parse.WithNode:
				value := evaluate(node.Pipe, dot)
				branch(&node.BranchNode, value, value, dot)
			case *parse.RangeNode:
				for _, item := range evaluate(node.Pipe, dot).Seq2() {
					write(node.List, item)
				}
			default:
				value := evaluate(node.(*parse.ActionNode).Pipe, dot).Interface()
				markup, isMarkup := value.(template.HTML)
				if !isMarkup {
					markup = template.HTML(html.EscapeString(fmt.Sprint(value)))
				}
				out.WriteString(string(markup))
			}
		}
	}
	write(trees[name].Root, reflect.ValueOf(data))
	return out.Bytes()
}

var fillersFunctions = map[string]any{
	"blocks": blocks, "capital": capital, "count": score.Grouped, "figure": figure, "plural": plural,
	"index": func(ends *metrics.Interval, end int) float64 { return ends[end] },
}

// evaluate returns the value of a pipeline with one command, or of an argument. It panics on what [fill] does not know.
func evaluate(node parse.Node, dot reflect.Value) reflect.Value {
	switch node := node.(type) {
	case *parse.PipeNode:
		if node == nil {
			return dot
		}
		words := node.Cmds[0].Args
		if len(words) == 1 {
			return evaluate(words[0], dot)
		}
		arguments := lists.Map(words[1:], func(word parse.Node) reflect.Value { return evaluate(word, dot) })
		return reflect.ValueOf(fillersFunctions[words[0].String()]).Call(arguments)[0]
	case *parse.NumberNode:
		return reflect.ValueOf(int(node.Int64))
	case *parse.StringNode:
		return reflect.ValueOf(node.Text)
	case *parse.DotNode:
		return dot
	}
	for _, name := range node.(*parse.FieldNode).Ident {
		if keys, isMap := dot.Interface().(map[string]any); isMap {
			dot = reflect.ValueOf(keys[name])
		} else {
			dot = reflect.Indirect(dot).FieldByName(name)
		}
	}
	return dot
}
