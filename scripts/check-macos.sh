#!/usr/bin/env bash
# Compiles and links the program for an Apple-silicon Mac, with Zig as the C compiler. Apple's libraries
# are empty stand-ins, so a missing symbol goes unnoticed: don't release the result.
set -euo pipefail
cd "$(dirname "$0")/.."
target=aarch64-apple-darwin
# shellcheck source=scripts/cross.sh
. scripts/cross.sh

if [ ! -x "$cache/zig/bin/cargo-zigbuild" ]; then
  need_venv
  python3 -m venv --clear "$cache/zig"
  "$cache/zig/bin/pip" install --quiet --disable-pip-version-check cargo-zigbuild==0.25.1 ziglang==0.17.1
fi
PATH=$cache/zig/bin:$PATH
need_rust

stand_ins=$cache/apple-libraries
stand_in() {
  mkdir -p "$(dirname "$stand_ins/$1")"
  printf -- "--- !tapi-tbd\ntbd-version: 4\ntargets: [ arm64-macos ]\ninstall-name: '%s'\n...\n" "$2" >"$stand_ins/$1"
}
stand_in libobjc.tbd /usr/lib/libobjc.A.dylib
for name in CoreFoundation Foundation SystemConfiguration; do
  stand_in "$name.framework/$name.tbd" "/System/Library/Frameworks/$name.framework/$name"
done

# Nothing runs the result, so nothing is optimised.
cross cargo-zigbuild rustc --target "$target" --locked --no-default-features --bin kestrel \
  --config profile.dev.opt-level=0 --config 'profile.dev.package."*".opt-level=0' \
  --config profile.dev.package.kestrel-proof.opt-level=0 \
  -- -L "$stand_ins" -L "framework=$stand_ins" -C link-arg=-Wl,-undefined,dynamic_lookup
echo "$target builds."
