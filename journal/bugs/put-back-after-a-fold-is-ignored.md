# put-back-after-a-fold-is-ignored: a folder that is put back is ignored once the other journal has been folded

- **State:** fixed
- **Test:** `crates/store/tests/journal_put_back.rs::a_copy_that_went_its_own_way_opens_though_the_other_journal_was_folded`
- **Found by:** a model that tested the operators' tools

A laptop's copy, with a label and a withdrawal, was put back over the desktop's folder. The desktop's journal opened, with no notice.

**Cause.** Earlier segments counted only if their first record differed, and any marker with a lower batch number was taken for folded in.

**Fix.** A chain is part of another's past only if that one replaced it or has all its records. See [the design](../two-journals.md).
