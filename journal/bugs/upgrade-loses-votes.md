# upgrade-loses-votes: an unreleased build's `votes.json` could not be read

- **State:** fixed
- **Test:** None, since the field is gone
- **Found by:** a model that tried to break a fix

The record had gained `least_time_s`, and had no default for it. No release wrote that file. [The least time](../clock.md) has since been removed, and is ignored where a record has it.
