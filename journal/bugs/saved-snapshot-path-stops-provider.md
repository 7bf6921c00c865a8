# saved-snapshot-path-stops-provider: a provider won't start once the snapshot that `init` found is deleted

- **State:** fixed
- **Test:** `tests/operator/init.rs::a_provider_takes_the_snapshot_beside_the_newest_network_file_and_then_needs_neither_folder`
- **Found by:** a model that tested the core

With the download folder gone, a provider whose own copy of the release was damaged exited at every start. `init` had saved the path, and a missing snapshot was an error.

A path from the settings file is now ignored if it leads nowhere, and the provider fetches the release. One that is given by flag or variable is still an error.
