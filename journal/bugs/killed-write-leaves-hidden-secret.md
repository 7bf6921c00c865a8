# killed-write-leaves-hidden-secret: a killed `wallet backup` or `token issue` leaves its secret in a hidden file

- **State:** fixed
- **Test:** `tests/market/seeds.rs::a_killed_backup_leaves_no_file`, `tests/launch/issue.rs::an_issue_that_is_killed_while_it_saves_the_words_leaves_no_file`
- **Found by:** a model that tested Kestrel, as a lead

A backup, the issuer's words and a new key were each written to `.tmpXXXXXX` beside their target, and then renamed. A kill before the rename left that file for good. Only its owner could read it, but nobody would know to delete it with the real one.

On Linux a new file is now written with no name (`O_TMPFILE`), synced, and then linked into its folder. A kill leaves the whole file or nothing. That costs one more sync.

Other systems, and file systems such as FAT, have no such files, and no call links one over a file that exists, as a provider's settings need. There a kill can still leave a private draft. It is now named `kestrel-draft-XXXXXX`, so it shows wherever the file itself would have, and the manual says to delete it.
