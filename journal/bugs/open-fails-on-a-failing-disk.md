# open-fails-on-a-failing-disk: `kestrel open` and `start` fail on a full or read-only disk

- **State:** fixed
- **Test:** `tests/operator/installed.rs::the_page_opens_although_the_folder_takes_no_lock_log_or_link`
- **Found by:** a model that tested the operators' tools

**Cause.** `start` had to write its lock and its log in the data folder, and `open` its link.

**Fix.** `start` goes without its lock. The log and the link go into private temporary files.
