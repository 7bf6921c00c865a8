# pem-with-byte-order-mark-stops-node: a PEM file with a byte order mark stops the node

- **State:** fixed
- **Test:** `crates/node/src/api/tls/certificate.rs::files_are_read_as_windows_tools_save_them`
- **Found by:** a tester of 0.7.0

The node refused to start, and said that a good file held no certificate.

**Cause.** The files were read as raw bytes.

**Fixed.** They are decoded like every other text file.
