# shorter-heavier-deep-fork: a node never follows a heavier branch whose tip is over 2,016 blocks lower than its own

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/deep_forks.rs::a_heavier_branch_is_followed_though_it_ends_below_the_headers_in_memory`
- **Found by:** a model that tested the core

A branch forked 2,300 blocks down, raised its difficulty, and outweighed the old chain after 48 blocks. The node called its providers `unproven`, and never asked for their headers.

Two rules took a block below the headers in memory to be too light, going by its height. Both are gone: a node asks a provider for such a block, and weighs the branch by the usual search among landmarks.

A provider that is frozen over 2,016 blocks back now costs each start that search, and the check of up to 1,024 headers. The case script passes, with and without its trigger.
