# candidate-outranks-its-release: dpkg took a release for a downgrade from its own candidate

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::dpkg_ranks_a_candidate_below_its_release`
- **Found by:** a model that read the code against other systems' sources

dpkg reads what follows a hyphen as a revision, so it ranked `0.6.0-rc.1` above `0.6.0`. The package's version now has a tilde there. Its file's name is unchanged.
