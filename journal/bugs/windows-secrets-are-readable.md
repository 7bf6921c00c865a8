# windows-secrets-are-readable: on Windows, other accounts could read secrets outside the profile

- **State:** fixed
- **Test:** `crates/os/src/windows.rs::a_private_file_inherits_nothing_from_a_folder_that_is_open_to_everyone`
- **Found by:** a model that read the code against other systems' manuals

Files inherited their folder's access list, and a folder under `C:\` is open to every account. A private file now has a list of its own from the moment that it exists. Files that an earlier build wrote keep theirs. The test runs under Wine. [Other platforms](../platforms.md) has the options.
