# highest-roster-number-is-final: One roster from a stolen key stops every node for good

- **State:** fixed
- **Test:** `tests/operator/keys.rs::two_root_keys_end_the_theft_of_both_other_keys`
- **Found by:** a model that tried the product as a maintainer

A roster with the number 4294967295 and one absent provider left every node unsynced, and nothing could replace it.

**Cause.** Nodes took any higher number from the one key, which no other key could replace.

**Fix.** [Root keys](../root-keys.md). A network from before 0.7.0 has the bug until its maintainer runs `kestrel keys init`, and ships that file.
