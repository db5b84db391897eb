#!/usr/bin/env bash
# Runs all tests. Arguments are passed to go test, for example -short or -race.
set -euo pipefail
cd "$(dirname "$0")/.."

# One package at a time: several start whole clusters, and the packet tests
# lose packets if Open vSwitch has to wait for a core.
go build ./...
exec go test -p 1 -count 1 -timeout 60m "$@" ./...
