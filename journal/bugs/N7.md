# N7: a heavier chain that is much shorter is followed only once it has grown

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/deep_forks.rs::a_heavier_branch_is_followed_though_it_ends_below_the_headers_in_memory`
- **Found by:** a model that read the project's journal and docs

This is [shorter-heavier-deep-fork](shorter-heavier-deep-fork.md), as the journal had noted it before a tester showed it.
