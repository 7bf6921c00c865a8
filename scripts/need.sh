# shellcheck shell=bash

# Installs Debian packages that are missing, given as PROGRAM:PACKAGE.
need() {
  local missing=() pair root=()
  for pair in "$@"; do
    command -v "${pair%%:*}" >/dev/null || missing+=("${pair#*:}")
  done
  [ ${#missing[@]} -eq 0 ] && return
  if ! command -v apt-get >/dev/null; then
    echo "The tests need these programs; please install them: ${missing[*]}" >&2
    exit 1
  fi
  [ "$(id -u)" -eq 0 ] || root=(sudo)
  "${root[@]}" apt-get update
  "${root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install --yes "${missing[@]}"
}

# Debian's Python makes no virtual environments without this package, which has no program.
need_venv() {
  python3 -c 'import ensurepip' 2>/dev/null || need python3-venv:python3-venv
}
