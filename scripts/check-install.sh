#!/usr/bin/env bash
# Installs the last commit outside the checkout, with `cargo install --git` and from a release archive, and runs
# the demo from each. It builds the release profile from nothing, so it is not part of ./test.sh.
set -euo pipefail

repo=$(cd "$(dirname "$0")/.." && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

cargo install --locked --git "file://$repo" --rev "$(git -C "$repo" rev-parse HEAD)" --root installed kestrel
installed/bin/kestrel demo --for 90

archive=$("$repo/scripts/release.sh" --out dist --binary installed/bin/kestrel)
rm -r installed
(cd dist && shasum -a 256 --check ./*.sha256)
mkdir unpacked
tar -C unpacked --strip-components 1 -xzf "$archive"
unpacked/kestrel demo --for 90
echo "Both installations ran the demo."
