# moved-endings-are-lost: Copying `endings-*` onto a rebuilt provider silently loses the endings that it has taken since

- **State:** fixed
- **Test:** `crates/provider/src/register.rs::files_that_are_copied_onto_another_folder_add_to_its_records`
- **Found by:** a model that tested the operators' tools

An operator rebuilt a provider, which then took an ending, and afterwards copied the old `endings-*` files in. The newer offer never ended, and nothing was logged.

**Cause.** Every provider's journal had the same file names, so the copy overwrote it.

**Fix.** Each start writes a journal with a name of its own, and moves every other journal of the kind into it. A running provider takes in copied files once they have stood still for a block. A damaged journal no longer keeps it from taking new endings.

**Cost.** Each start writes the endings anew, which is at most 20 MB. Release 0.5.0 does not read the new names.
