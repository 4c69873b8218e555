#!/bin/sh
# Counts the lines of hand-written Go and assembly in some packages and in all that they import from this repository,
# as built for linux/amd64. Comments and blank lines count, and tests and generated code do not. It then names the outside modules.
# With -current first, it leaves out version 1's formats: the files named version1, the folders named v1, and all that only those folders import.
export GOOS=${GOOS:-linux} GOARCH=${GOARCH:-amd64}
old='^$'
if [ "$1" = -current ]; then
	old='/v1(/|$)|/version1[^/]*$'
	shift
fi
# go list names each package after all that it imports, so one pass backwards finds what the first packages reach.
reached=$(go list -deps -f '{{.DepOnly}} {{.ImportPath}} {{join .Imports " "}}' "$@" | tac |
	awk -v old="$old" '($1 == "false" || $2 in needed) && $2 !~ old { print $2; for (i = 3; i <= NF; i++) needed[$i] }')
files='{{range .GoFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .SFiles}}{{$.Dir}}/{{println .}}{{end}}{{range .HFiles}}{{$.Dir}}/{{println .}}{{end}}'
go list -f "{{if and .Module .Module.Main}}$files{{end}}" $reached | grep . | grep -vE "$old" | tr '\n' '\0' |
	xargs -0 grep -L --null '^// Code generated .* DO NOT EDIT' | xargs -0 cat | wc -l
go list -f '{{with .Module}}{{if not .Main}}{{.Path}}{{end}}{{end}}' $reached | sort -u
