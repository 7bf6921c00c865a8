//! The `kestrel` binary. Each command has a file of its own.

fn main() {}
