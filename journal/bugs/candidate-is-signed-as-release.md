# candidate-is-signed-as-release: `release sign` signs a leftover release candidate as the release

- **State:** fixed
- **Test:** `tests/operator/downloads.rs::a_leftover_candidate_is_not_signed_as_the_release`
- **Found by:** a model that tested the operators' tools

**Cause.** A candidate's name begins as the release's does.

**Fix.** The version must be followed by the installer's name or a processor's. A list of pre-release words would have missed others.
