# comment-is-taken-for-checksum: A `#` note after a descriptor is taken for its checksum

- **State:** fixed
- **Test:** `crates/wallet/src/keys/descriptor.rs::descriptors_are_read_as_people_keep_them`
- **Found by:** a model that checked outside systems

**Cause.** Lines are joined, so the next note's `#` stood straight after a descriptor.

**Fix.** A `#` begins a checksum only if eight of a checksum's letters follow it with no space.
