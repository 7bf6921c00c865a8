# second-key-replacement-destroys-old-key: a second `keys replace` overwrites the keys that nodes still follow

- **State:** fixed
- **Test:** `tests/operator/keys.rs::a_second_replacement_overwrites_no_key_that_the_first_has_kept`
- **Found by:** a model that tested the operator's tools

The maintainer replaced the keys, published nothing, put the network file back, and replaced them again.

**Cause.** The kept key's name had only the roster's number, and a rename replaces a file.

**Fix.** A name that is taken gains `.again`.
