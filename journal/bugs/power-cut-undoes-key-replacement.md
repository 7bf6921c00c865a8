# power-cut-undoes-key-replacement: a power cut after `keys replace` brings the stolen key files back

- **State:** fixed
- **Test:** `tests/operator/keys.rs::a_replacement_finishes_one_that_stopped_before_it_had_moved_its_keys`. Only the case with a loop device shows the missing sync
- **Found by:** a model that tested the operator's tools

**Cause.** The command renamed the keys and never synced the folder. A repeat then deleted the `.new` files, which were the only copies of the keys that the network file named.

**Fix.** The folder is synced after each move. The command first installs any waiting key that the network file names.
