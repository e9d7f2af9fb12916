#!/bin/bash
# Usage: check_model.sh MODEL EXPECTED_ERROR_COUNT [-DNAME[=VALUE]]...
# Searches every state of a Promela model. Succeeds if spin finds a failed assertion when
# EXPECTED_ERROR_COUNT is 1, or completes the search without one when it is 0.
set -euo pipefail

model=$(realpath "$1")
expected_error_count=$2
shift 2

build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"

spin "$@" -a "$model"
optimization=$([ "$expected_error_count" = 0 ] && echo -O1 || echo -O0)
cc -w "$optimization" -DSAFETY -DNOFAIR -o pan pan.c
./pan -n -m100000 -w24 | tee output.txt

grep -q "errors: $expected_error_count\$" output.txt
if [ "$expected_error_count" = 0 ]; then
  ! grep -q -E 'Search not completed|max search depth too small' output.txt
else
  grep -q 'assertion violated ' output.txt
fi
