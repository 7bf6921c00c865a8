# install-renames-over-a-mapped-file: on Windows a release could not replace its hard link

- **State:** fixed
- **Test:** `crates/store/tests/store/release.rs::writing_over_the_shipped_file_leaves_the_installed_release_alone`
- **Found by:** a model that ran the tests under Wine

`install` still had the shipped file mapped when it renamed the copy over a link to that file. It now drops the mapping first. The test failed only under Wine.
