# upgrade-loses-votes: an unreleased build's `votes.json` could not be read

- **State:** fixed
- **Test:** `crates/node/src/driver/votes.rs::a_record_without_a_least_time_is_read`
- **Found by:** a model that tried to break a fix

The record had gained `least_time_s`, which now has a default. No release wrote that file.
