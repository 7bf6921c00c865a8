# shellcheck shell=bash
# What the checks of other platforms share. A check sets $target, and reads this in the checkout's root.
# docs/reference/platforms.md says how to use them.

# shellcheck source=scripts/need.sh
. scripts/need.sh

: "${target:?}"
cache=${KESTREL_CROSS_DIR:-${XDG_CACHE_HOME:-$HOME/.cache}/kestrel-cross}
mkdir -p "$cache"
cache=$(cd "$cache" && pwd)
builds=$cache/$target
# The environment of a cargo that builds for the target.
settings=("CARGO_TARGET_DIR=$builds" CARGO_INCREMENTAL=0)

cross() {
  env "${settings[@]}" "$@"
}

# Sets one of cargo's keys for the target, such as RUNNER.
set_for_target() {
  local name=${target^^}
  settings+=("CARGO_TARGET_${name//-/_}_$1=$2")
}

# Finds or installs the standard library for the target. With micromamba that leaves the machine's own
# Rust as it is: cargo builds the library from source, with a copy of the same compiler.
need_rust() {
  [ -d "$(rustc --print target-libdir --target "$target")" ] && return
  local version toolchain
  version=$(rustc --version | cut -d' ' -f2)
  toolchain=$cache/rust-$version
  if [ -d "$toolchain/lib/rustlib/src" ] || { command -v micromamba >/dev/null &&
    micromamba create --quiet --yes --prefix "$toolchain" --channel conda-forge "rust=$version" "rust-src=$version"; }; then
    settings+=("PATH=$toolchain/bin:$PATH" RUSTC_BOOTSTRAP=1 "CARGO_UNSTABLE_BUILD_STD=std,panic_unwind")
  elif ! rustup target add "$target"; then
    echo "This check needs Rust's standard library for $target, which rustup or micromamba can install." >&2
    exit 1
  fi
}

# Lints the whole workspace as the target sees it.
step_lint() {
  cross cargo clippy --target "$target" --workspace --all-targets --locked -- -D warnings
}

# Runs nextest on the crates and the command. It gives each test a process, since threads crawl under Wine.
crates_tests() {
  command -v cargo-nextest >/dev/null || [ -x "$cache/bin/cargo-nextest" ] ||
    cargo install --locked --root "$cache" cargo-nextest
  cross "$(PATH=$PATH:$cache/bin command -v cargo-nextest)" nextest run --target "$target" --locked \
    --workspace --profile emulated "$@"
}

# A check may name tests that its emulator cannot run, as a filter in $beyond_emulator.
step_tests() {
  crates_tests --filterset "not (${beyond_emulator:-none()})"
}

# Traders run the target's program by way of $runner, and providers run this machine's.
step_job() {
  # This builds the program as the tests do, and so shares their build.
  cross cargo test --target "$target" --workspace --locked --test main_job --no-run
  KESTREL_GUEST_RUNNER=${runner:?} KESTREL_GUEST_PROGRAM=$builds/$target/debug/${program:?} \
    cargo test --workspace --locked --test main_job -- --ignored --nocapture
}

# Runs the steps that are named, or all. The check's `start_emulator` comes before any that runs a program.
run_steps() {
  [ $# -gt 0 ] || set -- lint job tests
  local step
  for step; do
    declare -F "step_$step" >/dev/null || { echo "Usage: $0 [lint] [job] [tests]" >&2 && exit 2; }
  done
  need_rust
  if [ "$*" != lint ]; then
    start_emulator
    set_for_target RUNNER "$runner"
  fi
  for step; do "step_$step"; done
  echo "$target passed: $*"
}
