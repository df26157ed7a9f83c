# shellcheck shell=bash
# Sourced by the suites that need programs besides Rust.

# in_turn COMMAND...: runs an installer while no other suite runs one.
in_turn() {
    flock --close "${TMPDIR:-/tmp}/blindnotary-install-$EUID.lock" "$@"
}

# install_missing PROGRAM=PACKAGE...: installs Debian's package of each program that isn't on the PATH.
install_missing() {
    local pair missing=() as_root=(env DEBIAN_FRONTEND=noninteractive)
    for pair; do
        command -v "${pair%=*}" >/dev/null || missing+=("${pair#*=}")
    done
    ((${#missing[@]})) || return 0
    ((EUID == 0)) || as_root=(sudo "${as_root[@]}")
    in_turn "${as_root[@]}" apt-get update -qq
    in_turn "${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# Puts a Python with .ci/requirements.txt, and those packages' programs, first on the PATH.
install_python_tools() {
    local venv
    venv=$(realpath -m "${CARGO_TARGET_DIR:-target}/venv")
    [[ -x $venv/bin/pip ]] || in_turn python3 -m venv "$venv"
    in_turn "$venv/bin/python" -m pip install --quiet --disable-pip-version-check --requirement .ci/requirements.txt
    export PATH=$venv/bin:$PATH
}

# Puts a C2SP witness by another author last on the PATH. It needs Python 3.12.
install_witness() {
    local place=${XDG_CACHE_HOME:-$HOME/.cache}/blindnotary/witness-0.1.0
    export PATH=$PATH:$place/bin
    [[ ! -x $place/bin/aics-witness ]] || return 0
    rm -rf "$place"
    if python3 -c 'import sys; sys.exit(sys.version_info < (3, 12))'; then
        in_turn python3 -m venv "$place"
    else
        in_turn micromamba create --quiet --yes --prefix "$place" --channel conda-forge python=3.12 pip
    fi
    in_turn "$place/bin/python" -m pip install --quiet --disable-pip-version-check aics-witness==0.1.0 aics-tlog==0.2.1
}

install_nextest() {
    command -v cargo-nextest >/dev/null || in_turn cargo install --quiet --locked cargo-nextest@0.9.143
}

# Puts SeaweedFS, an S3-compatible store, last on the PATH.
install_seaweedfs() {
    local tools=${XDG_CACHE_HOME:-$HOME/.cache}/blindnotary/seaweedfs
    export PATH=$PATH:$tools/bin
    command -v weed >/dev/null || in_turn micromamba create --quiet --yes --prefix "$tools" --channel conda-forge seaweedfs=4.18
}

# ignored_tests FILTER: runs those of the tests that need programs besides Rust.
ignored_tests() {
    install_nextest
    cargo nextest run --workspace --locked --run-ignored only --filterset "$1"
}

# Sets $bin to the folder of the workspace's programs. They are built now, unless .ci/run has done that.
build_programs() {
    [[ -n ${BLINDNOTARY_BIN_DIR:-} ]] || cargo build --workspace --locked
    bin=$(realpath "${BLINDNOTARY_BIN_DIR:-${CARGO_TARGET_DIR:-target}/debug}")
    export BLINDNOTARY_BIN_DIR=$bin
}
