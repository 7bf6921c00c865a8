# autostart-off-misses-own-folder: `autostart off` left the entry of its own folder, if that was spelt otherwise

- **State:** fixed
- **Test:** `tests/operator/installed.rs::autostart_knows_its_folder_by_any_path`
- **Found by:** a model that tested the operators' tools

The fix of [autostart-mixes-up-data-folders](autostart-mixes-up-data-folders.md) looked for the folder's spelling in the entry, so a link or a `..` made it another's. The entry's folder is now read back, and both paths are resolved.
