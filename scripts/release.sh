#!/usr/bin/env bash
# Builds a release archive for this machine's platform, and prints its path.
#
#   scripts/release.sh [--out DIR] [--binary FILE] [--network FILE [--snapshot FILE]]
#
# --binary packs a binary that is already built. A token's maintainer adds the network file and its snapshot.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
out=$repo/target/dist binary='' network='' snapshot=''
fail() { echo "release.sh: $1" >&2; exit 2; }
while [ $# -gt 0 ]; do
  [ $# -ge 2 ] || fail "$1 needs a value; the top of this script lists the options"
  case $1 in
    --out) out=$2 ;;
    --binary) binary=$2 ;;
    --network) network=$2 ;;
    --snapshot) snapshot=$2 ;;
    *) fail "unknown option $1" ;;
  esac
  shift 2
done
[ -z "$snapshot" ] || [ -n "$network" ] || fail "--snapshot needs the --network file that pins it"

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
if [ -z "$binary" ]; then
  cargo install --locked --path "$repo" --root "$work/built" >&2
  binary=$(echo "$work"/built/bin/kestrel*)
fi
version=$("$binary" --version)
target=$(rustc -vV | sed -n 's/^host: //p')
name=kestrel-${version##* }-$target
stage=$work/$name

mkdir -p "$stage/completions" "$out"
cp "$binary" "$stage/"
cp -R "$repo"/{README.md,LICENSE,docs,packaging,scenarios} "$stage/"
"$binary" completions bash >"$stage/completions/kestrel.bash"
"$binary" completions zsh >"$stage/completions/_kestrel"
"$binary" completions fish >"$stage/completions/kestrel.fish"
if [ -n "$network" ]; then
  # This fails unless every provider has signed, since nodes would then replay the whole history.
  if grep -Eq '^[[:space:]]*\[?release[]. =]' "$network"; then
    "$binary" snapshot gather --network "$network" >&2
  fi
  cp "$network" "$stage/network.toml"
fi
if [ -n "$snapshot" ]; then
  "$binary" snapshot verify --network "$network" "$snapshot" >&2
  # A node looks for this name beside its network file.
  cp "$snapshot" "$stage/release.snapshot"
fi
"$binary" provider prover-builds | while read -r file features; do
  # With --target, the features stay out of the build scripts, which must run on this machine.
  RUSTFLAGS="-C target-feature=$features" cargo install --locked --force --target "$target" \
    --path "$repo/crates/prover" --root "$work/prover" >&2
  cp "$work"/prover/bin/kestrel-prover* "$stage/$file"
done
chmod -R a+rX "$stage"

tar -C "$work" -czf "$out/$name.tar.gz" "$name"
(cd "$out" && shasum -a 256 "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$out/$name.tar.gz"
