# Faults that similar systems have met

A survey of the issue threads of Bisq, ord, Counterparty, Omni and the SLP wallets gave thirteen kinds of fault. This maps
each to the tests that would fail if Kestrel had it. `cargo test --workspace NAME` runs one.

| Kind | Tests |
|---|---|
| All providers have the same bug, and nodes resync for ever | `a_ledger_hash_that_nobody_shares_is_a_conflict_with_one_revalidation`; scenarios `conflict` and `all-lie` |
| A provider answers but is behind | `thirteen_laggards_hold_a_node_back_for_a_bounded_time`, `thirteen_quiet_intervals_end_the_sync` |
| Catch-up ends after one batch, or a burst of blocks stalls it | `a_burst_of_blocks_longer_than_two_batches_of_headers_is_followed_to_its_end`; scenarios `rough-chain` and `weeks-away` |
| A snapshot's files disagree after a crash | `the_files_of_one_snapshot_cannot_disagree`, `a_power_cut_at_any_step_leaves_the_newest_complete_snapshot` |
| Each block costs more as history grows | `snapshots_thin_with_age_and_neither_disk_nor_writes_grow_with_history`, `a_snapshot_writes_only_what_changed`. `kestrel lab history` measures the time, which no test asserts |
| An unknown amount reads as zero | `nothing_is_confirmed_after_a_sleep_until_a_provider_is_heard_again`, `nothing_is_signed_or_confirmed_unless_synced`, `a_history_that_is_still_being_searched_gives_no_wrong_amount` |
| No snapshot is usable after a reorganisation | `a_node_that_wakes_on_a_dead_fork_goes_back_to_its_newest_snapshot_on_the_live_one`, `a_reorganisation_deeper_than_every_snapshot_goes_back_to_the_anchor`, `with_every_file_gone_the_node_starts_from_the_genesis` |
| The ledger depends on how the node got there | `every_route_gives_the_same_ledger_and_the_same_release`, `two_unlike_nodes_build_the_same_bytes_and_verify_accepts_only_those` |
| A block counts twice, or hashes depend on the word size | `a_block_is_never_applied_twice_or_out_of_turn`, `the_published_vectors_are_what_the_code_gives` |
| The wallet spends tokens as plain coin, or more than it holds | `token_outputs_are_never_spent_as_plain_coin`, `inputs_with_no_tokens_or_too_few`, `anything_else_moves_nothing_and_the_owner_keeps_the_tokens` |
| Tokens leave an unspent output just before a swap | `a_false_proof_moves_nothing`, `a_transfer_does_the_same_on_every_fork`, `inputs_that_are_freshly_recovered` |
| A void transfer that was mined reads as received | `a_mined_but_invalid_transfer_is_not_shown_as_received` |
| A higher fee displaces a pending swap | `replacement_by_fee` |

## What the mapping found

No test outside the long scenarios fetched more than one batch of headers, and the scripted providers ignored the
batch's limit. They keep to it now, and the node passed the new test unchanged.

Kestrel did have one of these faults: a wallet in the middle of a restore showed unknown amounts as zero. The
[independent check](independent-check.md) found it.

A test on one word size says nothing about another. The tests of `kestrel-chain`, `kestrel-ledger` and `kestrel-store`,
with the published vectors, have also passed, last at `adfaeb4`, with `--target i686-unknown-linux-gnu`. `./test.sh` does not repeat that.
