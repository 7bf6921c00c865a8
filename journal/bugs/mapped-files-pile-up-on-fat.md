# mapped-files-pile-up-on-fat: on a FAT drive, Windows kept dead files until the next start

- **State:** fixed
- **Test:** `crates/os/src/file.rs::a_file_in_use_loses_its_name_at_once_and_its_room_at_a_later_removal`
- **Found by:** a model that read the code against other systems' manuals

Windows can't remove a mapped file there. Such a file is now renamed to `kestrel-removed-*`, and each later removal in the folder tries those again. The test imitates the refusal.
