#!/bin/sh
# Runs one fault workload for "make test-faults": a kept file, or "fresh" for a new seed.
# The workload of a seed that fails is kept, so that it runs again even if the generator changes.
kept=internal/lab/e2e/testdata/faults
if [ "$1" = fresh ]; then
	seed=$(od -An -N4 -tu4 /dev/urandom | tr -d ' ')
	name=$seed
	set -- --seed "$seed"
else
	name=$(basename "$1" .json)
fi
mkdir -p .cache/faults
log=.cache/faults/$name.log
if bin/tallyboard bench faults "$@" >"$log" 2>&1; then
	echo "ok      $name"
	exit
fi
if [ -n "$seed" ]; then
	mkdir -p $kept
	bin/tallyboard bench faults --seed "$seed" --show >"$kept/$seed.json"
fi
echo "FAILED  $name: see $log, and commit $kept/$name.json with the fix"
exit 1
