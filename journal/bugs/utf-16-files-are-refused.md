# utf-16-files-are-refused: files that PowerShell saved could not be read

- **State:** fixed
- **Test:** `src/trade/secret.rs::words_and_large_backups_are_read_as_powershell_saves_them`
- **Found by:** a model that read the code against other systems' manuals

`>` in PowerShell 5.1 writes UTF-16. Every text file that a user gives now goes through one call of `encoding_rs`, which honours a byte-order mark. The page reads a backup with `FileReader`, which does the same.
