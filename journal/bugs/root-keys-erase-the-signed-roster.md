# root-keys-erase-the-signed-roster: after `keys init`, no host can hand an absent trader the current roster

- **State:** fixed
- **Test:** `tests/operator/keys.rs::nodes_with_the_earlier_file_still_follow_a_network_that_has_got_root_keys`
- **Found by:** a model that tested the operator's tools

**Cause.** `keys init` raised the roster's number, and signed no roster. Every host with the new file discarded the last signed roster, whose number was now below its file's.

**Fix.** A roster's number rises only with a signed roster. `keys init` changes the root keys and nothing else.

The test pins the number. The case on real processes, which showed the rest, now passes.
