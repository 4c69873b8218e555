package web

import (
	"bytes"
	"text/template/parse"
)

// fill writes out a template that has only text, other such templates, and fields whose values are HTML already.
//
// It is for the one page that a team's program writes. To execute a template calls methods by name, so the linker
// must then keep every method of every type, which adds megabytes to that program.
func fill(name string, fields map[string]string, paths ...string) []byte {
	trees := map[string]*parse.Tree{}
	for _, path := range paths {
		file := parse.New(path)
		file.Mode = parse.SkipFuncCheck
		if _, err := file.Parse(string(mustRead(path)), "", "", trees); err != nil {
			panic(err)
		}
	}
	var out bytes.Buffer
	var write func(name string)
	write = func(name string) {
		for _, node := range trees[name].Root.Nodes {
			switch node := node.(type) {
			case *parse.TextNode:
				out.Write(node.Text)
			case *parse.TemplateNode:
				write(node.Name)
			default:
				value, found := fields[node.String()]
				if !found {
					panic("the stand-alone page cannot have " + node.String())
				}
				out.WriteString(value)
			}
		}
	}
	write(name)
	return out.Bytes()
}
