# autostart-mixes-up-data-folders: `autostart` for a second data folder silently replaces the first

- **State:** fixed
- **Test:** `tests/operator/installed.rs::autostart_for_one_data_folder_leaves_anothers_alone`
- **Found by:** a model that read public reports

**Cause.** There is one entry for all folders, and the command never read which folder it starts.

**Fix.** The command reads the entry. It leaves another folder's alone, and `on` refuses and names that. An entry for each folder would also have needed a change of the Windows uninstaller.
