# votes-file-has-no-checksum: one flipped bit in `votes.json` keeps a node unsynced beside an honest provider

- **State:** fixed
- **Test:** `crates/node/src/driver/votes.rs::no_flipped_bit_passes_for_another_record`
- **Found by:** a model that tested the core, on real processes; no release had it

A bit of the saved work flipped while the node was off. With two of three providers down, it then took the third for stale. Another bit would have lost a no.

**Cause.** The node believed any file that parsed.

**Fix.** The file has a checksum, and a damaged one counts as unreadable.
