# root-keys-silence-the-monitors: after `keys init`, nodes take no reports of monitors with another file

- **State:** fixed
- **Test:** `tests/operator/keys.rs::nodes_with_the_earlier_file_still_follow_a_network_that_has_got_root_keys`
- **Found by:** a model that tested the operator's tools

**Cause.** `keys init` raised the roster's number, and signed no roster. A report is signed for a roster's number, and the two files had different ones.

**Fix.** A roster's number rises only with a signed roster. `keys init` changes the root keys and nothing else.

The test pins the number. The case on real processes, which showed the rest, now passes.
