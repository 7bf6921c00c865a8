# windows-renames-are-not-durable: on Windows, a power cut could take back the name of a written file

- **State:** fixed
- **Test:** `crates/os/src/whole.rs::a_failed_sync_says_whether_the_file_is_there`
- **Found by:** a model that read the code against other systems' manuals

Nothing followed a rename there. The store's renames now write through, a backup or a key is flushed again under its new name, and the folder is flushed where the file system allows. The test shows that those flushes are made. No power has been cut under Windows. [Other platforms](../platforms.md) has the options.
