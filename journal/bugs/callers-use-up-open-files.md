# callers-use-up-open-files: one address's callers use up a provider's open files

- **State:** fixed
- **Test:** `tests/operator/open_files.rs::callers_leave_a_provider_the_files_that_it_needs`
- **Found by:** a model that tested the core

Under a limit of 4,096 files the table of 8,192 visitors never filled, so nobody gave way, and the provider could not read its full node's cookie.

TCP callers now share three quarters of the limit that the process gets, and the address with the most gives way.

The case that first showed it passes, with its trigger and without.
