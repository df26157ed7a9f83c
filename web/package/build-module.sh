#!/usr/bin/env bash
# Builds one of the WebAssembly modules and its bindings, into wasm/:
#
#   module    the npm package's
#   flow      a smaller one that only hosts a borrower's flow, for apps and for Firefox's extension
#   threads   the same with shared memory, for Chromium's extension
#
# BLINDNOTARY_STABLE=1 does without the compiler's unstable options. The first two are then larger
# (journal/browser-last-pass.md), and the last is left out. Chromium's extension carries the second instead, which takes
# two to three times as long over a large page (journal/browser-threads.md).
set -euo pipefail
cd "$(dirname "$0")"
options=()
[[ $1 == module ]] || options+=(--no-default-features)
[[ $1 != threads ]] || rm -rf wasm/threads
if [[ -z ${BLINDNOTARY_STABLE:-} ]]; then
    export RUSTC_BOOTSTRAP=1
    options+=(--config ../../.cargo/unstable.toml)
    case $1 in
    flow) options+=(-Zbuild-std-features=optimize_for_size) ;;
    threads) options+=(--config ../../.cargo/threads.toml) ;;
    esac
elif [[ $1 == threads ]]; then
    exit 0
fi
cargo build --profile "$1" "${options[@]}" --package blindnotary-wasm --target wasm32-unknown-unknown --target-dir ../../target

bind=(wasm-bindgen --target web --out-name blindnotary "../../target/wasm32-unknown-unknown/$1/blindnotary_wasm.wasm")
case $1 in
module) "${bind[@]}" --remove-name-section --out-dir wasm ;;
threads) "${bind[@]}" --remove-name-section --out-dir wasm/threads ;;
flow)
    "${bind[@]}" --out-dir wasm/flow
    # Like functions compress better side by side. Their names say something of that, and their bytes more.
    file=wasm/flow/blindnotary_bg.wasm
    wasm-opt -s 2 -ol 2 --duplicate-function-elimination --dae --simplify-locals --coalesce-locals --code-folding \
        --remove-unused-brs --remove-unused-names --merge-blocks --rse --coalesce-locals --reorder-locals --vacuum \
        --duplicate-function-elimination --reorder-functions-by-name "$file" --output "$file"
    tsx ../name-functions.ts "$file"
    # With these levels it also keeps values on the stack as it writes the file.
    wasm-opt -s 2 -ol 2 --reorder-functions-by-name "$file" --output "$file"
    # An app carries it with gzip, and Zopfli's is a twentieth smaller than zlib's.
    node -e 'require("@gfx/zopfli").gzipAsync(fs.readFileSync(0), { numiterations: 5 }).then((it) => process.stdout.write(it))' \
        <"$file" >"$file.gz"
    ;;
esac
