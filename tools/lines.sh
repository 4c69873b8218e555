#!/bin/sh
# Counts the lines of hand-written Go and assembly in some packages and in all that they import from this repository,
# as built for linux/amd64. Comments and blank lines count, and tests and generated code do not. It then names the outside modules.
export GOOS=linux GOARCH=amd64
files='{{range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .SFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .HFiles}}{{$.Dir}}/{{println .}}{{end}}'
go list -deps -f "{{if and .Module .Module.Main}}$files{{end}}" "$@" | grep . | tr '\n' '\0' |
	xargs -0 grep -L --null '^// Code generated .* DO NOT EDIT' | xargs -0 cat | wc -l
go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}' "$@" | sort -u
