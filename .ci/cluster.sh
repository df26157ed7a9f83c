# shellcheck shell=bash
# Sourced by the suites that need a running fleet.

source .ci/install.sh
build_programs
work=$(mktemp -d)
# shellcheck disable=SC2086 # A suite may add its other servers to the list.
trap 'kill ${cluster:-} 2>/dev/null || true; wait; rm -rf "$work"' EXIT

# start_cluster FLAG...: runs `cluster up` in $work/fleet until the script ends, and returns once it serves.
start_cluster() {
    "$bin/blindnotary" cluster up --dir "$work/fleet" "$@" &
    cluster=$!
    until [[ -e $work/fleet/nodes.json ]]; do
        kill -0 "$cluster"
        sleep 0.1
    done
}
