# backup-called-unwritten-is-there: a backup that is said not to be written is there

- **State:** fixed
- **Test:** `crates/os/src/whole.rs::a_failed_sync_says_whether_the_file_is_there`
- **Found by:** a model that tested the writing of files

If the disk failed a sync after the file had got its name, `wallet backup` said "the backup was not written". The whole file was there, with the seed in it.

**Cause.** A failure before the file had its name and one after it gave the same error.

**Fix.** The second has an error of its own, for every file that is written this way: the file is written, but a power cut may lose it. The command still fails. With each of the real command's three syncs failed in turn, the message now agrees with the folder.

The file is not removed, since a failing disk may refuse that too, and it may be the only backup.
