# hard-link-clone-is-no-copy: a clone of hard links that was put back passed for the original

- **State:** fixed
- **Test:** `crates/store/tests/journal_copies.rs::a_hard_linked_clone_is_a_copy_and_its_original_never_becomes_one`
- **Found by:** a model that tested the operators' tools

A folder that was saved with `cp -al` later took the original's place. The node sold a withdrawn quote, and gave one address to two payers.

**Cause.** A copy was told by its marker's time of birth or id, and a hard link shares both.

**Fix.** The marker's name also says in which folder it was written. A folder keeps that identity when it is moved. Files that are moved into another folder now open as a copy, once.

| Option | Result |
|---|---|
| **Name the folder** | Chosen. It changes no shared file |
| Count the marker's links | The live folder is a copy for as long as its backup exists, and the clone is none once the original is deleted |
| Have the original spoil the shared marker | A closed file would change, and a clone that is only tried out would spoil the live one's |

Links that return to the very folder which they were made from needed [a further fix](hard-links-back-in-their-own-folder.md).
