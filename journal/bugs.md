# Bugs

The index of every known bug: 14 open, 20 fixed in part, 27 no fix possible, 17 not a bug, 1,268 fixed. Models found all of them. The test of an open bug is expected to fail. The manual states what remains of each that is fixed in part. [Leads](leads.md) has what is only suspected.

| Id | State | File | Test |
|---|---|---|---|
| K20 | open | [K20.md](bugs/K20.md) | none can run: the tests have only Linux |
| K4 | open | [K4.md](bugs/K4.md) | `crates/wallet/tests/trading/upgrading.rs::a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_taken_all_its_coin`, `crates/wallet/tests/trading/reserves.rs::a_locked_wallet_ends_an_offer_though_a_fork_has_taken_all_the_coin_that_it_had` and `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_whose_cancellation_was_paid_from_a_purchase_that_loses`. `a_locked_wallet_ends_an_offer_with_no_reserve_though_a_fork_has_left_it_nothing_else` is expected to fail |
| N14 | open | [N14.md](bugs/N14.md) | `crates/wallet/tests/trading/fees.rs::tokens_that_a_huge_transaction_has_detached_can_be_recovered`, `crates/wallet/tests/trading/fees.rs::no_recovery_is_signed_that_is_too_large_to_relay_and_it_holds_up_no_other` |
| N16 | open | [N16.md](bugs/N16.md) | `crates/wallet/tests/trading/disk_faults.rs::a_strangers_large_transaction_adds_little_to_a_backup` |
| N27 | open | [N27.md](bugs/N27.md) | `crates/wallet/tests/trading/figures/totals.rs::no_provider_learns_that_two_addresses_are_one_wallets` |
| dead-providers-hold-node-for-400-blocks | open | [dead-providers-hold-node-for-400-blocks.md](bugs/dead-providers-hold-node-for-400-blocks.md) | `crates/protocol/tests/rules/noes.rs::providers_that_die_on_the_losing_side_of_a_fork_hold_a_node_for_110_blocks_at_most` |
| failed-orders-key-outlives-it | open | [failed-orders-key-outlives-it.md](bugs/failed-orders-key-outlives-it.md) | `crates/wallet/tests/trading/preview_keys.rs::a_restored_wallet_refuses_the_key_of_a_failed_order_whose_coin_is_still_free` |
| headers-are-fetched-many-times-on-thin-line | open | [headers-are-fetched-many-times-on-thin-line.md](bugs/headers-are-fetched-many-times-on-thin-line.md) | `lab/model/tests/thin_lines.rs::a_wake_after_nearly_empty_blocks_does_too` |
| late-heartbeats-jam-the-fleet | open | [late-heartbeats-jam-the-fleet.md](bugs/late-heartbeats-jam-the-fleet.md) | `lab/model/tests/overload.rs::a_full_fleet_is_synced_within_a_minute_of_a_jams_end` and `crates/protocol/tests/rules/jams.rs::a_fleet_whose_swarm_is_late_and_loses_a_quarter_of_its_packets_swamps_no_provider` are expected to fail. They show the calls. [A script](attempts/jam-timing.py) shows the stall on real processes |
| migration-bars-restored-exports | open | [migration-bars-restored-exports.md](bugs/migration-bars-restored-exports.md) | `crates/wallet/tests/trading/reach.rs::a_restored_copy_exports_after_a_migration_that_an_older_release_signed` |
| orders-fill-providers-lines | open | [orders-fill-providers-lines.md](bugs/orders-fill-providers-lines.md) | `lab/model/tests/overload.rs::orders_are_bought_at_three_times_the_fleets_rate` is expected to fail |
| recovery-is-not-relayed-by-default | open | [recovery-is-not-relayed-by-default.md](bugs/recovery-is-not-relayed-by-default.md) | `crates/wallet/tests/trading/fees.rs::a_recovery_fits_the_data_output_that_default_full_nodes_relay` |
| split-repeats-change-address | open | [split-repeats-change-address.md](bugs/split-repeats-change-address.md) | `crates/wallet/tests/trading/outputs.rs::each_part_of_a_split_has_its_own_address` and `over_twenty_unmined_transfers_each_have_their_own_address_for_token_change`, and `payments_from_an_unmined_split_of_twenty_have_their_own_change_addresses`. `over_twenty_unmined_payments_each_have_their_own_change_address` is expected to fail |
| strangers-dust-bars-restored-exports | open | [strangers-dust-bars-restored-exports.md](bugs/strangers-dust-bars-restored-exports.md) | `crates/wallet/tests/trading/guesses.rs::a_strangers_dust_on_a_change_key_bars_no_export_of_a_restored_wallet` |
| K12 | fixed in part | [K12.md](bugs/K12.md) | `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_has_pruned_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_pruned_provider_exposes_a_false_proof_with_the_bundle_of_any_other`, `crates/protocol/tests/rules/disputes.rs::a_pruned_provider_wins_if_the_backers_withhold_the_block_or_send_other_bytes`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_returns_late_and_cannot_name_the_false_block_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_late_liar_that_cannot_name_a_block_costs_no_bundle_and_stops_nothing`, `crates/protocol/tests/rules/disputes.rs::one_provider_that_cannot_name_the_false_block_wins_however_many_back_it`, `crates/protocol/tests/rules/disputes.rs::an_honest_provider_that_cannot_answer_its_dispute_in_time_still_wins`, `crates/protocol/tests/rules/disputes.rs::a_provider_that_is_still_blamed_for_an_old_fault_exposes_a_false_proof` |
| burst-bars-honest-providers | fixed in part | [burst-bars-honest-providers.md](bugs/burst-bars-honest-providers.md) | `crates/protocol/tests/rules/bursts.rs::providers_that_trail_a_burst_of_valid_blocks_keep_their_noes`, `crates/protocol/tests/rules/bursts.rs::short_lags_never_add_up_to_a_count`, `crates/protocol/tests/rules/bursts.rs::a_saved_bar_that_no_wait_backs_is_void`. The audit's `storm` with seed 53 broke `invalid_blocks_are_not_confirmed`, and its acts `rough_chain` and `invalid_branches` have the two steps |
| copy-replaces-acknowledged-payment | fixed in part | [copy-replaces-acknowledged-payment.md](bugs/copy-replaces-acknowledged-payment.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`, `crates/provider/tests/together/keys.rs::a_provider_lets_a_disk_image_replace_no_order_but_lets_the_wallet_bump_its_own` and `tests/market/previews.rs::a_bump_replaces_no_payment_of_another_copy` |
| cut-preview-key-pays-twice | fixed in part | [cut-preview-key-pays-twice.md](bugs/cut-preview-key-pays-twice.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key` and `crates/wallet/tests/trading/versions.rs::a_key_that_has_lost_either_end_or_both_is_refused_by_a_wallet_that_never_saw_it` |
| disk-image-pays-bare-key-twice | fixed in part | [disk-image-pays-bare-key-twice.md](bugs/disk-image-pays-bare-key-twice.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key` |
| ended-offer-stays-in-book | fixed in part | [ended-offer-stays-in-book.md](bugs/ended-offer-stays-in-book.md) | `tests/market/absence.rs::an_offer_leaves_the_book_at_its_end_while_its_seller_is_off` |
| fast-clock-waits-at-a-first-start | fixed in part | [fast-clock-waits-at-a-first-start.md](bugs/fast-clock-waits-at-a-first-start.md) | `crates/protocol/tests/rules/monitors.rs::a_node_whose_clock_is_an_hour_fast_syncs_by_itself_beside_providers_and_monitors_that_agree`, `crates/protocol/tests/rules/monitors.rs::trailing_providers_set_no_clock_back_beside_one_monitor_or_against_the_third`, `crates/protocol/tests/rules/age.rs::a_fast_clock_is_cured_at_once_by_its_owner_or_by_being_set` |
| first-lap-restore-repeats-invoice | fixed in part | [first-lap-restore-repeats-invoice.md](bugs/first-lap-restore-repeats-invoice.md) | `crates/wallet/tests/trading/addresses.rs::every_known_copy_refuses_until_it_is_told_where_to_resume` |
| lone-fast-provider-ages-new-block | fixed in part | [lone-fast-provider-ages-new-block.md](bugs/lone-fast-provider-ages-new-block.md) | `crates/protocol/tests/rules/pauses.rs::a_fast_provider_that_is_left_alone_does_not_age_a_block_that_the_node_saw_arrive`, `crates/protocol/tests/rules/pauses.rs::nor_does_it_age_any_block_once_most_of_the_roster_have_shown_it_to_be_fast`, `crates/protocol/tests/rules/pauses.rs::two_fast_providers_that_are_left_alone_age_no_later_block` |
| mined-ancestors-send-search-back | fixed in part | [mined-ancestors-send-search-back.md](bugs/mined-ancestors-send-search-back.md) | `crates/wallet/tests/trading/ancestors.rs::a_liar_bars_no_order_with_the_mined_ancestors_of_a_swap_whose_coins_full_nodes_have`. `nor_with_those_of_a_swap_whose_coins_they_may_lack` is expected to fail |
| old-keys-notice-blocks-roster | fixed in part | [old-keys-notice-blocks-roster.md](bugs/old-keys-notice-blocks-roster.md) | `crates/provider/tests/together/roster.rs::a_notice_by_a_replaced_release_key_keeps_no_roster_from_a_node_with_the_new_key` |
| older-blocks-wait-for-monitors | fixed in part | [older-blocks-wait-for-monitors.md](bugs/older-blocks-wait-for-monitors.md) | `crates/wallet/tests/trading/figures/older.rs::a_provider_that_never_indexes_the_older_blocks_holds_only_the_total` |
| pinned-offer-cannot-be-cancelled | fixed in part | [pinned-offer-cannot-be-cancelled.md](bugs/pinned-offer-cannot-be-cancelled.md) | `crates/wallet/tests/trading/reserves.rs::a_pinned_offer_tells_the_rate_that_cancels_it_and_pays_that_only_if_it_is_named` |
| repeated-key-evicts-later-payments | fixed in part | [repeated-key-evicts-later-payments.md](bugs/repeated-key-evicts-later-payments.md) | `crates/wallet/tests/trading/copies.rs::a_key_that_the_words_repeat_at_a_higher_fee_evicts_no_later_payment_of_the_lost_copy`. `crates/messages/src/submission.rs::a_payment_on_another_output_of_a_lists_part_is_no_part_of_that_list` is expected to fail |
| restored-locked-wallet-loses-cancellation | fixed in part | [restored-locked-wallet-loses-cancellation.md](bugs/restored-locked-wallet-loses-cancellation.md) | `crates/wallet/tests/trading/reserves.rs::a_restored_wallet_that_has_locked_ends_an_offer_whose_cancellation_a_fork_has_undone` |
| split-hides-agreed-tip | fixed in part | [split-hides-agreed-tip.md](bugs/split-hides-agreed-tip.md) | `crates/protocol/tests/rules/unproven.rs::liars_that_name_the_honest_tip_until_a_split_do_not_hide_it` |
| standbys-echo-lying-carrier | fixed in part | [standbys-echo-lying-carrier.md](bugs/standbys-echo-lying-carrier.md) | `crates/market/tests/market/standby.rs::liars_hide_nothing_behind_neighbours_that_have_only_the_same_carriers_or_none` |
| stuck-provider-is-excused | fixed in part | [stuck-provider-is-excused.md](bugs/stuck-provider-is-excused.md) | `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_admits_to_lacking_a_block_is_stale`, `crates/protocol/tests/rules/stale_minority.rs::a_stuck_providers_dissent_does_not_excuse_a_frozen_one` |
| usual-address-is-an-invoices | fixed in part | [usual-address-is-an-invoices.md](bugs/usual-address-is-an-invoices.md) | `crates/wallet/tests/trading/addresses.rs::the_usual_address_is_no_invoices_and_changes_once_paid_until_none_is_left` |
| yes-signs-on-hurried-preview | fixed in part | [yes-signs-on-hurried-preview.md](bugs/yes-signs-on-hurried-preview.md) | `crates/market/tests/market/trading/waits.rs::a_preview_that_leaves_the_honest_provider_behind_is_provisional_and_its_repeat_waits` and `tests/market/slips.rs::yes_repeats_a_provisional_preview_and_signs_nothing_on_one` |
| K10 | no fix possible | [K10.md](bugs/K10.md) | `crates/protocol/tests/rules/age.rs::a_node_whose_providers_are_all_frozen_says_so_within_three_intervals`, `crates/protocol/tests/rules/rounds.rs::a_node_that_has_lost_every_provider_is_unsynced_before_it_can_have_missed_20_s_of_blocks`, `crates/provider/tests/together/contact.rs::a_node_that_has_just_lost_its_providers_signs_no_offer`, `crates/protocol/tests/rules/rounds.rs::a_node_that_is_about_to_sign_asks_a_provider_and_is_unsynced_if_none_answers` |
| K11 | no fix possible | [K11.md](bugs/K11.md) | `crates/protocol/tests/rules/votes.rs::a_tie_of_backers_and_dissenters_is_a_conflict`, `crates/protocol/tests/rules/votes.rs::dissenters_that_are_most_of_those_in_reach_are_not_overruled`, `crates/protocol/tests/rules/votes.rs::backers_that_outnumber_the_honest_get_no_invalid_block_shown` |
| K13 | no fix possible | [K13.md](bugs/K13.md) | `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes`, `crates/protocol/tests/rules/votes.rs::a_block_that_only_silent_providers_oppose_is_shown_as_uncertified_until_one_speaks` |
| K14 | no fix possible | [K14.md](bugs/K14.md) | `crates/market/tests/market/trading/faults/races.rs::a_taker_pays_nothing_if_its_signed_swap_comes_after_the_quote_has_ended` |
| K8 | no fix possible | [K8.md](bugs/K8.md) | `crates/wallet/tests/trading/upgrading.rs::a_restore_finds_tokens_after_any_run_of_unused_keys` |
| K9 | no fix possible | [K9.md](bugs/K9.md) | `crates/protocol/tests/rules/rounds.rs::a_stale_majority_does_not_end_the_round_of_a_start_or_a_wake`, `crates/protocol/tests/rules/rounds.rs::a_visit_that_was_lost_in_an_outage_does_not_let_a_stale_majority_end_the_round_after_it`, `crates/protocol/tests/rules/rounds.rs::a_node_that_starts_waits_for_the_one_honest_provider_however_slow` |
| N24 | no fix possible | [N24.md](bugs/N24.md) | `crates/market/tests/market/shortlists.rs::a_lying_majority_steers_no_purchase_to_a_worse_row` |
| N25 | no fix possible | [N25.md](bugs/N25.md) | `crates/market/tests/market/trading/faults/liars.rs::one_lying_provider_gets_no_signature_for_a_coin_that_does_not_exist`, `crates/market/tests/market/trading/faults/liars.rs::a_maker_with_real_coins_costs_a_taker_as_much_as_one_with_a_lying_provider` |
| N26 | no fix possible | [N26.md](bugs/N26.md) | None, since the two cases are the same transactions |
| N30 | no fix possible | [N30.md](bugs/N30.md) | `crates/protocol/tests/rules/disputes.rs::one_liar_sends_a_node_back_no_further_than_the_last_block_that_it_showed`, `lab/model/tests/model.rs::liars_who_dispute_true_proofs_cause_no_rollback_and_cost_a_block_each_at_most`, `crates/protocol/tests/rules/disputes.rs::one_liar_cannot_turn_proofs_off` |
| N32 | no fix possible | [N32.md](bugs/N32.md) | `crates/market/tests/market/trading/faults/races.rs::a_slow_taker_that_a_maker_with_one_output_turns_away_is_told_why_and_pays_nothing` |
| N6 | no fix possible | [N6.md](bugs/N6.md) | `crates/protocol/tests/rules/age.rs::a_clock_that_is_slow_by_the_tips_age_does_not_make_it_younger`, `crates/protocol/tests/rules/age.rs::a_slow_clock_makes_no_tip_younger_although_a_frozen_provider_agrees_with_it`, `crates/protocol/tests/rules/age.rs::a_slow_clock_makes_no_tip_younger_although_the_only_provider_in_reach_agrees_with_it` |
| absent-majority-delays-every-block | no fix possible | [absent-majority-delays-every-block.md](bugs/absent-majority-delays-every-block.md) | `lab/model/tests/bad_days.rs::only_the_first_block_waits_for_providers_that_have_gone` |
| batched-deposit-cannot-place-limit-order | no fix possible | [batched-deposit-cannot-place-limit-order.md](bugs/batched-deposit-cannot-place-limit-order.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_live_rest_costs_one_previewed_fee_if_its_coin_came_in_a_large_batch_and_the_next_is_free` |
| buffered-echoes-count-together | no fix possible | [buffered-echoes-count-together.md](bugs/buffered-echoes-count-together.md) | `crates/protocol/tests/rules/splits.rs::backers_that_take_turns_are_never_believed_behind_a_proxy_that_paces_their_bytes`, `crates/protocol/tests/rules/splits.rs::no_pacing_hides_a_turn_that_outlasts_the_lines_delay_by_200_ms` |
| cheap-offer-is-cancelled-anew-below-usual-rate | no fix possible | [cheap-offer-is-cancelled-anew-below-usual-rate.md](bugs/cheap-offer-is-cancelled-anew-below-usual-rate.md) | `crates/wallet/tests/trading/reserves.rs::the_lost_cancellation_of_a_cheap_offer_pays_its_bound_although_the_usual_rate_is_more` |
| dead-providers-no-holds-node | no fix possible | [dead-providers-no-holds-node.md](bugs/dead-providers-no-holds-node.md) | `crates/protocol/tests/rules/noes.rs::a_provider_that_lacked_a_block_and_died_holds_a_node_until_it_trails_by_102` |
| disk-image-forgets-unsent-orders | no fix possible | [disk-image-forgets-unsent-orders.md](bugs/disk-image-forgets-unsent-orders.md) | None, since the two worlds give the node the same bytes |
| dropped-provider-costs-upgrade-its-ledger | no fix possible | [dropped-provider-costs-upgrade-its-ledger.md](bugs/dropped-provider-costs-upgrade-its-ledger.md) | `tests/open-bugs/dropped-provider-costs-upgrade-its-ledger.py` |
| evicted-opening-is-never-listed | no fix possible | [evicted-opening-is-never-listed.md](bugs/evicted-opening-is-never-listed.md) | `tests/market/absence.rs::an_offer_whose_dropped_opening_is_mined_is_listed_only_once_its_seller_returns` |
| fast-blocks-outrun-rounds | no fix possible | [fast-blocks-outrun-rounds.md](bugs/fast-blocks-outrun-rounds.md) | `crates/protocol/tests/rules/rounds.rs::a_block_that_comes_during_a_round_waits_for_one_deadline_only`, `crates/protocol/tests/rules/rounds.rs::a_node_stays_synced_under_fast_blocks_while_half_of_the_providers_hang` |
| fast-blocks-unsync-beside-honest-providers | no fix possible | [fast-blocks-unsync-beside-honest-providers.md](bugs/fast-blocks-unsync-beside-honest-providers.md) | `tests/open-bugs/fast-blocks-unsync-beside-honest-providers.py` |
| fast-providers-hold-slow-node | no fix possible | [fast-providers-hold-slow-node.md](bugs/fast-providers-hold-slow-node.md) | `crates/protocol/tests/rules/age.rs::fast_clocks_hold_a_node_only_until_the_next_block_although_its_own_is_slow`, `crates/protocol/tests/rules/age.rs::one_right_clock_among_fast_ones_cannot_be_told_from_a_slow_liar_until_the_next_block` |
| fourth-drop-ends-round | no fix possible | [fourth-drop-ends-round.md](bugs/fourth-drop-ends-round.md) | `crates/protocol/tests/rules/outages.rs::no_number_of_drops_that_the_system_reports_costs_a_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_fourth_drop_of_the_line_costs_no_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_provider_that_hangs_up_before_each_drop_cuts_the_wait_short_only_from_the_fourth` |
| read-only-disk-forgets-noes | no fix possible | [read-only-disk-forgets-noes.md](bugs/read-only-disk-forgets-noes.md) | `crates/protocol/tests/rules/noes.rs::a_new_roster_keeps_the_noes_that_the_disk_lacks`, `crates/node/src/driver/votes.rs::a_folder_that_took_no_writes_has_an_incomplete_record_until_the_next_write`, `crates/node/src/driver/votes.rs::a_mended_disk_passes_its_last_record_for_whole_only_once_the_marker_is_lost` |
| stray-branch-holds-node | no fix possible | [stray-branch-holds-node.md](bugs/stray-branch-holds-node.md) | `crates/protocol/tests/rules/dissent.rs::a_strangers_branch_that_every_provider_lacks_holds_a_node_only_while_it_is_heavier` |
| undone-put-back-opens-wrong-wallet | no fix possible | [undone-put-back-opens-wrong-wallet.md](bugs/undone-put-back-opens-wrong-wallet.md) | `crates/store/tests/journal_put_back.rs::a_put_back_that_is_undone_before_a_start_does_not_open`. `nor_does_one_that_a_copy_which_lost_its_note_has_undone` is expected to fail |
| N35 | not a bug | [N35.md](bugs/N35.md) | `crates/protocol/tests/rules/rounds.rs::a_node_that_wakes_offline_gives_the_rest_a_whole_round_after_the_first_answer`, `crates/protocol/tests/rules/rounds.rs::a_liar_that_keeps_naming_unknown_blocks_extends_no_round` |
| audit-leaves-dissenters-on-a-dead-fork | not a bug | [audit-leaves-dissenters-on-a-dead-fork.md](bugs/audit-leaves-dissenters-on-a-dead-fork.md) | the audit's act `dissenters_side_is_dead` |
| audit-misses-restart-in-place | not a bug | [audit-misses-restart-in-place.md](bugs/audit-misses-restart-in-place.md) | `audit/tests/test_rules.py::test_a_repeated_take_and_a_restart_in_place_break_nothing` |
| audit-takes-repeat-for-new-swap | not a bug | [audit-takes-repeat-for-new-swap.md](bugs/audit-takes-repeat-for-new-swap.md) | `audit/tests/test_rules.py::test_a_repeated_take_and_a_restart_in_place_break_nothing` |
| evicted-payment-reads-pending | not a bug | [evicted-payment-reads-pending.md](bugs/evicted-payment-reads-pending.md) | none |
| left-fork-snapshots | not a bug | [left-fork-snapshots.md](bugs/left-fork-snapshots.md) | `lab/scenario/tests/checker/promises.rs::a_snapshot_on_the_winning_fork_shows_that_a_node_has_left_the_other` |
| max-peers-omits-providers | not a bug | [max-peers-omits-providers.md](bugs/max-peers-omits-providers.md) | none |
| outbid-order-stops | not a bug | [outbid-order-stops.md](bugs/outbid-order-stops.md) | `crates/market/tests/market/trading/losers.rs::an_order_that_is_outbid_after_its_reply_ends_for_free_and_signs_no_more` |
| preview-then-pruning-bars-keys | not a bug | [preview-then-pruning-bars-keys.md](bugs/preview-then-pruning-bars-keys.md) | `crates/wallet/tests/trading/repeats.rs::pruning_after_a_preview_bars_only_bare_keys_and_a_restart_changes_nothing` |
| quote-reads-cancelled-after-fork | not a bug | [quote-reads-cancelled-after-fork.md](bugs/quote-reads-cancelled-after-fork.md) | `crates/wallet/tests/trading/quotes.rs::a_fork_ends_no_quote_unless_it_brings_back_a_fill_that_uses_up_the_rest` |
| refused-cancellation-unbalances-pending | not a bug | [refused-cancellation-unbalances-pending.md](bugs/refused-cancellation-unbalances-pending.md) | `crates/wallet/tests/trading/random_payments.rs::pending_fits_the_items_if_a_payment_of_a_removed_deposit_cannot_be_cancelled` |
| refused-genesis-keeps-its-deposit | not a bug | [refused-genesis-keeps-its-deposit.md](bugs/refused-genesis-keeps-its-deposit.md) | `tests/launch/issue.rs::no_second_genesis_is_signed_while_the_deposit_of_the_first_is_out_of_the_chain` |
| repaired-provider-takes-a-minute | not a bug | [repaired-provider-takes-a-minute.md](bugs/repaired-provider-takes-a-minute.md) | `scenarios/all-lie.toml` |
| restart-ends-order | not a bug | [restart-ends-order.md](bugs/restart-ends-order.md) | `crates/market/tests/market/trading/losers.rs::a_repeat_after_a_restart_adds_no_swap_to_an_order_that_has_lost` |
| unbudgeted-fill-stays-open | not a bug | [unbudgeted-fill-stays-open.md](bugs/unbudgeted-fill-stays-open.md) | `crates/wallet/tests/trading/random_market.rs::an_owner_can_end_a_fill_that_the_fee_budget_cannot` |
| upgrade-cannot-read-restored-wallet | not a bug | [upgrade-cannot-read-restored-wallet.md](bugs/upgrade-cannot-read-restored-wallet.md) | none |
| upgrade-drops-saved-offers | not a bug | [upgrade-drops-saved-offers.md](bugs/upgrade-drops-saved-offers.md) | none |
| G1 | fixed | [G1.md](bugs/G1.md) | `crates/market/tests/market/trading/faults/silence.rs::a_pause_of_the_takers_node_hides_no_maker_and_its_swap_is_not_reported_as_failed`, `tests/market/trading.rs::a_taker_that_crashes_after_signing_cancels_once_it_is_back` |
| G10 | fixed | [G10.md](bugs/G10.md) | `tests/page/consent.js`, "does not carry a row's fee rate over to the next row" |
| G11 | fixed | [G11.md](bugs/G11.md) | `tests/page/consent.js`, "says what a payment to oneself is", `tests/page/making.js`, "lists, splits and merges outputs" |
| G12 | fixed | [G12.md](bugs/G12.md) | `tests/page/consent.js`, "keeps what became of an order in sight until it is confirmed again", and "previews a quote's least part and fee rate, and says that it has ended" |
| G13 | fixed | [G13.md](bugs/G13.md) | `tests/page/secrets.js`, "keeps the lock and no secret after trying an extension, and says that it is needed" |
| G14 | fixed | [G14.md](bugs/G14.md) | `tests/page/secrets.js`, "unlocks a new wallet for a time, and drops its words at a lock or a restart" |
| G15 | fixed | [G15.md](bugs/G15.md) | `crates/provider/tests/together/keys.rs::a_new_wallet_locks_by_itself_and_another_extension_does_not_unlock_it` |
| G16 | fixed | [G16.md](bugs/G16.md) | `tests/page/secrets.js`, "restores words that have a title, with no alarm, and unlocks for a time" |
| G17 | fixed | [G17.md](bugs/G17.md) | `crates/wallet/tests/words.rs::words_on_one_line_or_in_one_column_are_read` |
| G18 | fixed | [G18.md](bugs/G18.md) | `crates/provider/tests/together/keys.rs::a_passphrase_that_would_go_unused_and_a_search_from_the_future_are_refused` |
| G19 | fixed | [G19.md](bugs/G19.md) | `tests/page/shops.js::gives a receipt for all of a long list, and empties the form` |
| G2 | fixed | [G2.md](bugs/G2.md) | `tests/page/consent.js`, "names an order whose dialog was closed, and takes no other until it has ended", `tests/market/limits.rs::a_preview_warns_of_an_order_that_is_under_way` |
| G20 | fixed | [G20.md](bugs/G20.md) | `tests/page/shops.js::gives a receipt for all of a long list, and empties the form` |
| G21 | fixed | [G21.md](bugs/G21.md) | `tests/page/watching.js::watches descriptors, and pays with a PSBT that comes back as a binary file` |
| G22 | fixed | [G22.md](bugs/G22.md) | `tests/page/shops.js::shows no address that has been given a payer's label` |
| G23 | fixed | [G23.md](bugs/G23.md) | `tests/page/paused-quotes.js::changes no quote for a wrong passphrase` |
| G24 | fixed | [G24.md](bugs/G24.md) | `tests/page/figures.js::previews the endings of a limit sale, and says that it ran out` |
| G25 | fixed | [G25.md](bugs/G25.md) | `tests/page/limit-orders.js::shows what has moved in the receipt of a cancellation` |
| G26 | fixed | [G26.md](bugs/G26.md) | `tests/page/paused-quotes.js::unlocks for as long as the quotes that it resumes last` |
| G27 | fixed | [G27.md](bugs/G27.md) | `tests/page/figures.js::keeps a bid when the fee of the offer before it is raised` |
| G28 | fixed | [G28.md](bugs/G28.md) | `tests/page/rough-chain.js::accounts for a mixed list of several transactions, through a fork` |
| G29 | fixed | [G29.md](bugs/G29.md) | `tests/page/figures.js::says how much of two bids that share their coin is in the book` |
| G3 | fixed | [G3.md](bugs/G3.md) | `crates/wallet/tests/trading/changes.rs::a_new_amount_is_refused_if_the_quote_has_traded_since_its_preview` |
| G30 | fixed | [G30.md](bugs/G30.md) | `tests/page/figures.js::resumes an ask although the bid beside it now crosses` |
| G31 | fixed | [G31.md](bugs/G31.md) | `tests/page/figures.js::warns of a limit bid over a lot that is too large for it` |
| G32 | fixed | [G32.md](bugs/G32.md) | `tests/page/figures.js::adds up the fees of a payment that children pay for` |
| G33 | fixed | [G33.md](bugs/G33.md) | `tests/page/figures.js::names each payment's payees after a restore from the words` |
| G34 | fixed | [G34.md](bugs/G34.md) | `tests/page/wording.js::says so if a payment is mined without its higher fee` |
| G4 | fixed | [G4.md](bugs/G4.md) | `crates/wallet/tests/trading/changes.rs::sending_all_is_refused_if_that_is_less_than_its_preview_showed` |
| G5 | fixed | [G5.md](bugs/G5.md) | `tests/page/consent.js`, "gives all that a cancelled offer costs, and says if a buyer was first" |
| G6 | fixed | [G6.md](bugs/G6.md) | `tests/page/consent.js`, "gives all that a cancelled offer costs, and says if a buyer was first", `tests/page/odd-replies.js`, "shows the item and its old fee beside a new one, and what it costs in all" |
| G7 | fixed | [G7.md](bugs/G7.md) | `crates/wallet/tests/trading/guesses.rs::a_sale_has_the_time_of_the_sale_and_not_that_of_its_offer_or_quote` |
| G8 | fixed | [G8.md](bugs/G8.md) | `tests/page/consent.js`, "unlocks for as long as a quote lasts when that is changed" |
| G9 | fixed | [G9.md](bugs/G9.md) | `crates/market/tests/market/trading/faults/silence.rs::a_pause_of_the_takers_node_hides_no_maker_and_its_swap_is_not_reported_as_failed` |
| K1 | fixed | [K1.md](bugs/K1.md) | `crates/wallet/tests/trading/figures/totals.rs::a_receipt_is_not_counted_as_spendable_before_the_spends_beside_it_are_searched` |
| K15 | fixed | [K15.md](bugs/K15.md) | `crates/market/tests/market/trading/faults/ancestors.rs::a_taker_cannot_evade_the_least_fee_rate_with_a_cheap_parent` |
| K16 | fixed | [K16.md](bugs/K16.md) | `crates/wallet/tests/trading/ancestors.rs::a_payment_from_a_deposit_whose_parent_has_lost_ends`, `crates/wallet/tests/trading/ancestors.rs::a_provider_that_invents_or_withholds_ancestors_neither_ends_a_payment_nor_keeps_it_open`, `crates/wallet/tests/trading/ancestors.rs::confirmed_tokens_come_free_of_a_deposit_that_providers_have_dropped`, `crates/provider/tests/together/wallet.rs::a_payment_ends_once_a_fork_has_replaced_the_parent_of_its_deposit` |
| K17 | fixed | [K17.md](bugs/K17.md) | `crates/wallet/tests/trading/cancelling.rs::an_offer_never_names_its_opening` |
| K19 | fixed | [K19.md](bugs/K19.md) | `crates/store/tests/journal_copies.rs::a_last_batch_that_is_cut_off_both_copies_is_reported`, `crates/store/tests/journal_copies.rs::a_lost_last_segment_and_a_copy_from_the_same_run_are_reported` |
| K2 | fixed | [K2.md](bugs/K2.md) | `crates/wallet/tests/trading/figures/forks.rs::a_history_stays_at_its_last_right_block_until_the_search_has_the_sale_that_the_node_skipped`, `crates/wallet/tests/trading/false_proofs.rs::a_history_does_not_pass_a_sale_in_a_proven_block_until_it_lists_it_and_it_then_stays_final` |
| K21 | fixed | [K21.md](bugs/K21.md) | `tests/operator/main.rs::a_provider_proves_in_a_process_of_its_own_within_the_memory_that_it_is_given` |
| K22 | fixed | [K22.md](bugs/K22.md) | `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_parent_that_its_seller_has_spent_again_ends`, `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_withheld_parent_that_a_fork_has_removed_ends`, `crates/wallet/tests/trading/random_market.rs::a_restart_changes_no_item_that_rests_on_what_forks_have_removed`, `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_revived_swap_is_not_called_unsafe` |
| K23 | fixed | [K23.md](bugs/K23.md) | `tests/page/slips.js`, "signs nothing on the second half of a double click or a double tap" |
| K25 | fixed | [K25.md](bugs/K25.md) | None, since it is a fault of the text |
| K26 | fixed | [K26.md](bugs/K26.md) | `lab/model/tests/model.rs::no_lead_makes_a_minoritys_invalid_branch_shown`, `crates/protocol/tests/rules/votes.rs::providers_that_are_heard_and_cannot_be_asked_keep_their_votes` |
| K27 | fixed | [K27.md](bugs/K27.md) | `crates/chain/tests/suite/copies.rs::no_other_bytes_pass_for_a_block` |
| K3 | fixed | [K3.md](bugs/K3.md) | `crates/protocol/tests/rules/signing.rs::a_nonce_is_answered_from_the_tip_that_the_full_node_has_now` |
| K5 | fixed | [K5.md](bugs/K5.md) | `crates/wallet/tests/trading/restoring.rs::amounts_that_need_the_ledger_outlast_a_restart_a_far_lower_block_and_a_replay` |
| K6 | fixed | [K6.md](bugs/K6.md) | `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away` |
| K7 | fixed | [K7.md](bugs/K7.md) | `crates/wallet/tests/trading/figures/older.rs::no_total_lacks_older_coin_while_the_only_honest_provider_indexes_those_blocks` |
| N1 | fixed | [N1.md](bugs/N1.md) | `crates/store/tests/store/damage.rs::replay_never_revives_an_entry_whose_spend_is_misread_as_a_creation` |
| N10 | fixed | [N10.md](bugs/N10.md) | `crates/wallet/tests/trading/guesses.rs::tokens_are_not_called_a_receipt_before_the_search_has_shown_who_paid` |
| N11 | fixed | [N11.md](bugs/N11.md) | `crates/wallet/tests/trading/guesses.rs::a_strangers_payment_to_an_offers_key_is_never_listed_as_an_offer_though_a_provider_is_dead` |
| N12 | fixed | [N12.md](bugs/N12.md) | `crates/provider/tests/together/offers.rs::an_offer_whose_output_was_spent_before_it_was_listed_is_not_shown` |
| N13 | fixed | [N13.md](bugs/N13.md) | `crates/wallet/tests/trading/disk_faults.rs::an_order_is_saved_and_sent_exactly_if_its_reply_says_so` |
| N15 | fixed | [N15.md](bugs/N15.md) | `tests/market/limits.rs::a_restore_takes_the_backup_of_a_swollen_wallet` |
| N17 | fixed | [N17.md](bugs/N17.md) | `lab/model/tests/overload.rs::a_crowd_drains_on_thin_uplinks_under_fast_blocks` |
| N18 | fixed | [N18.md](bugs/N18.md) | `lab/model/tests/overload.rs::a_node_that_is_behind_catches_up_while_full_blocks_fill_the_uplinks` |
| N19 | fixed | [N19.md](bugs/N19.md) | `crates/store/tests/store/snapshots.rs::a_rest_after_a_burst_leaves_its_sorting_to_a_task` |
| N2 | fixed | [N2.md](bugs/N2.md) | `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away` |
| N20 | fixed | [N20.md](bugs/N20.md) | `crates/protocol/tests/wire.rs::the_longest_evidence_of_a_false_proof_fits_a_message` |
| N21 | fixed | [N21.md](bugs/N21.md) | `tests/page/secrets.js`, "gives the program that takes the port next nothing that opens the wallet" |
| N22 | fixed | [N22.md](bugs/N22.md) | `crates/node/src/net/quic/tests.rs::one_address_that_is_shed_keeps_only_itself_off_quic` |
| N23 | fixed | [N23.md](bugs/N23.md) | `crates/protocol/src/net/directory/listings.rs::a_network_group_is_drawn_no_more_often_for_having_many_addresses` |
| N28 | fixed | [N28.md](bugs/N28.md) | `crates/node/src/net/mapping/tests.rs::no_port_is_taken_that_would_outlive_a_crash_for_good` |
| N29 | fixed | [N29.md](bugs/N29.md) | `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_a_block_late_is_not_visited`, `crates/provider/tests/together/tables.rs::wallets_behind_a_relay_do_not_visit_a_provider_without_an_annex` |
| N3 | fixed | [N3.md](bugs/N3.md) | `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away`, `crates/wallet/tests/trading/figures/totals.rs::a_dead_provider_holds_the_total_back_for_45_seconds_and_is_searched_when_it_returns` |
| N31 | fixed | [N31.md](bugs/N31.md) | `crates/protocol/tests/rules/reach/punching.rs::a_maker_whose_peers_are_all_behind_routers_joins_a_dialable_one_and_keeps_it`, `crates/market/tests/market/trading/faults/hosts.rs::a_maker_asks_its_node_for_a_dialable_peer_for_as_long_as_it_has_quotes` |
| N33 | fixed | [N33.md](bugs/N33.md) | `crates/wallet/tests/trading/claims.rs::no_reorganisation_however_deep_overfills_a_quote`, `crates/wallet/tests/trading/making.rs::a_quote_sells_out_although_the_output_of_its_failed_fill_is_gone` |
| N34 | fixed | [N34.md](bugs/N34.md) | `crates/wallet/tests/trading/disk_faults.rs::the_seed_a_backup_and_the_history_need_no_write` |
| N4 | fixed | [N4.md](bugs/N4.md) | `crates/protocol/tests/rules/votes.rs::providers_that_came_back_unnoticed_are_asked_before_a_minoritys_block_is_shown`, `lab/model/tests/model.rs::a_minority_gets_no_invalid_block_shown_under_random_faults` |
| N5 | fixed | [N5.md](bugs/N5.md) | `crates/protocol/tests/rules/votes.rs::repaired_providers_hold_a_block_back_while_they_are_still_blamed`, `crates/protocol/tests/rules/votes.rs::blamed_providers_carry_no_block` |
| N7 | fixed | [N7.md](bugs/N7.md) | `crates/protocol/tests/rules/deep_forks.rs::a_heavier_branch_is_followed_though_it_ends_below_the_headers_in_memory` |
| N8 | fixed | [N8.md](bugs/N8.md) | `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that` |
| N9 | fixed | [N9.md](bugs/N9.md) | `crates/wallet/tests/trading/cheating.rs::a_reorganisation_at_each_step`, `crates/wallet/tests/trading/random_market.rs::a_swap_on_a_withheld_parent_that_a_fork_has_removed_ends` |
| abandoned-reads-stall-the-wallet | fixed | [abandoned-reads-stall-the-wallet.md](bugs/abandoned-reads-stall-the-wallet.md) | `tests/market/revoking.rs::callers_that_hang_up_leave_little_work_behind` |
| absent-provider-lists-cancelled-offer | fixed | [absent-provider-lists-cancelled-offer.md](bugs/absent-provider-lists-cancelled-offer.md) | `tests/market/providers.rs::a_provider_forgets_a_dropped_opening_since_it_may_have_missed_the_cancellation` |
| absent-tips-vouch-after-an-outage | fixed | [absent-tips-vouch-after-an-outage.md](bugs/absent-tips-vouch-after-an-outage.md) | `crates/protocol/tests/rules/stale_minority.rs::providers_that_missed_the_round_after_an_outage_make_no_majority_with_a_stale_minority` |
| absorbed-release-is-vouched-unseen | fixed | [absorbed-release-is-vouched-unseen.md](bugs/absorbed-release-is-vouched-unseen.md) | `crates/store/tests/store/format.rs::a_ledger_that_names_no_origin_is_not_taken_for_a_release_below_its_tables`, `crates/provider/tests/together/release/corrections.rs::a_fork_below_a_release_takes_a_node_back_to_the_true_ledger_that_it_overtook`, `tests/snapshot.rs::build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release` |
| added-proof-revives-withdrawn-quote | fixed | [added-proof-revives-withdrawn-quote.md](bugs/added-proof-revives-withdrawn-quote.md) | `crates/market/tests/market/trading/faults/listings.rs::an_added_proof_does_not_bring_back_a_sheet_whose_tokens_are_spent` |
| added-rung-hides-far-price | fixed | [added-rung-hides-far-price.md](bugs/added-rung-hides-far-price.md) | `crates/market/tests/market/trading/waits.rs::a_ladder_that_gains_a_rung_is_still_warned_of_its_best_price` |
| address-heading-overrules-title | fixed | [address-heading-overrules-title.md](bugs/address-heading-overrules-title.md) | `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names` |
| adopted-offer-loses-its-price | fixed | [adopted-offer-loses-its-price.md](bugs/adopted-offer-loses-its-price.md) | `crates/wallet/tests/trading/preview_keys.rs::an_offer_keeps_its_price_when_another_copys_opening_is_mined` |
| adopted-swap-loses-fee-in-fork | fixed | [adopted-swap-loses-fee-in-fork.md](bugs/adopted-swap-loses-fee-in-fork.md) | `crates/wallet/tests/trading/preview_keys.rs::a_purchase_keeps_its_price_when_another_copys_version_is_mined` |
| adopted-version-adds-its-fee-to-the-price | fixed | [adopted-version-adds-its-fee-to-the-price.md](bugs/adopted-version-adds-its-fee-to-the-price.md) | `crates/wallet/tests/trading/preview_keys.rs::a_purchase_keeps_its_price_when_another_copys_version_is_mined` |
| almost-lapsed-liar-holds-search | fixed | [almost-lapsed-liar-holds-search.md](bugs/almost-lapsed-liar-holds-search.md) | `crates/wallet/tests/trading/figures/liars.rs::a_silent_provider_that_is_always_about_to_lapse_holds_no_search` |
| altered-amount-keeps-offer-unlisted | fixed | [altered-amount-keeps-offer-unlisted.md](bugs/altered-amount-keeps-offer-unlisted.md) | `crates/market/tests/market/trading/faults/listings.rs::a_copy_with_another_amount_does_not_keep_providers_from_listing_an_offer` |
| and-or-heading-is-refused | fixed | [and-or-heading-is-refused.md](bugs/and-or-heading-is-refused.md) | `crates/wallet/tests/trading/batches.rs::a_heading_with_and_or_allows_both_assets` |
| archive-builds-on-false-release | fixed | [archive-builds-on-false-release.md](bugs/archive-builds-on-false-release.md) | `tests/snapshot.rs::a_node_builds_on_no_release_that_it_only_holds` |
| archive-falls-back-on-release | fixed | [archive-falls-back-on-release.md](bugs/archive-falls-back-on-release.md) | `crates/provider/tests/together/release/archives.rs::an_archive_that_loses_its_tables_starts_from_the_genesis_again`, `crates/provider/tests/together/release/archives.rs::an_archive_whose_ledger_began_at_a_release_gets_the_blocks_below_that` |
| archive-moves-onto-undone-release | fixed | [archive-moves-onto-undone-release.md](bugs/archive-moves-onto-undone-release.md) | `crates/provider/tests/together/release/archives.rs::an_archive_does_not_move_onto_an_undone_release` |
| archive-never-mends-its-log | fixed | [archive-never-mends-its-log.md](bugs/archive-never-mends-its-log.md) | `crates/provider/tests/together/history.rs::an_archive_gets_back_the_blocks_that_its_log_has_lost`, `crates/store/tests/store/bundle_log.rs::a_gap_that_is_mended_later_joins_the_blocks_around_it` |
| archive-skips-to-release | fixed | [archive-skips-to-release.md](bugs/archive-skips-to-release.md) | `crates/provider/tests/together/release/archives.rs::an_archive_keeps_the_blocks_under_the_snapshot_that_it_was_given` |
| attest-calls-deep-block-shallow | fixed | [attest-calls-deep-block-shallow.md](bugs/attest-calls-deep-block-shallow.md) | `tests/operator/releases.rs::a_provider_that_logs_no_blocks_signs_a_release_between_its_snapshots` |
| autostart-breaks-relative-paths | fixed | [autostart-breaks-relative-paths.md](bugs/autostart-breaks-relative-paths.md) | `tests/operator/installed.rs::the_node_that_starts_at_login_finds_a_program_that_was_named_by_a_relative_path` |
| autostart-drops-the-proxy | fixed | [autostart-drops-the-proxy.md](bugs/autostart-drops-the-proxy.md) | `tests/operator/installed.rs::the_node_that_starts_at_login_keeps_the_proxy_that_the_environment_gave` |
| autostart-keeps-a-missing-file | fixed | [autostart-keeps-a-missing-file.md](bugs/autostart-keeps-a-missing-file.md) | `tests/operator/installed.rs::autostart_is_not_turned_on_with_settings_that_a_login_could_not_read` |
| autostart-misses-spaced-entry | fixed | [autostart-misses-spaced-entry.md](bugs/autostart-misses-spaced-entry.md) | `tests/operator/installed.rs::autostart_reads_an_entry_with_spaces_around_its_equals_signs` |
| autostart-mixes-up-data-folders | fixed | [autostart-mixes-up-data-folders.md](bugs/autostart-mixes-up-data-folders.md) | `tests/operator/installed.rs::autostart_for_one_data_folder_leaves_anothers_alone` |
| autostart-off-misses-own-folder | fixed | [autostart-off-misses-own-folder.md](bugs/autostart-off-misses-own-folder.md) | `tests/operator/installed.rs::autostart_knows_its_folder_by_any_path` |
| autostart-promises-what-login-lacks | fixed | [autostart-promises-what-login-lacks.md](bugs/autostart-promises-what-login-lacks.md) | `tests/operator/installed.rs::autostart_is_not_turned_on_if_a_login_would_find_no_network`, `tests/operator/installed.rs::the_node_that_starts_at_login_keeps_the_address_and_metering_that_it_was_given` |
| awake-node-keeps-old-fee-rate | fixed | [awake-node-keeps-old-fee-rate.md](bugs/awake-node-keeps-old-fee-rate.md) | `crates/protocol/tests/rules/annexes.rs::a_node_follows_a_fee_rate_that_changes_between_blocks` |
| babblers-keep-stale-node-synced | fixed | [babblers-keep-stale-node-synced.md](bugs/babblers-keep-stale-node-synced.md) | `crates/protocol/tests/rules/questions.rs::a_word_at_an_unproven_tip_keeps_no_node_synced_for_longer`, `crates/protocol/tests/rules/questions.rs::an_answered_probe_earns_its_provider_no_rest_from_the_visit_for_its_header`, `crates/protocol/tests/rules/questions.rs::a_node_whose_relays_fall_silent_has_the_header_as_soon_as_a_probe_names_it` |
| backers-in-turn-carry-a-block | fixed | [backers-in-turn-carry-a-block.md](bugs/backers-in-turn-carry-a-block.md) | `crates/protocol/tests/rules/splits.rs::backers_that_are_in_reach_one_at_a_time_do_not_outvote_a_dissenter` |
| backers-lost-in-a-round-keep-their-votes | fixed | [backers-lost-in-a-round-keep-their-votes.md](bugs/backers-lost-in-a-round-keep-their-votes.md) | `crates/protocol/tests/rules/splits.rs::backers_that_are_lost_before_a_round_calls_do_not_outvote_the_provider_in_reach`, `crates/protocol/tests/rules/splits.rs::no_split_early_in_a_block_round_lets_lost_backers_win`, `crates/protocol/tests/rules/splits.rs::no_split_early_in_a_dissent_round_lets_lost_backers_win`, `crates/protocol/tests/rules/splits.rs::no_split_after_a_block_round_lets_lost_backers_win`, `lab/model/tests/model.rs::backers_that_are_lost_early_in_a_round_do_not_outvote_the_provider_in_reach` |
| background-node-keeps-passphrase | fixed | [background-node-keeps-passphrase.md](bugs/background-node-keeps-passphrase.md) | `tests/operator/installed.rs::no_node_keeps_a_passphrase_in_its_environment` |
| backup-awaits-signer-for-ended-offer | fixed | [backup-awaits-signer-for-ended-offer.md](bugs/backup-awaits-signer-for-ended-offer.md) | `crates/wallet/tests/trading/watching.rs::a_backup_does_not_wait_for_the_signature_of_an_offer_that_has_ended` |
| backup-called-unwritten-is-there | fixed | [backup-called-unwritten-is-there.md](bugs/backup-called-unwritten-is-there.md) | `crates/os/src/whole.rs::a_failed_sync_says_whether_the_file_is_there` |
| backup-calls-cancelled-order-conflicted | fixed | [backup-calls-cancelled-order-conflicted.md](bugs/backup-calls-cancelled-order-conflicted.md) | `crates/wallet/tests/trading/versions.rs::a_backup_calls_an_order_cancelled_once_another_copys_cancellation_is_mined` |
| backup-in-new-folder-stops-first-start | fixed | [backup-in-new-folder-stops-first-start.md](bugs/backup-in-new-folder-stops-first-start.md) | `tests/operator/installed.rs::a_new_folder_that_holds_only_backups_joins_the_packages_network` |
| backup-is-readable-without-passphrase | fixed | [backup-is-readable-without-passphrase.md](bugs/backup-is-readable-without-passphrase.md) | `crates/wallet/src/storage/backup/mod.rs::without_its_passphrase_a_backup_shows_neither_history_nor_keys` |
| backup-to-latin1-folder-panics | fixed | [backup-to-latin1-folder-panics.md](bugs/backup-to-latin1-folder-panics.md) | `tests/market/seeds.rs::a_backup_is_written_under_a_name_that_is_not_utf8` |
| bare-event-number-misses-events | fixed | [bare-event-number-misses-events.md](bugs/bare-event-number-misses-events.md) | `tests/market/providers.rs::a_disk_image_resumes_no_stream_after_an_event_that_it_has_lost` |
| bare-key-is-changed-for-ever | fixed | [bare-key-is-changed-for-ever.md](bugs/bare-key-is-changed-for-ever.md) | `crates/wallet/tests/trading/repeats.rs::an_order_whose_preview_lacked_its_bare_key_is_placed_as_agreed` |
| bare-key-ties-up-the-largest-coin | fixed | [bare-key-ties-up-the-largest-coin.md](bugs/bare-key-ties-up-the-largest-coin.md) | `crates/wallet/tests/trading/repeats.rs::a_small_order_with_a_bare_key_leaves_the_coin_that_a_large_preview_needs` |
| bare-keys-repeat-reads-key-reused | fixed | [bare-keys-repeat-reads-key-reused.md](bugs/bare-keys-repeat-reads-key-reused.md) | `tests/market/kinds.rs::a_bare_key_shows_its_order_to_the_first_dry_run_whatever_fee_and_limit_that_suggested` |
| bare-market-order-is-changed-for-ever | fixed | [bare-market-order-is-changed-for-ever.md](bugs/bare-market-order-is-changed-for-ever.md) | `crates/wallet/tests/trading/repeats.rs::a_bare_key_changes_no_orders_coins` |
| bargain-makes-market-price-far | fixed | [bargain-makes-market-price-far.md](bugs/bargain-makes-market-price-far.md) | `crates/market/src/price.rs::a_bargain_in_the_book_makes_no_swap_at_the_median_far` |
| barred-majority-stays-barred | fixed | [barred-majority-stays-barred.md](bugs/barred-majority-stays-barred.md) | `crates/protocol/tests/rules/votes.rs::a_majority_that_was_barred_in_an_outage_has_a_say_again_once_it_has_caught_up` |
| batch-blanks-restored-amounts | fixed | [batch-blanks-restored-amounts.md](bugs/batch-blanks-restored-amounts.md) | `crates/wallet/tests/trading/batches.rs::two_hundred_payees_are_paid_in_one_block_for_what_the_preview_said` |
| batched-deposit-cannot-bid | fixed | [batched-deposit-cannot-bid.md](bugs/batched-deposit-cannot-bid.md) | `crates/wallet/tests/trading/changes.rs::coin_from_a_batch_that_is_too_large_to_prove_can_bid_after_one_payment` |
| beaten-taker-pays-beside-a-fork | fixed | [beaten-taker-pays-beside-a-fork.md](bugs/beaten-taker-pays-beside-a-fork.md) | `crates/market/tests/market/live.rs::a_share_under_a_lowered_amount_conflicts_with_the_older_ones_that_could_use_it_up` |
| beaten-version-hides-refusal | fixed | [beaten-version-hides-refusal.md](bugs/beaten-version-hides-refusal.md) | `crates/wallet/tests/trading/random_payments.rs::a_payment_shows_its_refused_version_that_was_mined_and_not_the_dearer_one_that_lost` |
| bid-crosses-own-uncancelled-offer | fixed | [bid-crosses-own-uncancelled-offer.md](bugs/bid-crosses-own-uncancelled-offer.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::a_bid_is_compared_with_an_own_offer_whose_cancellation_providers_refuse` |
| big-coinbase-stops-search | fixed | [big-coinbase-stops-search.md](bugs/big-coinbase-stops-search.md) | `crates/wallet/tests/trading/large_blocks.rs::a_large_coinbase_beside_many_deposits_stops_no_search_or_restore` |
| block-hides-best-quote | fixed | [block-hides-best-quote.md](bugs/block-hides-best-quote.md) | `crates/market/tests/market/trading/faults/blocks.rs::an_order_waits_for_the_sheet_of_a_maker_whose_stake_the_last_block_has_spent` |
| book-calls-own-offer-foreign | fixed | [book-calls-own-offer-foreign.md](bugs/book-calls-own-offer-foreign.md) | `tests/market/trading.rs::no_book_calls_an_offer_of_the_wallets_other_copy_a_strangers` |
| book-checks-hold-up-searches | fixed | [book-checks-hold-up-searches.md](bugs/book-checks-hold-up-searches.md) | `crates/provider/tests/together/tables.rs::a_backlog_of_checks_for_books_holds_up_no_search` |
| book-cursor-misleads | fixed | [book-cursor-misleads.md](bugs/book-cursor-misleads.md) | `crates/market/tests/market/trading/faults/listings.rs::the_books_cursor_changes_exactly_when_the_rows_do`, `tests/market/guards.rs::a_long_poll_of_the_book_ends_only_with_a_new_cursor` |
| bot-reprices-owners-quote | fixed | [bot-reprices-owners-quote.md](bugs/bot-reprices-owners-quote.md) | `tests/market/trading.rs::the_example_bot_leaves_its_owners_quote_alone` |
| bot-takes-deposit-for-purchase | fixed | [bot-takes-deposit-for-purchase.md](bugs/bot-takes-deposit-for-purchase.md) | `tests/market/trading.rs::the_example_bot_quotes_both_sides_and_earns_its_margin` |
| bracket-in-title-refuses-list | fixed | [bracket-in-title-refuses-list.md](bugs/bracket-in-title-refuses-list.md) | `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents`, `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused` |
| build-copies-a-refuted-release | fixed | [build-copies-a-refuted-release.md](bugs/build-copies-a-refuted-release.md) | `tests/snapshot.rs::build_refuses_a_ledger_whose_release_is_revoked_or_was_found_false` |
| build-copies-false-entries-after-upgrade | fixed | [build-copies-false-entries-after-upgrade.md](bugs/build-copies-false-entries-after-upgrade.md) | `tests/snapshot.rs::build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release` |
| build-deletes-dot-new-snapshot | fixed | [build-deletes-dot-new-snapshot.md](bugs/build-deletes-dot-new-snapshot.md) | `tests/snapshot.rs::a_build_leaves_a_snapshot_with_a_like_name_alone` |
| build-deletes-network-draft | fixed | [build-deletes-network-draft.md](bugs/build-deletes-network-draft.md) | `tests/snapshot.rs::a_pin_goes_through_a_link_and_spares_the_maintainers_draft` |
| bump-costs-more-than-its-preview | fixed | [bump-costs-more-than-its-preview.md](bugs/bump-costs-more-than-its-preview.md) | `crates/wallet/tests/trading/fees.rs::a_bump_that_was_previewed_as_a_replacement_adds_no_child` |
| bump-evicts-other-copys-payment | fixed | [bump-evicts-other-copys-payment.md](bugs/bump-evicts-other-copys-payment.md) | `crates/wallet/tests/trading/copies.rs::a_backup_replaces_no_payment_that_a_later_order_of_the_original_rests_on` |
| bump-skips-lists-later-parts | fixed | [bump-skips-lists-later-parts.md](bugs/bump-skips-lists-later-parts.md) | `crates/wallet/tests/trading/batches.rs::a_bump_reaches_the_last_part_of_a_list_that_pays_the_wallet_itself` |
| bumped-last-part-reads-unpaid | fixed | [bumped-last-part-reads-unpaid.md](bugs/bumped-last-part-reads-unpaid.md) | `crates/wallet/tests/trading/batches.rs::a_last_part_whose_higher_fee_has_used_up_its_change_is_still_a_part` |
| bumped-limit-buy-bids-across-book | fixed | [bumped-limit-buy-bids-across-book.md](bugs/bumped-limit-buy-bids-across-book.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_bump_of_an_orders_first_swap_stops_the_later_ones_and_promises_nothing` |
| bumped-limit-buy-never-places-anew | fixed | [bumped-limit-buy-never-places-anew.md](bugs/bumped-limit-buy-never-places-anew.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_bump_of_an_orders_first_swap_stops_the_later_ones_and_promises_nothing` |
| bumped-offer-is-not-listed-if-seller-leaves | fixed | [bumped-offer-is-not-listed-if-seller-leaves.md](bugs/bumped-offer-is-not-listed-if-seller-leaves.md) | `tests/market/providers.rs::providers_expect_an_offer_whose_opening_has_got_a_higher_fee` |
| burst-of-orders-hides-maker | fixed | [burst-of-orders-hides-maker.md](bugs/burst-of-orders-hides-maker.md) | `crates/market/tests/market/trading/faults/silence.rs::orders_that_fail_together_hide_a_maker_no_longer_than_one_does`, `crates/protocol/tests/rules/calls.rs::calls_that_a_peer_would_refuse_as_too_many_wait_for_their_turn` |
| busy-hides-placed-order | fixed | [busy-hides-placed-order.md](bugs/busy-hides-placed-order.md) | `crates/node/src/market/under_way.rs::orders_past_the_limit_are_refused_until_one_ends` |
| busy-keys-get-no-opening | fixed | [busy-keys-get-no-opening.md](bugs/busy-keys-get-no-opening.md) | `crates/index/src/tests/searches.rs::the_hits_of_busy_keys_come_in_pages_with_exact_counts_and_each_once`, `crates/wallet/tests/trading/figures/unhelpful.rs::liars_hide_nothing_from_a_wallet_whose_keys_have_more_hits_than_an_opening_holds` |
| busy-maker-waits-for-sockets | fixed | [busy-maker-waits-for-sockets.md](bugs/busy-maker-waits-for-sockets.md) | `crates/protocol/tests/rules/hearings.rs::a_busy_maker_hears_a_provider_as_fast_as_that_answers` |
| busy-makers-swaps-cancelled-after-reorg | fixed | [busy-makers-swaps-cancelled-after-reorg.md](bugs/busy-makers-swaps-cancelled-after-reorg.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_swap_that_is_refused_after_a_fork_has_time_for_its_turn_before_it_is_cancelled` |
| buy-costs-more-than-its-preview | fixed | [buy-costs-more-than-its-preview.md](bugs/buy-costs-more-than-its-preview.md) | `crates/market/tests/market/trading/faults/orders.rs::an_order_that_is_held_to_its_preview_never_does_worse`, `crates/market/tests/market/trading/faults/orders.rs::an_order_trades_no_more_than_its_preview_showed` |
| call-limit-refuses-settle | fixed | [call-limit-refuses-settle.md](bugs/call-limit-refuses-settle.md) | `crates/protocol/tests/rules/calls.rs::calls_that_a_peer_would_refuse_as_too_many_wait_for_their_turn` |
| callers-claim-providers-places | fixed | [callers-claim-providers-places.md](bugs/callers-claim-providers-places.md) | `crates/protocol/tests/rules/shares.rs::a_caller_that_only_names_a_provider_gets_no_place_over_the_cap` |
| callers-use-up-open-files | fixed | [callers-use-up-open-files.md](bugs/callers-use-up-open-files.md) | `tests/operator/open_files.rs::callers_leave_a_provider_the_files_that_it_needs` |
| cancel-adds-unconfirmed-coin | fixed | [cancel-adds-unconfirmed-coin.md](bugs/cancel-adds-unconfirmed-coin.md) | `crates/wallet/tests/trading/cancelling.rs::a_cancellation_that_no_full_node_would_take_is_refused` |
| cancel-all-leaves-no-spare | fixed | [cancel-all-leaves-no-spare.md](bugs/cancel-all-leaves-no-spare.md) | `crates/wallet/tests/trading/unsynced.rs::each_cancellation_has_keys_of_its_own_and_a_spare_however_many_there_are` and `crates/wallet/tests/trading/kinds.rs::cancellations_of_several_offers_keep_every_rule` |
| cancel-all-misses-offers-of-a-restore | fixed | [cancel-all-misses-offers-of-a-restore.md](bugs/cancel-all-misses-offers-of-a-restore.md) | `crates/wallet/tests/trading/unsynced.rs::a_restore_that_has_yet_to_find_its_offers_is_refused` |
| cancel-all-prints-cancelled-payment | fixed | [cancel-all-prints-cancelled-payment.md](bugs/cancel-all-prints-cancelled-payment.md) | `crates/wallet/tests/trading/unsynced.rs::a_cancelled_payment_under_an_offer_is_never_printed_and_its_cancellation_is` |
| cancel-all-prints-chain-too-long | fixed | [cancel-all-prints-chain-too-long.md](bugs/cancel-all-prints-chain-too-long.md) | `crates/wallet/tests/trading/unsynced.rs::the_offers_whose_cancellations_a_full_chain_has_no_room_for_are_named_as_open` |
| cancel-all-prints-refused-cancellation | fixed | [cancel-all-prints-refused-cancellation.md](bugs/cancel-all-prints-refused-cancellation.md) | `crates/wallet/tests/trading/unsynced.rs::a_cheap_cancellation_gives_way_to_the_reserve_and_a_refused_one_leaves_its_offer_open` |
| cancel-all-shares-one-token-address | fixed | [cancel-all-shares-one-token-address.md](bugs/cancel-all-shares-one-token-address.md) | `crates/wallet/tests/trading/unsynced.rs::each_cancellation_has_keys_of_its_own_and_a_spare_however_many_there_are` and `crates/wallet/tests/trading/kinds.rs::cancellations_of_several_offers_keep_every_rule` |
| cancel-ends-reopened-quote | fixed | [cancel-ends-reopened-quote.md](bugs/cancel-ends-reopened-quote.md) | `crates/wallet/tests/trading/cancelling.rs::cancelling_a_fill_leaves_alone_a_quote_that_has_been_opened_again` |
| cancel-evicts-other-copys-payment | fixed | [cancel-evicts-other-copys-payment.md](bugs/cancel-evicts-other-copys-payment.md) | `crates/wallet/tests/trading/copies.rs::a_backup_replaces_no_payment_that_a_later_order_of_the_original_rests_on` |
| cancel-kills-unrelated-payment | fixed | [cancel-kills-unrelated-payment.md](bugs/cancel-kills-unrelated-payment.md) | `crates/wallet/tests/trading/refused_swaps.rs::cancelling_a_lost_purchase_does_not_evict_the_payment_that_has_its_coin` |
| cancel-overpays-for-parents | fixed | [cancel-overpays-for-parents.md](bugs/cancel-overpays-for-parents.md) | `crates/wallet/tests/trading/fees.rs::a_replacement_pays_for_its_cheap_parent_only_once` |
| cancel-pays-for-every-version | fixed | [cancel-pays-for-every-version.md](bugs/cancel-pays-for-every-version.md) | `crates/wallet/tests/trading/fees.rs::a_cancellation_pays_for_only_one_version_of_a_later_item` |
| cancel-preview-omits-removed-opening | fixed | [cancel-preview-omits-removed-opening.md](bugs/cancel-preview-omits-removed-opening.md) | `crates/wallet/tests/trading/versions.rs::the_preview_of_a_cancellation_counts_the_fee_of_an_opening_that_a_fork_has_removed` |
| cancel-without-key-coin-pays-in-a-copy | fixed | [cancel-without-key-coin-pays-in-a-copy.md](bugs/cancel-without-key-coin-pays-in-a-copy.md) | `crates/wallet/tests/trading/preview_keys.rs::a_cancellation_that_leaves_out_the_keys_coin_still_ends_the_key` |
| cancellation-takes-back-passed-coin | fixed | [cancellation-takes-back-passed-coin.md](bugs/cancellation-takes-back-passed-coin.md) | `crates/wallet/tests/trading/refused_swaps.rs::a_cancellation_does_not_take_back_a_coin_that_has_passed_to_a_later_item` |
| cancellation-takes-revived-payments-coin | fixed | [cancellation-takes-revived-payments-coin.md](bugs/cancellation-takes-revived-payments-coin.md) | `crates/wallet/tests/trading/random_payments.rs::pending_counts_the_payments_on_top_of_one_that_has_beaten_its_cancellation_between_two_forks` |
| cancelled-limit-order-signs-again | fixed | [cancelled-limit-order-signs-again.md](bugs/cancelled-limit-order-signs-again.md) | `crates/market/tests/market/trading/limit_orders.rs::an_order_that_is_cancelled_in_mid_race_signs_for_no_other_row` |
| cancelled-merge-reads-final-in-a-copy | fixed | [cancelled-merge-reads-final-in-a-copy.md](bugs/cancelled-merge-reads-final-in-a-copy.md) | `crates/wallet/tests/trading/preview_keys.rs::a_cancelled_merge_is_no_merge_to_a_copy` |
| cancelled-migration-bars-restored-exports | fixed | [cancelled-migration-bars-restored-exports.md](bugs/cancelled-migration-bars-restored-exports.md) | `crates/wallet/tests/trading/reach.rs::a_restored_copy_that_cannot_find_a_migrations_input_lists_a_receipt_and_exports` |
| cancelled-offer-sells-on-default-litecoind | fixed | [cancelled-offer-sells-on-default-litecoind.md](bugs/cancelled-offer-sells-on-default-litecoind.md) | `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_though_a_later_payment_keeps_the_coin_for_the_fee` |
| cancelled-order-keeps-lots | fixed | [cancelled-order-keeps-lots.md](bugs/cancelled-order-keeps-lots.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::no_lot_of_a_cancelled_order_stays_on_offer_if_a_refused_opening_is_mined_after_all` |
| cancelled-order-resends-refused-purchase | fixed | [cancelled-order-resends-refused-purchase.md](bugs/cancelled-order-resends-refused-purchase.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancelled_order_does_not_send_its_refused_purchase_again` |
| cancelled-order-sells-after-fork | fixed | [cancelled-order-sells-after-fork.md](bugs/cancelled-order-sells-after-fork.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellation_holds_for_conflicted_lots_that_a_fork_brings_back` |
| cancelled-order-signs-again | fixed | [cancelled-order-signs-again.md](bugs/cancelled-order-signs-again.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_that_is_cancelled_in_mid_swap_signs_no_other_version` |
| cancelled-order-trades | fixed | [cancelled-order-trades.md](bugs/cancelled-order-trades.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_does_not_read_as_over_while_a_taker_has_its_promise` |
| cancelled-payment-is-sent-again | fixed | [cancelled-payment-is-sent-again.md](bugs/cancelled-payment-is-sent-again.md) | `crates/wallet/tests/trading/ancestors.rs::a_cancellation_shuts_out_every_version_though_a_fork_has_removed_their_deposit` |
| cancelled-swap-unpauses-crossing-bid | fixed | [cancelled-swap-unpauses-crossing-bid.md](bugs/cancelled-swap-unpauses-crossing-bid.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::an_orders_bid_must_be_resumed_once_its_owner_has_cancelled_the_swap_for_a_better_row` |
| cancelling-a-payment-reopens-an-offer | fixed | [cancelling-a-payment-reopens-an-offer.md](bugs/cancelling-a-payment-reopens-an-offer.md) | `crates/wallet/tests/trading/lost_cancellations.rs::an_offer_ends_whoever_wins_between_a_payment_and_its_cancellation`, `crates/wallet/tests/trading/random_payments.rs::no_order_takes_the_coin_for_the_cancellation_of_an_offer_whose_opening_is_refused` |
| cancels-key-stops-another-item | fixed | [cancels-key-stops-another-item.md](bugs/cancels-key-stops-another-item.md) | `crates/wallet/tests/trading/preview_keys.rs::the_key_of_an_amendment_leaves_another_payment_that_has_its_id_and_coin_in_a_copy` |
| cancels-repeat-reads-key-reused | fixed | [cancels-repeat-reads-key-reused.md](bugs/cancels-repeat-reads-key-reused.md) | `tests/market/kinds.rs::so_may_that_of_a_ladder_a_change_or_a_limit_orders_cancellation` |
| candidate-is-signed-as-release | fixed | [candidate-is-signed-as-release.md](bugs/candidate-is-signed-as-release.md) | `tests/operator/downloads.rs::a_leftover_candidate_is_not_signed_as_the_release` |
| candidate-outranks-its-release | fixed | [candidate-outranks-its-release.md](bugs/candidate-outranks-its-release.md) | `tests/operator/downloads.rs::dpkg_ranks_a_candidate_below_its_release` |
| capped-sweep-refused-after-upgrade | fixed | [capped-sweep-refused-after-upgrade.md](bugs/capped-sweep-refused-after-upgrade.md) | `crates/wallet/tests/trading/changes.rs::sending_all_is_refused_if_that_is_less_than_its_preview_showed` |
| capped-token-cannot-raise-its-ask | fixed | [capped-token-cannot-raise-its-ask.md](bugs/capped-token-cannot-raise-its-ask.md) | `tests/market/easing.rs::a_token_past_the_days_fees_may_only_back_off` |
| carried-delegation-strands-last-release | fixed | [carried-delegation-strands-last-release.md](bugs/carried-delegation-strands-last-release.md) | `crates/node/src/services/roster/book.rs::a_host_with_roots_takes_no_unapproved_copy_of_its_files_delegation_from_a_peer` |
| catch-up-drops-heard-dissents | fixed | [catch-up-drops-heard-dissents.md](bugs/catch-up-drops-heard-dissents.md) | `crates/protocol/tests/rules/rivals.rs::a_dissent_that_is_heard_early_in_a_long_catch_up_stands`, `crates/protocol/tests/rules/rivals.rs::so_does_one_whose_provider_is_lost_before_it_gives_a_few_headers` |
| catch-up-fee-freezes-coin | fixed | [catch-up-fee-freezes-coin.md](bugs/catch-up-fee-freezes-coin.md) | `crates/wallet/tests/trading/fees.rs::no_payment_is_signed_whose_fee_for_its_parents_is_more_than_full_nodes_take` |
| catching-up-feed-loses-deposits-amount | fixed | [catching-up-feed-loses-deposits-amount.md](bugs/catching-up-feed-loses-deposits-amount.md) | `crates/wallet/tests/trading/feed.rs::a_standby_that_catches_up_calls_a_deposit_final_only_with_its_amount`, `crates/wallet/tests/trading/feed.rs::a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies` |
| chained-order-is-refused-as-taken | fixed | [chained-order-is-refused-as-taken.md](bugs/chained-order-is-refused-as-taken.md) | `crates/provider/tests/rpc.rs::a_coin_whose_transaction_arrives_between_two_questions_is_not_taken_for_spent` |
| change-forgets-the-least-part | fixed | [change-forgets-the-least-part.md](bugs/change-forgets-the-least-part.md) | `crates/wallet/tests/trading/changes.rs::a_change_keeps_the_least_part_and_is_always_announced` |
| changed-ending-has-no-event | fixed | [changed-ending-has-no-event.md](bugs/changed-ending-has-no-event.md) | `crates/wallet/tests/trading/random_copies.rs::an_event_tells_of_an_item_that_changes_from_one_ending_to_another` |
| changed-token-keeps-its-stream | fixed | [changed-token-keeps-its-stream.md](bugs/changed-token-keeps-its-stream.md) | `tests/operator/installed.rs::changing_the_token_ends_the_old_ones_event_streams` |
| changing-roots-stall-search | fixed | [changing-roots-stall-search.md](bugs/changing-roots-stall-search.md) | `crates/wallet/tests/trading/figures/costs.rs::a_provider_with_ever_new_roots_has_few_calls_open` |
| changing-splits-carry-a-block | fixed | [changing-splits-carry-a-block.md](bugs/changing-splits-carry-a-block.md) | `crates/protocol/tests/rules/splits.rs::splits_that_leave_other_providers_each_time_carry_no_block`, `crates/protocol/tests/rules/changing_splits.rs::no_splits_sleeps_or_restarts_carry_a_branch` |
| changing-the-token-locks-out-stop | fixed | [changing-the-token-locks-out-stop.md](bugs/changing-the-token-locks-out-stop.md) | `tests/operator/installed.rs::deleting_the_tokens_file_changes_the_token_and_locks_no_command_out` |
| cheap-parent-leaves-quote-open | fixed | [cheap-parent-leaves-quote-open.md](bugs/cheap-parent-leaves-quote-open.md) | `crates/wallet/tests/trading/making.rs::a_quote_is_paused_while_its_stock_rests_on_a_payment_that_is_too_cheap_for_it`, `crates/market/tests/market/trading/faults/listings.rs::a_quote_leaves_the_book_while_the_estimate_is_far_above_what_its_stocks_parent_pays` |
| cheap-spare-evicts-the-ending | fixed | [cheap-spare-evicts-the-ending.md](bugs/cheap-spare-evicts-the-ending.md) | `crates/provider/src/endings.rs::an_offers_ending_is_still_sent_beside_a_spare` |
| check-misses-forbidden-calls | fixed | [check-misses-forbidden-calls.md](bugs/check-misses-forbidden-calls.md) | `tests/launch/check.rs::each_needed_call_that_the_full_node_forbids_is_named` |
| check-misses-relay-settings | fixed | [check-misses-relay-settings.md](bugs/check-misses-relay-settings.md) | `tests/launch/check.rs::each_setting_that_fails_wallets_is_named` |
| clock-put-right-hides-quote | fixed | [clock-put-right-hides-quote.md](bugs/clock-put-right-hides-quote.md) | `crates/market/tests/market/trading/restarts.rs::a_maker_that_restarts_with_its_clock_set_back_replaces_its_old_sheet` |
| clock-set-back-prolongs-quote | fixed | [clock-set-back-prolongs-quote.md](bugs/clock-set-back-prolongs-quote.md) | `crates/market/tests/market/trading/restarts.rs::a_clock_that_is_set_back_neither_prolongs_a_quote_nor_ends_it`, `crates/market/tests/market/trading/restarts.rs::a_share_lapses_during_a_pause_that_only_the_wall_clock_counts`, `crates/node/src/wallet/unlocking.rs::a_timed_unlocking_ends_once_either_clock_has_counted_its_time` |
| clock-step-ends-day-quote | fixed | [clock-step-ends-day-quote.md](bugs/clock-step-ends-day-quote.md) | `crates/wallet/tests/trading/changes.rs::a_quote_for_a_day_outlasts_a_small_step_back_of_the_clock` |
| close-race-bars-silent-dissenters | fixed | [close-race-bars-silent-dissenters.md](bugs/close-race-bars-silent-dissenters.md) | `crates/protocol/tests/rules/rivals.rs::a_close_race_bars_no_silent_dissenter`, `crates/protocol/tests/rules/rivals.rs::a_liar_that_dissents_from_a_later_block_gets_no_live_chain_barred` |
| closed-terminal-abandons-swaps | fixed | [closed-terminal-abandons-swaps.md](bugs/closed-terminal-abandons-swaps.md) | `tests/operator/terminal.rs::a_closed_terminal_stops_a_node_cleanly` |
| coin-list-reads-as-trade | fixed | [coin-list-reads-as-trade.md](bugs/coin-list-reads-as-trade.md) | `crates/wallet/tests/trading/preview_keys.rs::an_order_that_gives_no_tokens_leaves_the_token_output_of_a_failed_order_alone` |
| comma-in-title-hides-unit | fixed | [comma-in-title-hides-unit.md](bugs/comma-in-title-hides-unit.md) | `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names` |
| command-fails-just-after-wake | fixed | [command-fails-just-after-wake.md](bugs/command-fails-just-after-wake.md) | `tests/market/slips.rs::a_command_waits_for_a_node_that_has_just_woken_and_not_for_one_that_is_offline` |
| command-revives-paused-quote | fixed | [command-revives-paused-quote.md](bugs/command-revives-paused-quote.md) | `tests/market/trading.rs::a_commands_unlocking_revives_no_quote` |
| commands-lock-each-other-out | fixed | [commands-lock-each-other-out.md](bugs/commands-lock-each-other-out.md) | `tests/market/seeds.rs::a_command_ends_only_its_own_unlocking` |
| comment-is-taken-for-checksum | fixed | [comment-is-taken-for-checksum.md](bugs/comment-is-taken-for-checksum.md) | `crates/wallet/src/keys/descriptor.rs::descriptors_are_read_as_people_keep_them` |
| common-false-commitment-holds-search | fixed | [common-false-commitment-holds-search.md](bugs/common-false-commitment-holds-search.md) | `crates/wallet/tests/trading/figures/liars.rs::a_false_commitment_that_most_providers_sign_holds_no_search`, `crates/wallet/tests/trading/figures/unhelpful.rs::helpers_that_are_too_busy_to_open_their_own_commitment_are_waited_for` |
| common-lead-hides-pause | fixed | [common-lead-hides-pause.md](bugs/common-lead-hides-pause.md) | `crates/protocol/tests/rules/pauses.rs::nor_one_that_was_alone_when_the_block_came` |
| concurrent-takers-share-makers-change | fixed | [concurrent-takers-share-makers-change.md](bugs/concurrent-takers-share-makers-change.md) | `crates/market/tests/market/live.rs::takers_who_come_together_pay_different_keys` |
| conflicted-key-is-still-mined | fixed | [conflicted-key-is-still-mined.md](bugs/conflicted-key-is-still-mined.md) | `crates/wallet/tests/trading/preview_keys.rs::an_order_that_is_placed_anew_ends_the_key_of_the_one_that_failed` |
| conflicted-purchase-lists-a-fee | fixed | [conflicted-purchase-lists-a-fee.md](bugs/conflicted-purchase-lists-a-fee.md) | `crates/wallet/tests/trading/replacing.rs::a_lost_purchase_is_cancelling_while_its_cancellation_is_on_its_way` |
| copied-page-gives-away-token | fixed | [copied-page-gives-away-token.md](bugs/copied-page-gives-away-token.md) | `tests/operator/installed.rs::a_start_closes_secrets_that_a_copy_has_opened_to_everyone` |
| copied-secrets-stay-open | fixed | [copied-secrets-stay-open.md](bugs/copied-secrets-stay-open.md) | `tests/operator/installed.rs::a_start_closes_secrets_that_a_copy_has_opened_to_everyone`, `crates/os/src/windows.rs::a_private_file_inherits_nothing_from_a_folder_that_is_open_to_everyone` |
| copies-disagree-past-the-ring | fixed | [copies-disagree-past-the-ring.md](bugs/copies-disagree-past-the-ring.md) | `crates/wallet/tests/trading/reach.rs::what_is_paid_out_of_reach_counts_in_no_copy_until_one_has_moved_it_in` |
| copy-bump-evicts-placed-order | fixed | [copy-bump-evicts-placed-order.md](bugs/copy-bump-evicts-placed-order.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copy-calls-half-filled-order-cancelled | fixed | [copy-calls-half-filled-order-cancelled.md](bugs/copy-calls-half-filled-order-cancelled.md) | `crates/market/tests/market/trading/keys.rs::a_copy_gives_the_mined_swap_of_an_order_whose_later_swap_was_cancelled` |
| copy-calls-lost-purchase-placed | fixed | [copy-calls-lost-purchase-placed.md](bugs/copy-calls-lost-purchase-placed.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copy-calls-migration-a-detachment | fixed | [copy-calls-migration-a-detachment.md](bugs/copy-calls-migration-a-detachment.md) | `crates/wallet/tests/trading/reach.rs::a_copy_takes_no_migration_of_tokens_and_plain_coin_for_a_detachment` |
| copy-calls-own-purchase-unknown | fixed | [copy-calls-own-purchase-unknown.md](bugs/copy-calls-own-purchase-unknown.md) | `crates/wallet/tests/trading/repeats.rs::a_key_holds_for_the_purchase_of_an_offer` |
| copy-calls-replaced-order-placed | fixed | [copy-calls-replaced-order-placed.md](bugs/copy-calls-replaced-order-placed.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copy-cancel-takes-held-coin | fixed | [copy-cancel-takes-held-coin.md](bugs/copy-cancel-takes-held-coin.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copy-cancels-swap-of-same-key | fixed | [copy-cancels-swap-of-same-key.md](bugs/copy-cancels-swap-of-same-key.md) | `crates/market/tests/market/trading/keys.rs::a_running_copy_does_not_cancel_the_swap_that_another_has_made_with_the_same_key` |
| copy-carries-out-failed-order | fixed | [copy-carries-out-failed-order.md](bugs/copy-carries-out-failed-order.md) | `crates/wallet/tests/trading/preview_keys.rs::so_does_one_that_is_placed_anew_with_a_bare_key_or_none` |
| copy-from-before-upgrade-skips-events | fixed | [copy-from-before-upgrade-skips-events.md](bugs/copy-from-before-upgrade-skips-events.md) | `crates/wallet/tests/trading/disk_faults.rs::a_copy_of_an_earlier_releases_folder_has_other_event_numbers_and_the_original_keeps_its_own` |
| copy-from-last-release-revives-revoked-token | fixed | [copy-from-last-release-revives-revoked-token.md](bugs/copy-from-last-release-revives-revoked-token.md) | `tests/market/revoking.rs::a_copy_that_has_no_mark_revives_no_token` |
| copy-keeps-time-of-birth | fixed | [copy-keeps-time-of-birth.md](bugs/copy-keeps-time-of-birth.md) | `crates/store/src/journal/marker.rs::a_marker_with_no_id_stays_an_original_and_gains_one_that_tells_its_copies` |
| copy-miscounts-batch | fixed | [copy-miscounts-batch.md](bugs/copy-miscounts-batch.md) | `crates/wallet/tests/trading/batches.rs::a_repeat_in_any_copy_tells_of_the_whole_list` |
| copy-replaces-order-it-calls-placed | fixed | [copy-replaces-order-it-calls-placed.md](bugs/copy-replaces-order-it-calls-placed.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copy-replaces-parent-of-placed-order | fixed | [copy-replaces-parent-of-placed-order.md](bugs/copy-replaces-parent-of-placed-order.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copy-waits-for-evicted-order | fixed | [copy-waits-for-evicted-order.md](bugs/copy-waits-for-evicted-order.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| copys-first-preview-is-refused | fixed | [copys-first-preview-is-refused.md](bugs/copys-first-preview-is-refused.md) | `crates/wallet/tests/trading/preview_keys.rs::a_copy_answers_a_key_with_the_item_of_its_mined_order` |
| copys-repeat-misstates-price | fixed | [copys-repeat-misstates-price.md](bugs/copys-repeat-misstates-price.md) | `crates/market/tests/market/trading/keys.rs::a_copy_gives_no_figure_for_a_swap_that_it_does_not_know` |
| copys-version-misstates-price | fixed | [copys-version-misstates-price.md](bugs/copys-version-misstates-price.md) | `crates/wallet/tests/trading/copies.rs::a_purchase_that_another_copy_has_sped_up_keeps_its_price_and_names_the_fee_that_was_paid` |
| corrected-clock-lets-statements-replay | fixed | [corrected-clock-lets-statements-replay.md](bugs/corrected-clock-lets-statements-replay.md) | `crates/protocol/tests/rules/age.rs::statements_from_a_run_with_a_fast_clock_are_not_taken_for_new_ones` |
| corrected-pin-without-snapshot-keeps-false-ledger | fixed | [corrected-pin-without-snapshot-keeps-false-ledger.md](bugs/corrected-pin-without-snapshot-keeps-false-ledger.md) | `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes` |
| correction-is-a-downgrade | fixed | [correction-is-a-downgrade.md](bugs/correction-is-a-downgrade.md) | `tests/operator/downloads.rs::a_correction_is_a_later_release_than_any_snapshot_that_it_revokes` |
| crash-exits-as-a-stop | fixed | [crash-exits-as-a-stop.md](bugs/crash-exits-as-a-stop.md) | `crates/provider/tests/together/datagrams.rs::a_provider_stops_when_a_signers_thread_dies` |
| crash-holds-tokens | fixed | [crash-holds-tokens.md](bugs/crash-holds-tokens.md) | `crates/provider/tests/together/wallet.rs::tokens_wait_for_no_search_after_a_crash` |
| crashed-makers-quotes-stay-listed | fixed | [crashed-makers-quotes-stay-listed.md](bugs/crashed-makers-quotes-stay-listed.md) | `crates/market/tests/market/trading/restarts.rs::a_locked_maker_takes_its_quotes_off_the_book_after_a_crash` |
| crashed-takers-test-fails-by-chance | fixed | [crashed-takers-test-fails-by-chance.md](bugs/crashed-takers-test-fails-by-chance.md) | `tests/market/trading.rs::a_taker_that_crashes_after_signing_cancels_once_it_is_back` |
| create-leaves-wallet-unlocked | fixed | [create-leaves-wallet-unlocked.md](bugs/create-leaves-wallet-unlocked.md) | `tests/market/seeds.rs::output_that_cannot_be_written_leaves_a_new_wallet_locked_and_fails_no_order` |
| credit-counts-coin-that-no-sweep-moves | fixed | [credit-counts-coin-that-no-sweep-moves.md](bugs/credit-counts-coin-that-no-sweep-moves.md) | `crates/wallet/tests/trading/feed.rs::a_sweep_moves_coin_that_came_to_a_token_address_beside_a_transfer` |
| credit-takes-back-final-deposits-on-stale-standby | fixed | [credit-takes-back-final-deposits-on-stale-standby.md](bugs/credit-takes-back-final-deposits-on-stale-standby.md) | `crates/wallet/tests/trading/feed.rs::the_feed_vouches_up_to_the_last_sure_block_and_for_nothing_while_it_is_unsynced` |
| crediting-program-keeps-revoked-amount | fixed | [crediting-program-keeps-revoked-amount.md](bugs/crediting-program-keeps-revoked-amount.md) | `tests/market/python.rs::the_crediting_program_keeps_an_amount_that_a_copy_can_not_prove_unless_it_is_revoked`, and `crates/wallet/tests/trading/feed.rs::the_amounts_of_a_revoked_release_leave_the_readers_books` |
| credits-lack-deposits | fixed | [credits-lack-deposits.md](bugs/credits-lack-deposits.md) | `crates/wallet/tests/trading/desk.rs::a_restored_wallet_vouches_for_no_sum_until_it_has_its_addresses_and_has_searched_for_them`, `tests/market/python.rs::the_crediting_program_gives_no_totals_from_a_restored_wallet_that_lacks_its_addresses` |
| crossed-offer-has-no-warning | fixed | [crossed-offer-has-no-warning.md](bugs/crossed-offer-has-no-warning.md) | `tests/market/crossing.rs::a_listing_that_crosses_the_book_is_refused_unless_its_trader_allows_that` |
| crowded-out-dissent-flips-without-bound | fixed | [crowded-out-dissent-flips-without-bound.md](bugs/crowded-out-dissent-flips-without-bound.md) | `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block` |
| csv-calls-invalid-payment-final | fixed | [csv-calls-invalid-payment-final.md](bugs/csv-calls-invalid-payment-final.md) | `crates/wallet/tests/trading/finality.rs::an_item_and_its_row_and_its_event_are_final_only_with_six_certified_blocks_on_top` |
| csv-loses-payees-of-a-list | fixed | [csv-loses-payees-of-a-list.md](bugs/csv-loses-payees-of-a-list.md) | `crates/wallet/tests/trading/exporting.rs::each_payee_of_a_list_has_a_row_that_changes_no_sum`, `crates/wallet/tests/trading/exporting.rs::every_item_has_a_row_in_the_order_of_time_and_a_limit_orders_parts_name_it` |
| csv-sums-uncounted-funds | fixed | [csv-sums-uncounted-funds.md](bugs/csv-sums-uncounted-funds.md) | `crates/wallet/tests/trading/reach.rs::the_csv_sums_to_the_totals_though_the_history_lists_uncounted_funds` |
| cut-off-node-signs-limit-sale | fixed | [cut-off-node-signs-limit-sale.md](bugs/cut-off-node-signs-limit-sale.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_while_no_provider_answers` |
| daily-fees-miss-endings | fixed | [daily-fees-miss-endings.md](bugs/daily-fees-miss-endings.md) | `crates/wallet/tests/trading/endings.rs::the_fees_of_a_days_trades_cover_what_their_offers_go_on_to_pay`, `crates/wallet/tests/trading/ladders.rs::the_fees_of_a_days_trades_count_a_ladders_budget_once_and_while_it_is_open` |
| damaged-spare-release-stalls-vote | fixed | [damaged-spare-release-stalls-vote.md](bugs/damaged-spare-release-stalls-vote.md) | `crates/provider/tests/together/release/undoing.rs::a_node_mends_a_spare_release_whose_damage_it_finds_after_a_rollback` |
| damaged-spend-row-is-replayed | fixed | [damaged-spend-row-is-replayed.md](bugs/damaged-spend-row-is-replayed.md) | `crates/store/tests/store/damage.rs::replay_never_revives_an_entry_whose_spend_is_misread_as_a_creation` |
| dangling-settings-drop-the-proxy | fixed | [dangling-settings-drop-the-proxy.md](bugs/dangling-settings-drop-the-proxy.md) | `tests/operator/installed.rs::a_settings_file_that_is_a_dangling_link_stops_the_start` |
| date-column-refuses-whole-amounts | fixed | [date-column-refuses-whole-amounts.md](bugs/date-column-refuses-whole-amounts.md) | `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents` |
| dead-addresses-hide-provider | fixed | [dead-addresses-hide-provider.md](bugs/dead-addresses-hide-provider.md) | `crates/node/src/net/dial/mod.rs::the_last_of_eight_addresses_is_tried_in_time_though_the_others_are_silent` |
| dead-deposit-freezes-confirmed-tokens | fixed | [dead-deposit-freezes-confirmed-tokens.md](bugs/dead-deposit-freezes-confirmed-tokens.md) | `crates/wallet/tests/trading/ancestors.rs::confirmed_tokens_come_free_of_a_deposit_that_providers_have_dropped` |
| dead-deposit-leaves-offer-uncancellable | fixed | [dead-deposit-leaves-offer-uncancellable.md](bugs/dead-deposit-leaves-offer-uncancellable.md) | `crates/wallet/tests/trading/lost_cancellations.rs::an_offer_is_cancelled_anew_if_the_fee_came_from_a_deposit_whose_parent_has_lost` |
| dead-opening-leaves-purchase-open | fixed | [dead-opening-leaves-purchase-open.md](bugs/dead-opening-leaves-purchase-open.md) | `crates/wallet/tests/trading/ancestors.rs::a_purchase_ends_once_a_fork_has_mined_another_opening_of_its_offer`, `crates/wallet/tests/trading/ancestors.rs::a_live_swap_ends_once_a_fork_has_replaced_the_parent_of_its_makers_tokens` |
| dead-provider-floods-slow-lines | fixed | [dead-provider-floods-slow-lines.md](bugs/dead-provider-floods-slow-lines.md) | `lab/model/tests/thin_lines.rs::a_providers_outage_costs_a_thin_line_one_copy_of_each_whole_block` |
| dead-provider-holds-total-twice-as-long | fixed | [dead-provider-holds-total-twice-as-long.md](bugs/dead-provider-holds-total-twice-as-long.md) | `crates/protocol/tests/rules/downtime.rs::a_dead_provider_lapses_45_s_after_its_last_statement_though_it_falls_behind_meanwhile` |
| dead-provider-is-no-to-later-block | fixed | [dead-provider-is-no-to-later-block.md](bugs/dead-provider-is-no-to-later-block.md) | `crates/protocol/tests/rules/noes.rs::providers_that_died_before_a_block_are_no_noes_to_it_however_late_their_last_word_comes`, `a_word_that_was_signed_after_the_header_came_is_a_no_however_loose_its_anchor`, and `tests/deep_reorganisation.rs::everyone_follows_though_one_provider_started_from_the_release_and_is_stuck` |
| dead-provider-lets-copy-replace-payment | fixed | [dead-provider-lets-copy-replace-payment.md](bugs/dead-provider-lets-copy-replace-payment.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| dead-providers-clocks-shut-out-honest-one | fixed | [dead-providers-clocks-shut-out-honest-one.md](bugs/dead-providers-clocks-shut-out-honest-one.md) | `crates/protocol/tests/rules/pauses.rs::dead_providers_clocks_keep_no_paused_guest_off_the_chain`, `crates/protocol/tests/rules/pauses.rs::nor_do_they_if_a_frozen_provider_was_paused_with_it`, `crates/protocol/tests/rules/pauses.rs::headers_that_most_clocks_put_off_are_not_followed_and_end_the_sync_at_a_lead_of_three` |
| dead-signer-goes-unnoticed | fixed | [dead-signer-goes-unnoticed.md](bugs/dead-signer-goes-unnoticed.md) | `crates/provider/tests/together/datagrams.rs::a_provider_stops_when_a_signers_thread_dies` |
| dear-estimate-lets-listing-cross | fixed | [dear-estimate-lets-listing-cross.md](bugs/dear-estimate-lets-listing-cross.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::providers_who_name_a_high_fee_rate_let_no_rest_cross` |
| dearer-endings-cause-hundreds-of-writes | fixed | [dearer-endings-cause-hundreds-of-writes.md](bugs/dearer-endings-cause-hundreds-of-writes.md) | `crates/provider/src/endings.rs::ever_dearer_endings_cause_a_dozen_writes_for_an_output` and `crates/provider/src/endings.rs::the_spare_keeps_up_with_a_fee_that_is_raised_by_the_usual_quarter` |
| deciding-backer-flips-without-bound | fixed | [deciding-backer-flips-without-bound.md](bugs/deciding-backer-flips-without-bound.md) | `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block` |
| deep-dissent-bars-live-majority | fixed | [deep-dissent-bars-live-majority.md](bugs/deep-dissent-bars-live-majority.md) | `crates/protocol/tests/rules/rivals.rs::a_live_chain_keeps_its_say_when_the_disputed_block_has_left_memory` |
| deep-fork-announces-kept-deposit-reorged | fixed | [deep-fork-announces-kept-deposit-reorged.md](bugs/deep-fork-announces-kept-deposit-reorged.md) | `crates/wallet/tests/trading/figures/forks.rs::a_payment_that_the_new_chain_holds_has_no_event_though_the_wallet_saw_none_of_its_blocks` |
| deep-fork-counts-lots-twice | fixed | [deep-fork-counts-lots-twice.md](bugs/deep-fork-counts-lots-twice.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::lots_that_a_fork_has_killed_do_not_rest_while_the_history_is_held` |
| deep-fork-counts-order-twice | fixed | [deep-fork-counts-order-twice.md](bugs/deep-fork-counts-order-twice.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_counts_its_amount_once_while_the_history_is_held_on_a_replaced_chain` |
| deep-fork-strands-lists-item | fixed | [deep-fork-strands-lists-item.md](bugs/deep-fork-strands-lists-item.md) | `crates/wallet/tests/trading/batches.rs::a_third_copys_items_follow_a_list_of_release_0_5_0_through_forks_of_any_depth` |
| demo-sale-finds-no-bid | fixed | [demo-sale-finds-no-bid.md](bugs/demo-sale-finds-no-bid.md) | `crates/market/tests/market/trading/faults/orders.rs::a_maker_whose_best_quote_has_just_gone_is_still_in_the_next_preview` |
| deposit-beside-sale-reads-as-purchase | fixed | [deposit-beside-sale-reads-as-purchase.md](bugs/deposit-beside-sale-reads-as-purchase.md) | `crates/wallet/tests/trading/second_orders.rs::a_deposit_in_the_purchase_of_an_offer_reads_as_a_deposit_even_if_it_is_void` |
| deposit-event-has-no-kind | fixed | [deposit-event-has-no-kind.md](bugs/deposit-event-has-no-kind.md) | `crates/wallet/tests/trading/guesses.rs::a_deposit_that_was_announced_with_no_kind_is_announced_once_more_when_it_has_one` |
| deposit-in-purchase-reads-as-own-buy | fixed | [deposit-in-purchase-reads-as-own-buy.md](bugs/deposit-in-purchase-reads-as-own-buy.md) | `crates/wallet/tests/trading/second_orders.rs::a_deposit_in_the_purchase_of_an_offer_reads_as_a_deposit_even_if_it_is_void` |
| deposits-list-glues-text-to-last-address | fixed | [deposits-list-glues-text-to-last-address.md](bugs/deposits-list-glues-text-to-last-address.md) | `tests/market/shops.rs::the_list_of_deposits_gives_its_cursor_a_line_of_its_own` |
| descriptor-gives-sparrow-other-addresses | fixed | [descriptor-gives-sparrow-other-addresses.md](bugs/descriptor-gives-sparrow-other-addresses.md) | `crates/wallet/tests/trading/reach.rs::descriptors_name_the_master_key_their_paths_and_their_range` |
| discarded-payment-confirms-corrected-one | fixed | [discarded-payment-confirms-corrected-one.md](bugs/discarded-payment-confirms-corrected-one.md) | `crates/wallet/tests/trading/watching.rs::the_key_of_a_discarded_order_stays_bound_to_its_terms_and_its_coin` |
| discarded-price-buys-corrected-offer | fixed | [discarded-price-buys-corrected-offer.md](bugs/discarded-price-buys-corrected-offer.md) | `crates/wallet/tests/trading/versions.rs::offers_at_two_prices_under_one_bare_key_have_two_lots` |
| disk-fills-during-index-build | fixed | [disk-fills-during-index-build.md](bugs/disk-fills-during-index-build.md) | `crates/provider/src/index/tests.rs::a_disk_that_fills_while_old_blocks_are_indexed_makes_them_count_as_pruned` |
| disk-image-hides-limit-orders-fills | fixed | [disk-image-hides-limit-orders-fills.md](bugs/disk-image-hides-limit-orders-fills.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_disk_image_counts_the_fills_that_came_after_it` |
| disk-image-repeats-event-numbers | fixed | [disk-image-repeats-event-numbers.md](bugs/disk-image-repeats-event-numbers.md) | `crates/wallet/tests/trading/images.rs::a_disk_image_refuses_an_event_number_from_the_state_that_it_has_lost` |
| disputed-node-waits-for-dead-release | fixed | [disputed-node-waits-for-dead-release.md](bugs/disputed-node-waits-for-dead-release.md) | `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history` |
| disputes-rush-at-each-block | fixed | [disputes-rush-at-each-block.md](bugs/disputes-rush-at-each-block.md) | `lab/model/tests/overload.rs::a_crowds_disputes_with_one_provider_make_no_node_catch_up_twice`, `crates/protocol/tests/rules/disputes.rs::a_provider_that_has_answered_is_not_asked_again_at_each_block` |
| dissent-hides-put-off-headers | fixed | [dissent-hides-put-off-headers.md](bugs/dissent-hides-put-off-headers.md) | `crates/protocol/tests/rules/pauses.rs::a_dissent_from_an_earlier_block_does_not_hide_such_headers` |
| done-order-goes-on | fixed | [done-order-goes-on.md](bugs/done-order-goes-on.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_that_has_read_as_done_for_lack_of_a_coin_stays_so_if_that_comes_back` |
| doubted-ledger-gives-last-verified | fixed | [doubted-ledger-gives-last-verified.md](bugs/doubted-ledger-gives-last-verified.md) | `crates/provider/tests/together/release/corrections.rs::a_ledger_from_an_unsigned_or_revoked_release_is_rebuilt_from_the_genesis` |
| down-provider-delays-every-wake | fixed | [down-provider-delays-every-wake.md](bugs/down-provider-delays-every-wake.md) | `lab/model/tests/bad_days.rs::a_provider_that_has_long_been_down_holds_no_balance_for_long` |
| downloading-full-node-refuses-swaps | fixed | [downloading-full-node-refuses-swaps.md](bugs/downloading-full-node-refuses-swaps.md) | `crates/provider/tests/together/refusals.rs::providers_that_lack_the_newest_blocks_do_not_outvote_a_sound_one` |
| draw-buys-a-short-lot | fixed | [draw-buys-a-short-lot.md](bugs/draw-buys-a-short-lot.md) | `crates/market/tests/market/shortlists.rs::the_draw_takes_no_smaller_lot_that_would_leave_the_order_short` |
| dropped-amounts-falsify-pending | fixed | [dropped-amounts-falsify-pending.md](bugs/dropped-amounts-falsify-pending.md) | `crates/wallet/tests/trading/revoked.rs::orders_that_a_fork_unmines_after_a_revocation_count_as_they_were_signed` |
| dropped-calls-are-not-repeated | fixed | [dropped-calls-are-not-repeated.md](bugs/dropped-calls-are-not-repeated.md) | `crates/protocol/tests/rules/outages.rs::a_slow_provider_has_a_whole_round_after_the_line_drops_or_the_node_moves`, `lab/model/tests/model.rs::a_node_whose_own_line_drops_its_calls_makes_them_again` |
| dropped-list-cannot-be-bumped | fixed | [dropped-list-cannot-be-bumped.md](bugs/dropped-list-cannot-be-bumped.md) | `crates/wallet/tests/trading/list_fees.rs::a_bump_of_any_part_brings_back_a_list_that_mempools_have_dropped` |
| dropped-provider-counts-as-holder | fixed | [dropped-provider-counts-as-holder.md](bugs/dropped-provider-counts-as-holder.md) | `crates/market/tests/market/trading/handover.rs::a_new_roster_gets_the_endings_at_once_and_a_dropped_provider_no_longer_counts` |
| dropped-purchase-lets-rest-cross | fixed | [dropped-purchase-lets-rest-cross.md](bugs/dropped-purchase-lets-rest-cross.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_over_a_row_whose_swap_a_fee_spike_has_dropped` |
| dropping-proofs-skips-release | fixed | [dropping-proofs-skips-release.md](bugs/dropping-proofs-skips-release.md) | `crates/store/tests/store/trail.rs::dropping_the_proofs_goes_back_no_further_than_a_later_release` |
| dry-run-drops-its-key | fixed | [dry-run-drops-its-key.md](bugs/dry-run-drops-its-key.md) | `tests/market/kinds.rs::a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed` |
| dry-run-hides-bare-keys-payment | fixed | [dry-run-hides-bare-keys-payment.md](bugs/dry-run-hides-bare-keys-payment.md) | `crates/wallet/tests/trading/repeats.rs::a_dry_run_refuses_a_used_bare_key_as_its_order_would` |
| dry-run-ignored | fixed | [dry-run-ignored.md](bugs/dry-run-ignored.md) | `tests/market/guards.rs::a_dry_run_that_a_route_does_not_read_is_refused` |
| dust-blocks-second-swap | fixed | [dust-blocks-second-swap.md](bugs/dust-blocks-second-swap.md) | `crates/wallet/tests/trading/fees.rs::tiny_deposits_do_not_make_a_payment_dearer` |
| earlier-file-strips-approval-from-roster | fixed | [earlier-file-strips-approval-from-roster.md](bugs/earlier-file-strips-approval-from-roster.md) | `crates/node/src/services/roster/book.rs::a_host_without_the_roots_keeps_a_delegation_for_those_that_have_them_and_trusts_none`, `a_made_up_delegation_keeps_no_sound_roster_from_a_node` |
| earlier-release-key-pays-twice | fixed | [earlier-release-key-pays-twice.md](bugs/earlier-release-key-pays-twice.md) | `crates/wallet/tests/trading/upgrading.rs::the_words_refuse_a_key_that_an_upgraded_wallet_had_from_an_earlier_release` |
| earlier-swaps-raise-fee-past-preview | fixed | [earlier-swaps-raise-fee-past-preview.md](bugs/earlier-swaps-raise-fee-past-preview.md) | `crates/wallet/tests/trading/orders.rs::the_most_that_a_swap_can_cost_covers_the_takers_earlier_swaps_with_that_maker` |
| early-publish-shuts-out-approval | fixed | [early-publish-shuts-out-approval.md](bugs/early-publish-shuts-out-approval.md) | `crates/node/src/services/roster/book.rs::a_delegation_that_comes_before_its_approvals_does_not_shut_them_out` |
| eased-change-refills-across-book | fixed | [eased-change-refills-across-book.md](bugs/eased-change-refills-across-book.md) | `tests/market/easing.rs::what_a_change_lists_anew_is_compared_with_the_book_though_its_price_backs_off` |
| eased-paused-quote-crosses-own-bid | fixed | [eased-paused-quote-crosses-own-bid.md](bugs/eased-paused-quote-crosses-own-bid.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::what_a_failed_fill_gives_back_waits_while_it_would_cross_its_makers_newer_bid` |
| emptied-token-stays-valid | fixed | [emptied-token-stays-valid.md](bugs/emptied-token-stays-valid.md) | `tests/operator/installed.rs::emptying_or_spoiling_the_tokens_file_changes_the_token` |
| empty-cell-turns-amount-into-decimals | fixed | [empty-cell-turns-amount-into-decimals.md](bugs/empty-cell-turns-amount-into-decimals.md) | `crates/wallet/tests/trading/batches.rs::an_empty_cell_never_turns_an_amount_into_decimals` |
| empty-clearing-forgets-its-key | fixed | [empty-clearing-forgets-its-key.md](bugs/empty-clearing-forgets-its-key.md) | `crates/wallet/tests/trading/ladders.rs::the_repeat_of_a_clearing_that_found_nothing_leaves_a_later_ladder` |
| empty-items-swell-answers | fixed | [empty-items-swell-answers.md](bugs/empty-items-swell-answers.md) | `crates/messages/src/bounded.rs::an_answer_with_more_empty_items_than_any_query_draws_is_not_decoded` |
| ended-child-is-mined | fixed | [ended-child-is-mined.md](bugs/ended-child-is-mined.md) | `crates/wallet/tests/trading/random_payments.rs::a_refused_child_that_has_ended_is_never_mined` |
| ended-order-returns-if-cancel-loses | fixed | [ended-order-returns-if-cancel-loses.md](bugs/ended-order-returns-if-cancel-loses.md) | `crates/market/tests/market/trading/limit_orders.rs::an_order_that_a_cancellation_ends_stays_ended_if_that_loses` |
| ended-token-finishes-slow-request | fixed | [ended-token-finishes-slow-request.md](bugs/ended-token-finishes-slow-request.md) | `tests/market/revoking.rs::no_route_takes_a_body_that_comes_after_its_token_has_ended`, `tests/market/revoking.rs::work_that_waits_for_the_wallet_ends_with_its_token` |
| ending-costs-more-than-previewed | fixed | [ending-costs-more-than-previewed.md](bugs/ending-costs-more-than-previewed.md) | `crates/wallet/tests/trading/endings.rs::an_offer_whose_ending_would_cost_more_than_agreed_is_refused` |
| ending-is-sent-unchecked | fixed | [ending-is-sent-unchecked.md](bugs/ending-is-sent-unchecked.md) | `crates/market/tests/market/trading/expiry.rs::an_ending_waits_until_a_provider_has_said_whether_a_buyer_has_come` and `slow_providers_put_an_ending_off_no_longer_than_they_take` |
| endings-hold-up-orders-after-start | fixed | [endings-hold-up-orders-after-start.md](bugs/endings-hold-up-orders-after-start.md) | `crates/market/tests/market/trading/handover.rs::a_start_hands_many_endings_over_in_few_calls_and_leaves_room_for_orders` |
| equal-offers-fail-purchase | fixed | [equal-offers-fail-purchase.md](bugs/equal-offers-fail-purchase.md) | `crates/market/tests/market/shortlists.rs::a_buyer_tries_no_taken_offer_among_more_equal_ones_than_a_shortlist_holds` |
| equal-payments-both-read-final | fixed | [equal-payments-both-read-final.md](bugs/equal-payments-both-read-final.md) | `crates/wallet/tests/trading/versions.rs::an_equal_payment_with_no_tag_is_another_item_that_has_paid_the_payee_whatever_its_fee`, `crates/wallet/tests/trading/versions.rs::a_bump_by_other_software_has_paid_the_payee_however_it_orders_its_outputs` |
| equal-unsigned-orders-pay-once | fixed | [equal-unsigned-orders-pay-once.md](bugs/equal-unsigned-orders-pay-once.md) | `crates/wallet/tests/trading/watching.rs::two_equal_orders_are_not_both_acknowledged_by_one_payment` |
| event-names-a-later-block | fixed | [event-names-a-later-block.md](bugs/event-names-a-later-block.md) | `crates/wallet/tests/trading/figures/forks.rs::an_event_of_a_history_that_is_held_names_the_block_at_which_its_state_is_true` |
| events-restart-after-restore | fixed | [events-restart-after-restore.md](bugs/events-restart-after-restore.md) | `crates/provider/tests/together/keys.rs::a_stream_of_events_does_not_resume_on_a_restored_wallet` |
| ever-new-roots-flood-monitor | fixed | [ever-new-roots-flood-monitor.md](bugs/ever-new-roots-flood-monitor.md) | `crates/messages/tests/swarm/floods.rs::a_monitor_keeps_few_calls_open_for_ever_new_roots_and_finds_only_their_signer_unproved` |
| every-stop-takes-5-s | fixed | [every-stop-takes-5-s.md](bugs/every-stop-takes-5-s.md) | `crates/provider/tests/together/api.rs::a_stop_ends_the_services_tasks_before_it_waits_for_their_threads` |
| example-maker-stops-quoting-on-small-stock | fixed | [example-maker-stops-quoting-on-small-stock.md](bugs/example-maker-stops-quoting-on-small-stock.md) | `tests/market/python.rs::the_maker_goes_on_bidding_when_its_tokens_are_worth_too_little_to_quote` |
| expired-ladder-hides-fill | fixed | [expired-ladder-hides-fill.md](bugs/expired-ladder-hides-fill.md) | `crates/wallet/tests/trading/ladders.rs::a_change_hears_of_a_fill_since_its_preview_though_the_ladder_has_expired` |
| expired-offer-is-listed-after-signer-sent | fixed | [expired-offer-is-listed-after-signer-sent.md](bugs/expired-offer-is-listed-after-signer-sent.md) | `crates/wallet/tests/trading/watching.rs::an_offer_whose_end_has_passed_is_not_listed_though_its_signer_has_sent_the_opening` |
| exponent-hides-rounded-amount | fixed | [exponent-hides-rounded-amount.md](bugs/exponent-hides-rounded-amount.md) | `crates/wallet/tests/trading/batches.rs::an_amount_whose_exponent_may_hide_lost_digits_is_refused_unless_it_has_been_paid` |
| export-after-sleep-omits-payments | fixed | [export-after-sleep-omits-payments.md](bugs/export-after-sleep-omits-payments.md) | `crates/provider/tests/together/contact.rs::a_node_that_is_not_synced_exports_no_history` |
| export-on-failing-disk-omits-payments | fixed | [export-on-failing-disk-omits-payments.md](bugs/export-on-failing-disk-omits-payments.md) | `crates/provider/tests/together/keys.rs::a_full_disk_still_gives_the_words_a_backup_and_the_history` |
| extension-replaces-wallet-in-use | fixed | [extension-replaces-wallet-in-use.md](bugs/extension-replaces-wallet-in-use.md) | `crates/provider/tests/together/keys.rs::a_wallet_is_not_replaced_before_its_search_has_shown_it_to_be_empty` |
| failed-batch-names-no-payees | fixed | [failed-batch-names-no-payees.md](bugs/failed-batch-names-no-payees.md) | `crates/wallet/tests/trading/random_copies.rs::a_copy_that_saw_a_list_fail_gives_no_item_without_payees` |
| failed-listing-undoes-put-back | fixed | [failed-listing-undoes-put-back.md](bugs/failed-listing-undoes-put-back.md) | `crates/store/tests/journal_put_back.rs::no_single_fault_in_the_first_write_undoes_the_choice` |
| failed-orders-coin-spoils-a-split | fixed | [failed-orders-coin-spoils-a-split.md](bugs/failed-orders-coin-spoils-a-split.md) | `crates/wallet/tests/trading/preview_keys.rs::a_split_leaves_the_coin_of_a_failed_order_alone` |
| failed-passphrase-change-reseals-replaced-wallet | fixed | [failed-passphrase-change-reseals-replaced-wallet.md](bugs/failed-passphrase-change-reseals-replaced-wallet.md) | `crates/wallet/tests/trading/passphrases.rs::a_change_that_finds_no_room_leaves_a_replaced_wallet_as_it_was` |
| failed-pin-replaces-snapshot | fixed | [failed-pin-replaces-snapshot.md](bugs/failed-pin-replaces-snapshot.md) | `tests/snapshot.rs::a_build_that_cannot_write_its_pin_leaves_the_earlier_snapshot` |
| failed-preview-skips-price-check | fixed | [failed-preview-skips-price-check.md](bugs/failed-preview-skips-price-check.md) | `tests/market/slips.rs::yes_signs_no_trade_whose_price_was_never_checked` |
| failed-roster-drop-takes-effect | fixed | [failed-roster-drop-takes-effect.md](bugs/failed-roster-drop-takes-effect.md) | `tests/operator/full_disk.rs::a_roster_that_the_node_spreads_but_cannot_save_goes_into_the_network_file` |
| failing-helpers-interrupt-a-slow-one | fixed | [failing-helpers-interrupt-a-slow-one.md](bugs/failing-helpers-interrupt-a-slow-one.md) | `crates/wallet/tests/trading/figures/liars.rs::coin_comes_right_in_the_end_beside_a_provider_that_never_answers` |
| false-commitment-holds-long-search | fixed | [false-commitment-holds-long-search.md](bugs/false-commitment-holds-long-search.md) | `crates/wallet/tests/trading/figures/liars.rs::a_silent_provider_that_returns_with_a_false_commitment_holds_no_total` |
| false-dissenter-holds-every-block | fixed | [false-dissenter-holds-every-block.md](bugs/false-dissenter-holds-every-block.md) | `lab/model/tests/bad_days.rs::a_provider_that_dissents_from_every_block_soon_delays_none` |
| false-hits-fill-memory | fixed | [false-hits-fill-memory.md](bugs/false-hits-fill-memory.md) | `crates/wallet/tests/trading/figures/costs.rs::false_hits_take_a_bounded_amount_of_memory_while_the_node_catches_up` |
| false-index-passes-every-check | fixed | [false-index-passes-every-check.md](bugs/false-index-passes-every-check.md) | `tests/snapshot.rs::verify_refuses_a_snapshot_that_matches_its_pin_and_contradicts_itself`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that` |
| false-list-frees-failed-orders-coin | fixed | [false-list-frees-failed-orders-coin.md](bugs/false-list-frees-failed-orders-coin.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| false-monitors-hold-node-for-good | fixed | [false-monitors-hold-node-for-good.md](bugs/false-monitors-hold-node-for-good.md) | `crates/protocol/tests/rules/stale_minority.rs::two_false_monitors_hold_a_node_only_until_the_providers_next_block`, `crates/protocol/tests/rules/stale_minority.rs::a_quick_block_leaves_the_monitors_their_time_to_prove_a_report` |
| false-openings-spend-honest-allowance | fixed | [false-openings-spend-honest-allowance.md](bugs/false-openings-spend-honest-allowance.md) | `crates/wallet/tests/trading/figures/costs.rs::false_openings_cost_only_their_senders_who_are_then_not_asked` |
| false-release-outlives-its-fix | fixed | [false-release-outlives-its-fix.md](bugs/false-release-outlives-its-fix.md) | `crates/store/tests/store/false_release.rs::a_ledger_that_the_corrected_release_refutes_is_discarded`, `crates/provider/tests/together/release/audits.rs::a_node_that_found_its_snapshot_false_leaves_that_ledger_whatever_is_pinned_next` |
| false-release-own-hash | fixed | [false-release-own-hash.md](bugs/false-release-own-hash.md) | `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that` |
| false-root-freezes-node-at-wake | fixed | [false-root-freezes-node-at-wake.md](bugs/false-root-freezes-node-at-wake.md) | `crates/wallet/tests/trading/figures/costs.rs::a_root_of_made_up_blocks_that_does_not_open_costs_a_waking_node_a_few_polls` |
| false-unpruning-stops-all-signing | fixed | [false-unpruning-stops-all-signing.md](bugs/false-unpruning-stops-all-signing.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_false_claim_to_have_pruned_blocks_again_stops_no_signing`, `crates/wallet/tests/trading/figures/pruned.rs::a_liar_that_alone_claims_the_older_blocks_holds_no_restore`, `crates/wallet/tests/trading/figures/oversized.rs::a_provider_that_pads_its_tables_takes_a_bounded_share_of_the_line` |
| far-behind-provider-freezes-totals | fixed | [far-behind-provider-freezes-totals.md](bugs/far-behind-provider-freezes-totals.md) | `crates/protocol/tests/rules/annexes.rs::a_provider_that_is_too_far_behind_to_be_placed_is_stuck` |
| far-behind-provider-is-never-searched | fixed | [far-behind-provider-is-never-searched.md](bugs/far-behind-provider-is-never-searched.md) | `crates/protocol/tests/rules/annexes.rs::a_provider_that_is_too_far_behind_to_be_placed_is_stuck`, `crates/wallet/tests/trading/figures/laggards.rs::a_restore_searches_a_stuck_provider_that_is_over_two_eras_behind` |
| far-coin-cannot-be-moved-in | fixed | [far-coin-cannot-be-moved-in.md](bugs/far-coin-cannot-be-moved-in.md) | `crates/wallet/tests/trading/reach.rs::a_migration_takes_its_previews_key_and_plain_coin_on_any_chain` |
| fast-clock-ignores-returning-providers | fixed | [fast-clock-ignores-returning-providers.md](bugs/fast-clock-ignores-returning-providers.md) | `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_is_synced_after_a_restart_beside_one_provider_until_the_block_is_old` |
| fast-clock-invalid-block | fixed | [fast-clock-invalid-block.md](bugs/fast-clock-invalid-block.md) | `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes` |
| fast-clock-never-recovers | fixed | [fast-clock-never-recovers.md](bugs/fast-clock-never-recovers.md) | `crates/protocol/tests/rules/age.rs::a_fast_clock_recovers_although_most_providers_once_agreed_with_it`, `crates/protocol/tests/rules/age.rs::a_node_that_has_overcounted_a_sleep_recovers_when_its_owner_accepts_the_time` |
| fast-clock-prolongs-offer | fixed | [fast-clock-prolongs-offer.md](bugs/fast-clock-prolongs-offer.md) | `tests/market/absence.rs::a_fast_clock_gives_no_offer_and_no_lot_an_end` |
| fast-clock-waits-after-an-absence | fixed | [fast-clock-waits-after-an-absence.md](bugs/fast-clock-waits-after-an-absence.md) | `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_is_synced_at_a_new_tip_after_a_long_absence` |
| fast-clock-waits-for-a-block | fixed | [fast-clock-waits-for-a-block.md](bugs/fast-clock-waits-for-a-block.md) | `crates/protocol/tests/rules/age.rs::a_node_whose_clock_is_fast_stays_synced_across_a_restart`, `crates/provider/tests/together/following.rs::a_node_whose_clock_is_fast_is_synced_once_its_owner_accepts_the_providers_time` |
| fast-miners-hold-fast-node | fixed | [fast-miners-hold-fast-node.md](bugs/fast-miners-hold-fast-node.md) | `crates/protocol/tests/rules/age.rs::a_fast_clock_recovers_although_most_miners_once_agreed_with_it` |
| faulty-provider-freezes-totals | fixed | [faulty-provider-freezes-totals.md](bugs/faulty-provider-freezes-totals.md) | `crates/protocol/tests/rules/annexes.rs::a_provider_whose_ledger_has_long_trailed_its_full_node_is_stuck_until_it_signs_a_hash` |
| fee-spike-default-is-refused | fixed | [fee-spike-default-is-refused.md](bugs/fee-spike-default-is-refused.md) | `tests/launch/fee_spikes.rs::beyond_the_default_cap_a_preview_names_the_rate_and_yes_signs_no_trade_without_it` |
| feed-calls-cut-deposits-whole | fixed | [feed-calls-cut-deposits-whole.md](bugs/feed-calls-cut-deposits-whole.md) | `crates/wallet/tests/trading/figures/totals.rs::no_total_is_wrong_while_the_only_honest_provider_is_unheard` |
| feed-keeps-revoked-amounts | fixed | [feed-keeps-revoked-amounts.md](bugs/feed-keeps-revoked-amounts.md) | `crates/wallet/tests/trading/feed.rs::the_amounts_of_a_revoked_release_leave_the_readers_books` |
| feed-names-block-below-its-rows | fixed | [feed-names-block-below-its-rows.md](bugs/feed-names-block-below-its-rows.md) | `crates/wallet/tests/trading/feed.rs::a_standby_that_catches_up_calls_a_deposit_final_only_with_its_amount` |
| fifth-invalid-block | fixed | [fifth-invalid-block.md](bugs/fifth-invalid-block.md) | `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes` |
| fill-shares-change-address | fixed | [fill-shares-change-address.md](bugs/fill-shares-change-address.md) | `crates/wallet/tests/trading/quotes.rs::a_fill_shares_no_address_with_a_payment_that_its_maker_signs_meanwhile` |
| fills-freeze-the-stock | fixed | [fills-freeze-the-stock.md](bugs/fills-freeze-the-stock.md) | `crates/market/tests/market/trading/stock.rs::six_takers_who_keep_ordering_get_120_fills_in_a_block` |
| filter-test-fails-under-load | fixed | [filter-test-fails-under-load.md](bugs/filter-test-fails-under-load.md) | `crates/provider/tests/together/tables.rs::a_wallet_takes_tables_from_a_relay_that_has_them` |
| finished-transactions-cannot-be-pasted | fixed | [finished-transactions-cannot-be-pasted.md](bugs/finished-transactions-cannot-be-pasted.md) | `crates/wallet/src/keys/psbts.rs::psbts_are_read_as_people_keep_them` |
| first-answer-hides-price-warning | fixed | [first-answer-hides-price-warning.md](bugs/first-answer-hides-price-warning.md) | `crates/market/tests/market/trading/waits.rs::providers_are_asked_for_swaps_again_while_any_is_unheard` |
| first-order-after-block-misses-quote | fixed | [first-order-after-block-misses-quote.md](bugs/first-order-after-block-misses-quote.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_first_order_just_after_a_block_finds_a_quote_whose_stake_that_has_spent` |
| first-packets-unacknowledged | fixed | [first-packets-unacknowledged.md](bugs/first-packets-unacknowledged.md) | `crates/node/src/net/quic/tests.rs::a_callees_first_reply_is_repeated_as_soon_as_later_ones` |
| first-round-keeps-old-lists | fixed | [first-round-keeps-old-lists.md](bugs/first-round-keeps-old-lists.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone` |
| first-sync-discards-lookups | fixed | [first-sync-discards-lookups.md](bugs/first-sync-discards-lookups.md) | `crates/wallet/tests/trading/lookups.rs::a_wallet_that_has_never_been_synced_keeps_what_it_fetched_during_the_catch_up` |
| fleet-that-wakes-together-takes-over-a-minute | fixed | [fleet-that-wakes-together-takes-over-a-minute.md](bugs/fleet-that-wakes-together-takes-over-a-minute.md) | `lab/model/tests/overload.rs::a_full_fleet_that_wakes_together_is_synced_within_a_minute` |
| flickering-claim-holds-long-search | fixed | [flickering-claim-holds-long-search.md](bugs/flickering-claim-holds-long-search.md) | `crates/wallet/tests/trading/figures/liars.rs::a_claim_to_the_next_block_that_comes_and_goes_holds_no_long_search` |
| flickering-commitment-holds-total | fixed | [flickering-commitment-holds-total.md](bugs/flickering-commitment-holds-total.md) | `crates/wallet/tests/trading/figures/liars.rs::a_true_commitment_that_is_signed_for_a_moment_is_opened` |
| flipping-dissent-swells-wallet | fixed | [flipping-dissent-swells-wallet.md](bugs/flipping-dissent-swells-wallet.md) | `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block` |
| flood-test-fails-under-load | fixed | [flood-test-fails-under-load.md](bugs/flood-test-fails-under-load.md) | `crates/provider/tests/together/callers.rs::a_flood_of_quic_callers_keeps_nobody_out_and_every_one_is_closed` |
| flooded-monitor-blames-everyone | fixed | [flooded-monitor-blames-everyone.md](bugs/flooded-monitor-blames-everyone.md) | `crates/messages/tests/swarm/floods.rs::a_monitor_whose_own_line_is_flooded_calls_nobody_unproved_for_that_time` |
| folder-put-back-in-place-bricks-wallet | fixed | [folder-put-back-in-place-bricks-wallet.md](bugs/folder-put-back-in-place-bricks-wallet.md) | `crates/store/tests/journal_copies.rs::a_copy_that_is_put_back_opens_whole_and_the_newer_files_are_kept`, `crates/wallet/tests/old_folders.rs::a_folder_that_was_put_back_over_itself_opens_whole` |
| follower-cancels-unasked | fixed | [follower-cancels-unasked.md](bugs/follower-cancels-unasked.md) | `crates/wallet/tests/trading/lost_cancellations.rs::a_copy_does_not_replace_a_cancellation_that_a_fork_has_put_back_in_the_mempool` |
| follower-ends-the-makers-quote | fixed | [follower-ends-the-makers-quote.md](bugs/follower-ends-the-makers-quote.md) | `crates/market/tests/market/trading/restarts.rs::a_backup_that_is_restored_elsewhere_leaves_the_makers_quote_alone` |
| follower-keeps-dead-deposit | fixed | [follower-keeps-dead-deposit.md](bugs/follower-keeps-dead-deposit.md) | `crates/wallet/tests/trading/ancestors.rs::a_copy_that_sends_nothing_ends_a_deposit_whose_parent_has_lost_and_what_spent_it` |
| fork-beside-copy-makes-order-unsafe | fixed | [fork-beside-copy-makes-order-unsafe.md](bugs/fork-beside-copy-makes-order-unsafe.md) | `crates/wallet/tests/trading/random_copies.rs::a_fork_beside_a_restored_copy_gets_no_payment_refused_as_unsafe` |
| fork-calls-pooled-purchase-unknown | fixed | [fork-calls-pooled-purchase-unknown.md](bugs/fork-calls-pooled-purchase-unknown.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| fork-freezes-busy-makers-wallet | fixed | [fork-freezes-busy-makers-wallet.md](bugs/fork-freezes-busy-makers-wallet.md) | `crates/wallet/tests/trading/work.rs::a_fork_under_a_busy_maker_costs_each_call_no_more_than_its_swaps` |
| fork-gives-deposit-to-next-payer | fixed | [fork-gives-deposit-to-next-payer.md](bugs/fork-gives-deposit-to-next-payer.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](one-payer-per-address.md) any more |
| fork-makes-item-stuck | fixed | [fork-makes-item-stuck.md](bugs/fork-makes-item-stuck.md) | `crates/wallet/tests/trading/fees.rs::the_blocks_of_a_fork_make_nothing_stuck_even_if_the_wallet_first_steps_back` and `tests/page/rough-chain.js`, "follows a purchase through forks before and after it is signed" |
| fork-makes-tokens-wait | fixed | [fork-makes-tokens-wait.md](bugs/fork-makes-tokens-wait.md) | `crates/wallet/tests/trading/reach.rs::tokens_wait_for_no_search_after_a_stop_a_proven_run_a_fork_or_a_rescan` |
| fork-relists-stopped-makers-quote | fixed | [fork-relists-stopped-makers-quote.md](bugs/fork-relists-stopped-makers-quote.md) | `crates/market/tests/market/trading/faults/listings.rs::a_withdrawn_quote_does_not_return_with_its_stake_after_its_maker_has_restarted` |
| fork-relists-withdrawn-quote | fixed | [fork-relists-withdrawn-quote.md](bugs/fork-relists-withdrawn-quote.md) | `crates/market/tests/market/trading/faults/listings.rs::a_sheet_that_a_fork_took_the_stake_from_does_not_return_with_it`, `crates/market/tests/market/trading/faults/listings.rs::a_sheet_does_not_return_when_a_fork_undoes_the_spend_of_its_stake` |
| fork-revives-stale-psbt | fixed | [fork-revives-stale-psbt.md](bugs/fork-revives-stale-psbt.md) | `crates/wallet/tests/trading/watching.rs::a_bare_key_pays_once_if_a_fork_frees_the_coin_of_its_stale_psbt` |
| fork-revives-unvouched-entries | fixed | [fork-revives-unvouched-entries.md](bugs/fork-revives-unvouched-entries.md) | `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `crates/provider/tests/together/release/corrections.rs::a_ledger_from_an_unsigned_or_revoked_release_is_rebuilt_from_the_genesis` |
| fork-sends-every-wallet-to-a-dissenter | fixed | [fork-sends-every-wallet-to-a-dissenter.md](bugs/fork-sends-every-wallet-to-a-dissenter.md) | `crates/wallet/tests/trading/annexes.rs::a_fork_sends_no_running_wallet_to_a_dissenter_that_has_indexed_the_others_block` |
| fork-under-signed-swap-costs-a-fee | fixed | [fork-under-signed-swap-costs-a-fee.md](bugs/fork-under-signed-swap-costs-a-fee.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_fork_that_lengthens_the_chain_under_a_signed_swap_costs_its_taker_nothing` |
| fork-unlists-bid-on-moved-deposit | fixed | [fork-unlists-bid-on-moved-deposit.md](bugs/fork-unlists-bid-on-moved-deposit.md) | `crates/market/tests/market/trading/faults/listings.rs::a_bid_stays_listed_if_a_fork_moves_the_deposit_that_it_stands_on` |
| forked-match-discards-ledger | fixed | [forked-match-discards-ledger.md](bugs/forked-match-discards-ledger.md) | `crates/provider/tests/together/release/corrections.rs::a_node_that_is_past_the_next_release_goes_on_from_its_own_snapshot` |
| free-offers-void-shortlists | fixed | [free-offers-void-shortlists.md](bugs/free-offers-void-shortlists.md) | `crates/market/tests/market/best.rs::offers_that_no_order_could_take_do_not_crowd_out_the_best_rows` |
| free-port-lacks-udp | fixed | [free-port-lacks-udp.md](bugs/free-port-lacks-udp.md) | `crates/node/src/net/mod.rs::a_listener_leaves_a_port_that_is_taken_for_udp_unless_it_was_asked_to_have_that_one` |
| fresh-address-repeats | fixed | [fresh-address-repeats.md](bugs/fresh-address-repeats.md) | `crates/wallet/tests/trading/outputs.rs::each_fresh_address_is_new_and_is_found_by_a_restore` |
| fresh-comes-round | fixed | [fresh-comes-round.md](bugs/fresh-comes-round.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](one-payer-per-address.md) any more |
| fresh-copy-put-back-keeps-replacement | fixed | [fresh-copy-put-back-keeps-replacement.md](bugs/fresh-copy-put-back-keeps-replacement.md) | `crates/store/tests/journal_put_back.rs::a_copy_from_just_before_a_replacement_opens` |
| frozen-archive-stops-wallet-beside-pruned | fixed | [frozen-archive-stops-wallet-beside-pruned.md](bugs/frozen-archive-stops-wallet-beside-pruned.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_frozen_provider_beside_pruned_ones_leaves_no_gap_and_exposes_nobody` |
| frozen-loser-unsyncs-every-node | fixed | [frozen-loser-unsyncs-every-node.md](bugs/frozen-loser-unsyncs-every-node.md) | `crates/protocol/tests/rules/noes.rs::a_provider_that_is_frozen_on_a_losing_block_stops_no_node_that_most_of_the_roster_lead` |
| frozen-provider-holds-totals-six-blocks | fixed | [frozen-provider-holds-totals-six-blocks.md](bugs/frozen-provider-holds-totals-six-blocks.md) | `crates/protocol/tests/rules/annexes.rs::a_frozen_provider_whose_dissent_is_overruled_is_stuck` |
| frozen-provider-mutes-index-builder | fixed | [frozen-provider-mutes-index-builder.md](bugs/frozen-provider-mutes-index-builder.md) | `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_without_its_index_keeps_its_say_on_new_blocks` covers the wallets' side. The signer has no input left to test |
| frozen-provider-starves-helper | fixed | [frozen-provider-starves-helper.md](bugs/frozen-provider-starves-helper.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::a_frozen_provider_does_not_keep_the_helper_from_a_silent_one` |
| frozen-provider-turns-rejection-into-conflict | fixed | [frozen-provider-turns-rejection-into-conflict.md](bugs/frozen-provider-turns-rejection-into-conflict.md) | `crates/protocol/tests/rules/dissent.rs::dissents_from_a_later_block_do_not_revive_an_overruled_one` |
| frozen-rejecter-keeps-node-synced | fixed | [frozen-rejecter-keeps-node-synced.md](bugs/frozen-rejecter-keeps-node-synced.md) | `crates/protocol/tests/rules/noes.rs::a_minoritys_rejection_takes_no_node_below_what_most_of_the_roster_have_signed` |
| full-book-calls-dropped-lots-listed | fixed | [full-book-calls-dropped-lots-listed.md](bugs/full-book-calls-dropped-lots-listed.md) | `crates/market/tests/market/trading/faults/listings.rs::of_two_offers_for_the_books_last_slot_one_reads_paused` |
| full-book-keeps-replaced-ladder | fixed | [full-book-keeps-replaced-ladder.md](bugs/full-book-keeps-replaced-ladder.md) | `crates/market/tests/market/trading/faults/listings.rs::a_sheet_that_outgrows_its_room_takes_the_old_prices_off_the_book_until_it_fits` |
| full-book-quote-reads-open | fixed | [full-book-quote-reads-open.md](bugs/full-book-quote-reads-open.md) | `crates/market/tests/market/trading/faults/listings.rs::a_listing_that_only_others_books_have_no_room_for_reads_paused`, `crates/market/tests/market/trading/faults/listings.rs::a_quote_that_the_book_has_no_room_for_reads_paused`, `crates/market/tests/market/trading/faults/listings.rs::an_offer_that_the_book_has_no_room_for_reads_paused` |
| full-chain-half-cancels-order | fixed | [full-chain-half-cancels-order.md](bugs/full-chain-half-cancels-order.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::unmined_orders_are_cancelled_whole_though_their_chain_has_no_room_for_a_child_of_each_lot` |
| full-disk-forgets-withdrawal-of-release | fixed | [full-disk-forgets-withdrawal-of-release.md](bugs/full-disk-forgets-withdrawal-of-release.md) | `tests/operator/downloads.rs::a_withdrawal_counts_although_the_disk_refused_its_notice` |
| full-disk-journal-eats-freed-room | fixed | [full-disk-journal-eats-freed-room.md](bugs/full-disk-journal-eats-freed-room.md) | `crates/store/tests/journal_copies.rs::a_write_that_a_full_disk_refuses_takes_no_room_and_never_comes_back` |
| full-disk-keeps-revoked-token | fixed | [full-disk-keeps-revoked-token.md](bugs/full-disk-keeps-revoked-token.md) | `tests/market/revoking.rs::a_revocation_counts_and_lasts_although_the_file_of_tokens_takes_no_write` |
| full-disk-skips-key-check | fixed | [full-disk-skips-key-check.md](bugs/full-disk-skips-key-check.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| full-disk-start-hides-node | fixed | [full-disk-start-hides-node.md](bugs/full-disk-start-hides-node.md) | `tests/operator/full_disk.rs::commands_find_a_node_that_could_not_note_its_address`, `crates/os/src/beacon/locks.rs::another_process_reads_the_line_until_the_beacon_is_dropped` |
| full-disk-upgrade-spins | fixed | [full-disk-upgrade-spins.md](bugs/full-disk-upgrade-spins.md) | `crates/wallet/tests/trading/upgrading.rs::an_upgrade_that_was_not_saved_hands_its_keys_to_the_next_try` |
| full-fleet-does-not-recover | fixed | [full-fleet-does-not-recover.md](bugs/full-fleet-does-not-recover.md) | `lab/model/tests/overload.rs::a_full_fleet_recovers_from_a_long_sleep_on_a_bad_day` |
| full-provider-disk-freezes-totals | fixed | [full-provider-disk-freezes-totals.md](bugs/full-provider-disk-freezes-totals.md) | `crates/provider/src/index/tests.rs::on_a_full_disk_the_newest_blocks_are_served_from_memory_and_the_rest_count_as_pruned` |
| full-rpc-queue-drops-provider | fixed | [full-rpc-queue-drops-provider.md](bugs/full-rpc-queue-drops-provider.md) | `crates/provider/tests/rpc.rs::a_call_that_a_full_queue_turned_away_is_made_again` |
| gap-between-splits-carries-a-block | fixed | [gap-between-splits-carries-a-block.md](bugs/gap-between-splits-carries-a-block.md) | `crates/protocol/tests/rules/splits.rs::no_gap_between_two_splits_carries_a_branch` |
| gap-calls-older-history-complete | fixed | [gap-calls-older-history-complete.md](bugs/gap-calls-older-history-complete.md) | `crates/wallet/tests/trading/figures/older.rs::a_gap_does_not_make_the_history_of_the_older_blocks_complete` |
| gap-tokens-wait-for-a-block | fixed | [gap-tokens-wait-for-a-block.md](bugs/gap-tokens-wait-for-a-block.md) | `crates/wallet/tests/trading/figures/pruned.rs::tokens_that_came_in_pruned_blocks_are_not_said_to_wait_for_a_block` |
| gather-forgets-objection | fixed | [gather-forgets-objection.md](bugs/gather-forgets-objection.md) | `tests/snapshot.rs::gather_drops_the_signature_of_a_provider_that_has_signed_a_rival_since` |
| gather-hides-differing-signature | fixed | [gather-hides-differing-signature.md](bugs/gather-hides-differing-signature.md) | `tests/snapshot.rs::gather_drops_the_signature_of_a_provider_that_has_signed_a_rival_since` |
| genesis-block-spend-sells-phantom-tokens | fixed | [genesis-block-spend-sells-phantom-tokens.md](bugs/genesis-block-spend-sells-phantom-tokens.md) | `crates/wallet/tests/trading/claims.rs::a_buyer_counts_no_tokens_from_a_parent_that_the_genesis_block_could_hold` |
| genesis-reads-as-purchase | fixed | [genesis-reads-as-purchase.md](bugs/genesis-reads-as-purchase.md) | `tests/launch/older_coin.rs::a_restore_counts_and_trades_coin_from_before_the_genesis` |
| hard-link-clone-corrupts-wallet | fixed | [hard-link-clone-corrupts-wallet.md](bugs/hard-link-clone-corrupts-wallet.md) | `crates/store/tests/journal_copies.rs::a_hard_linked_clone_ignores_what_the_original_adds_to_their_shared_files`, `crates/wallet/tests/old_folders.rs::a_hard_linked_clone_opens_whole` |
| hard-link-clone-is-no-copy | fixed | [hard-link-clone-is-no-copy.md](bugs/hard-link-clone-is-no-copy.md) | `crates/store/tests/journal_copies.rs::a_hard_linked_clone_is_a_copy_and_its_original_never_becomes_one` |
| hard-links-back-in-their-own-folder | fixed | [hard-links-back-in-their-own-folder.md](bugs/hard-links-back-in-their-own-folder.md) | `crates/store/tests/journal_copies.rs::hard_links_that_return_to_their_own_folder_are_a_copy`, and `tests/market/revoking.rs::hard_links_that_return_to_their_emptied_folder_revive_no_token` |
| heading-units-still-paid-as-coin | fixed | [heading-units-still-paid-as-coin.md](bugs/heading-units-still-paid-as-coin.md) | `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused`, `stray_quotation_marks_change_no_amount` |
| healed-split-leaves-majority-absent | fixed | [healed-split-leaves-majority-absent.md](bugs/healed-split-leaves-majority-absent.md) | `crates/protocol/tests/rules/splits.rs::providers_that_refused_are_called_again_when_a_backer_returns`, `crates/protocol/tests/rules/splits.rs::providers_whose_visits_have_ended_get_a_last_call_too`, `crates/protocol/tests/rules/splits.rs::an_absence_from_an_overlapping_round_gives_lost_backers_no_vote` |
| heartbeats-keep-wallets-redialling | fixed | [heartbeats-keep-wallets-redialling.md](bugs/heartbeats-keep-wallets-redialling.md) | `crates/wallet/tests/trading/annexes.rs::a_deep_fork_or_a_burst_of_blocks_sends_no_running_wallet_to_the_providers`, `lab/model/tests/overload.rs::a_full_fleets_wallets_recover_from_a_deep_fork_on_a_bad_day` |
| held-block-hides-bare-keys-order | fixed | [held-block-hides-bare-keys-order.md](bugs/held-block-hides-bare-keys-order.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| held-history-calls-sold-offer-open | fixed | [held-history-calls-sold-offer-open.md](bugs/held-history-calls-sold-offer-open.md) | `crates/wallet/tests/trading/figures/forks.rs::an_offer_that_the_ledger_lacks_is_not_open_in_a_history_that_is_held_at_the_tip` |
| held-history-closes-open-offer | fixed | [held-history-closes-open-offer.md](bugs/held-history-closes-open-offer.md) | `crates/wallet/tests/trading/random.rs::a_copy_calls_an_offer_open_that_the_ledger_holds` |
| held-history-lowers-state-with-no-event | fixed | [held-history-lowers-state-with-no-event.md](bugs/held-history-lowers-state-with-no-event.md) | `crates/wallet/tests/trading/random.rs::an_event_tells_of_an_item_that_is_no_longer_final_in_a_history_that_is_held` |
| held-history-names-other-forks-opening | fixed | [held-history-names-other-forks-opening.md](bugs/held-history-names-other-forks-opening.md) | `crates/wallet/tests/trading/figures/forks.rs::a_history_on_the_old_chain_names_the_opening_that_this_chain_has` |
| held-history-sells-offer-early | fixed | [held-history-sells-offer-early.md](bugs/held-history-sells-offer-early.md) | `crates/wallet/tests/trading/figures/forks.rs::an_offer_that_is_found_in_a_held_history_is_not_sold_there_by_a_later_block` |
| held-order-does-not-say-why | fixed | [held-order-does-not-say-why.md](bugs/held-order-does-not-say-why.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_whose_coin_rests_on_a_refused_payment_says_what_it_waits_for` |
| helper-takes-back-whole-block | fixed | [helper-takes-back-whole-block.md](bugs/helper-takes-back-whole-block.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::a_helper_cannot_take_back_a_whole_block_that_came_while_the_ledger_had_gone_back` |
| hidden-batch-reads-as-receipt | fixed | [hidden-batch-reads-as-receipt.md](bugs/hidden-batch-reads-as-receipt.md) | `crates/wallet/tests/trading/figures/hidden.rs::other_softwares_payment_from_a_deposit_that_liars_hide_does_not_read_as_a_receipt` |
| hidden-coin-total-claims-to-be-right | fixed | [hidden-coin-total-claims-to-be-right.md](bugs/hidden-coin-total-claims-to-be-right.md) | `crates/wallet/tests/trading/figures/totals.rs::liars_move_no_total_past_an_honest_provider_that_is_slow_failing_or_away`, `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_stalls_for_ever_stops_neither_tokens_nor_payments_from_proven_coins` |
| hidden-deposit-total-has-no-caveat | fixed | [hidden-deposit-total-has-no-caveat.md](bugs/hidden-deposit-total-has-no-caveat.md) | `crates/wallet/tests/trading/figures/totals.rs::no_total_is_wrong_while_the_only_honest_provider_is_unheard` |
| hidden-sweep-erases-credited-tokens | fixed | [hidden-sweep-erases-credited-tokens.md](bugs/hidden-sweep-erases-credited-tokens.md) | `crates/wallet/tests/trading/feed.rs::a_hidden_sweep_proves_no_zero_and_the_amount_follows_once_it_is_found`, `crates/wallet/tests/trading/feed.rs::a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies` |
| hidden-sweep-reads-as-receipt | fixed | [hidden-sweep-reads-as-receipt.md](bugs/hidden-sweep-reads-as-receipt.md) | `crates/wallet/tests/trading/figures/hidden.rs::a_sweep_of_a_deposit_that_liars_hide_does_not_read_as_a_receipt` |
| high-fee-has-no-warning | fixed | [high-fee-has-no-warning.md](bugs/high-fee-has-no-warning.md) | `tests/market/slips.rs::a_preview_warns_of_a_fee_that_is_a_large_part_of_the_price` |
| high-index-gives-key-0-to-payer | fixed | [high-index-gives-key-0-to-payer.md](bugs/high-index-gives-key-0-to-payer.md) | `crates/wallet/tests/trading/addresses.rs::skipping_to_the_last_index_costs_no_wallet_its_usual_address` |
| highest-rate-cannot-be-replaced | fixed | [highest-rate-cannot-be-replaced.md](bugs/highest-rate-cannot-be-replaced.md) | `crates/wallet/tests/trading/fees.rs::a_payment_at_the_highest_rate_can_be_sped_up_and_cancelled_at_its_previews_rate` |
| highest-roster-number-is-final | fixed | [highest-roster-number-is-final.md](bugs/highest-roster-number-is-final.md) | `tests/operator/keys.rs::two_root_keys_end_the_theft_of_both_other_keys` |
| history-at-a-fork-calls-gone-offer-open | fixed | [history-at-a-fork-calls-gone-offer-open.md](bugs/history-at-a-fork-calls-gone-offer-open.md) | `crates/wallet/tests/trading/figures/forks.rs::a_history_at_a_fork_calls_no_offer_open_that_is_sold_or_yet_to_be_opened`, `crates/wallet/tests/trading/figures/forks.rs::a_history_at_a_fork_gives_no_item_the_outcome_of_either_chain`, `crates/wallet/tests/trading/copies.rs::an_offer_whose_sale_a_fork_has_removed_is_open_in_a_backup_that_has_yet_to_search`, `crates/wallet/tests/trading/random.rs::an_offer_whose_opening_a_liar_hides_is_open_after_a_restart` |
| hung-full-node-stops-monitors-root | fixed | [hung-full-node-stops-monitors-root.md](bugs/hung-full-node-stops-monitors-root.md) | `crates/provider/src/index/tests.rs::a_monitor_waits_for_no_block_of_a_hung_full_node_and_still_takes_its_late_answer` |
| hung-hook-outlives-its-minute | fixed | [hung-hook-outlives-its-minute.md](bugs/hung-hook-outlives-its-minute.md) | `crates/node/src/wallet/news.rs::a_program_that_is_ended_takes_its_commands_with_it` |
| hung-up-orders-queue | fixed | [hung-up-orders-queue.md](bugs/hung-up-orders-queue.md) | `crates/node/src/market/under_way.rs::orders_past_the_limit_are_refused_until_one_ends` |
| hung-up-unlocks-fill-memory | fixed | [hung-up-unlocks-fill-memory.md](bugs/hung-up-unlocks-fill-memory.md) | `crates/node/src/wallet/keys.rs::work_keeps_its_turn_after_its_caller_has_hung_up` |
| ignored-nonce-prolongs-dispute | fixed | [ignored-nonce-prolongs-dispute.md](bugs/ignored-nonce-prolongs-dispute.md) | `crates/protocol/tests/rules/disputes.rs::bystanders_that_ignore_the_nodes_nonce_do_not_prolong_a_dispute` |
| image-repeats-in-order-and-pays-twice | fixed | [image-repeats-in-order-and-pays-twice.md](bugs/image-repeats-in-order-and-pays-twice.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key` |
| import-drops-second-label | fixed | [import-drops-second-label.md](bugs/import-drops-second-label.md) | `crates/wallet/tests/trading/labels.rs::an_import_shortens_a_long_label_and_joins_those_of_one_subject` |
| imported-token-label-names-coin-address | fixed | [imported-token-label-names-coin-address.md](bugs/imported-token-label-names-coin-address.md) | `crates/wallet/tests/trading/addresses.rs::a_payees_token_address_stays_one_through_an_export_of_the_labels` |
| index-rebuild-sends-wallets-for-blocks | fixed | [index-rebuild-sends-wallets-for-blocks.md](bugs/index-rebuild-sends-wallets-for-blocks.md) | `crates/wallet/tests/trading/figures/rebuilding.rs::a_slow_build_has_no_night_read_whole` |
| init-without-snapshot-keeps-old-one | fixed | [init-without-snapshot-keeps-old-one.md](bugs/init-without-snapshot-keeps-old-one.md) | `tests/operator/init.rs::a_network_file_with_no_snapshot_beside_it_unties_a_provider_from_the_last_one` |
| install-renames-over-a-mapped-file | fixed | [install-renames-over-a-mapped-file.md](bugs/install-renames-over-a-mapped-file.md) | `crates/store/tests/store/release.rs::writing_over_the_shipped_file_leaves_the_installed_release_alone` |
| invalid-blocks-root-masks-monitors-true-root | fixed | [invalid-blocks-root-masks-monitors-true-root.md](bugs/invalid-blocks-root-masks-monitors-true-root.md) | `crates/protocol/tests/rules/monitors_roots.rs::roots_of_invalid_blocks_above_the_target_hide_none_of_its_own` |
| invalidated-branch-hides-dead-ancestor | fixed | [invalidated-branch-hides-dead-ancestor.md](bugs/invalidated-branch-hides-dead-ancestor.md) | `tests/launch/replies.rs::a_branch_that_an_operator_has_invalidated_is_named_and_read_like_any_abandoned_one` |
| ipv4-taker-cannot-reach-maker | fixed | [ipv4-taker-cannot-reach-maker.md](bugs/ipv4-taker-cannot-reach-maker.md) | `crates/market/tests/market/trading/faults/hosts.rs::a_taker_with_either_ip_version_reaches_a_maker_whose_hosts_have_both`, `crates/node/src/net/dial/mod.rs::the_ip_versions_take_turns` |
| issuers-first-fill-has-no-tag | fixed | [issuers-first-fill-has-no-tag.md](bugs/issuers-first-fill-has-no-tag.md) | `crates/wallet/tests/trading/claims.rs::the_words_refuse_the_key_of_a_quote_that_sold_from_the_genesis_transaction`, `crates/wallet/tests/trading/preview_keys.rs::a_key_that_names_no_coin_is_carried_out_only_by_its_run` |
| issuers-first-key-pays-twice | fixed | [issuers-first-key-pays-twice.md](bugs/issuers-first-key-pays-twice.md) | `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_its_order_spends_only_outputs_of_the_genesis_transaction` |
| jammed-node-stays-synced-too-long | fixed | [jammed-node-stays-synced-too-long.md](bugs/jammed-node-stays-synced-too-long.md) | `crates/protocol/tests/rules/late_words.rs::a_frozen_providers_word_keeps_no_node_synced_after_the_others_fall_silent`, `crates/protocol/tests/rules/late_words.rs::no_delays_or_stalls_keep_a_node_synced_for_19_s_after_the_news`, `crates/protocol/tests/rules/questions.rs::an_answer_from_an_old_briefing_vouches_only_for_that_briefings_time` |
| joint-restart-empties-book | fixed | [joint-restart-empties-book.md](bugs/joint-restart-empties-book.md) | `tests/market/absence.rs::offers_are_still_listed_after_all_who_carry_the_book_have_restarted` |
| journal-copies-are-not-compared | fixed | [journal-copies-are-not-compared.md](bugs/journal-copies-are-not-compared.md) | `crates/store/tests/journal_copies.rs::twins_from_different_copies_are_refused_until_one_is_moved_away` |
| kept-cancellation-is-announced-as-undone | fixed | [kept-cancellation-is-announced-as-undone.md](bugs/kept-cancellation-is-announced-as-undone.md) | `crates/wallet/tests/trading/figures/forks.rs::a_cancellation_that_an_unread_fork_has_kept_has_no_event`, `crates/wallet/tests/trading/figures/forks.rs::a_rival_that_an_unread_fork_has_kept_causes_no_event` |
| kept-cancellations-pay-the-replacements-rate | fixed | [kept-cancellations-pay-the-replacements-rate.md](bugs/kept-cancellations-pay-the-replacements-rate.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::the_cancellations_that_are_kept_for_replaced_lots_pay_the_ordered_rate` |
| kept-deposit-is-announced-reorged | fixed | [kept-deposit-is-announced-reorged.md](bugs/kept-deposit-is-announced-reorged.md) | `crates/wallet/tests/trading/figures/forks.rs::a_plain_payment_that_the_new_chain_also_holds_has_no_event` |
| kept-deposit-reorged-after-restart | fixed | [kept-deposit-reorged-after-restart.md](bugs/kept-deposit-reorged-after-restart.md) | `crates/wallet/tests/trading/figures/forks.rs::a_fork_while_the_node_was_off_has_no_event_for_what_the_new_chain_holds` |
| key-check-misses-a-hidden-payment | fixed | [key-check-misses-a-hidden-payment.md](bugs/key-check-misses-a-hidden-payment.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_takes_no_new_key_while_no_provider_has_some_of_its_blocks`, `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| key-mined-in-gap-reads-cancelled | fixed | [key-mined-in-gap-reads-cancelled.md](bugs/key-mined-in-gap-reads-cancelled.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_backup_neither_repeats_a_key_nor_names_a_coin_that_pruned_blocks_may_have_spent` |
| key-shared-with-market-order | fixed | [key-shared-with-market-order.md](bugs/key-shared-with-market-order.md) | `crates/market/tests/market/trading/faults/orders.rs::no_other_order_can_take_the_key_of_one_that_is_at_work` |
| key-without-first-letter-pays-twice | fixed | [key-without-first-letter-pays-twice.md](bugs/key-without-first-letter-pays-twice.md) | `crates/wallet/tests/trading/preview_keys.rs::a_pasted_key_is_the_same_key_and_a_damaged_one_is_refused` |
| keyed-cancel-always-refused | fixed | [keyed-cancel-always-refused.md](bugs/keyed-cancel-always-refused.md) | `tests/market/seeds.rs::a_cancellation_with_a_key_stops_later_items_as_one_without_does` |
| kill-in-passphrase-change-deletes-put-back-copy | fixed | [kill-in-passphrase-change-deletes-put-back-copy.md](bugs/kill-in-passphrase-change-deletes-put-back-copy.md) | `crates/wallet/tests/trading/passphrases.rs::a_crash_at_any_step_of_a_change_deletes_no_copy_that_is_then_put_back` |
| killed-build-spoils-last-release | fixed | [killed-build-spoils-last-release.md](bugs/killed-build-spoils-last-release.md) | `crates/store/tests/store/release.rs::a_build_that_dies_while_it_writes_leaves_the_last_release_whole` |
| killed-write-leaves-hidden-secret | fixed | [killed-write-leaves-hidden-secret.md](bugs/killed-write-leaves-hidden-secret.md) | `tests/market/seeds.rs::a_killed_backup_leaves_no_file`, `tests/launch/issue.rs::an_issue_that_is_killed_while_it_saves_the_words_leaves_no_file` |
| lab-disk-hides-births | fixed | [lab-disk-hides-births.md](bugs/lab-disk-hides-births.md) | `lab/runner/src/child/disk.rs::a_journal_that_the_product_wrote_is_no_copy_on_the_labs_disk` |
| label-route-passes-its-limit | fixed | [label-route-passes-its-limit.md](bugs/label-route-passes-its-limit.md) | `crates/wallet/tests/trading/labels.rs::an_import_past_the_limit_of_a_file_is_refused` |
| labelled-only-burns-other-kind | fixed | [labelled-only-burns-other-kind.md](bugs/labelled-only-burns-other-kind.md) | `crates/wallet/tests/trading/addresses.rs::payers_of_each_kind_in_turn_get_every_address_of_both_rings` |
| ladder-cannot-drop-its-best-rung | fixed | [ladder-cannot-drop-its-best-rung.md](bugs/ladder-cannot-drop-its-best-rung.md) | `tests/market/easing.rs::a_ladder_may_drop_its_small_best_rung_and_raise_the_large_one_across_a_bid` |
| ladder-crosses-larger-lot-unwarned | fixed | [ladder-crosses-larger-lot-unwarned.md](bugs/ladder-crosses-larger-lot-unwarned.md) | `tests/market/crossing.rs::bids_cross_a_lot_that_is_larger_than_each_of_them_until_it_is_taken` |
| lagging-provider-misses-false-proof | fixed | [lagging-provider-misses-false-proof.md](bugs/lagging-provider-misses-false-proof.md) | `crates/protocol/tests/rules/swarm/runs.rs::only_the_blocks_after_an_interim_run_and_the_newest_sixteen_come_as_bundles` |
| lapsing-provider-holds-coin-total | fixed | [lapsing-provider-holds-coin-total.md](bugs/lapsing-provider-holds-coin-total.md) | `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_that_builds_its_index_holds_a_total_for_four_minutes_at_most`, `crates/wallet/tests/trading/figures/long_gaps.rs::a_provider_that_keeps_lapsing_gains_no_time_by_it` |
| large-list-cannot-be-cancelled | fixed | [large-list-cannot-be-cancelled.md](bugs/large-list-cannot-be-cancelled.md) | `crates/wallet/tests/trading/list_fees.rs::the_largest_list_can_be_cancelled_at_any_rate_and_every_copy_knows_the_cancellation` |
| large-mempool-hides-keyed-order | fixed | [large-mempool-hides-keyed-order.md](bugs/large-mempool-hides-keyed-order.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| large-mweb-block-stops-providers | fixed | [large-mweb-block-stops-providers.md](bugs/large-mweb-block-stops-providers.md) | `crates/provider/tests/rpc.rs::the_largest_block_of_litecoin_can_be_read` |
| large-parent-leaves-deposit-open | fixed | [large-parent-leaves-deposit-open.md](bugs/large-parent-leaves-deposit-open.md) | `crates/wallet/tests/trading/ancestors.rs::a_deposit_ends_though_its_lost_ancestors_fill_more_than_one_answer`, `crates/wallet/tests/trading/ancestors.rs::liars_that_answer_first_with_confirmed_ancestors_do_not_keep_a_deposit_open`, `crates/wallet/tests/trading/ancestors.rs::a_provider_whose_call_for_ancestors_has_failed_is_asked_again_at_the_next_block` |
| large-spend-leaves-offer-listed | fixed | [large-spend-leaves-offer-listed.md](bugs/large-spend-leaves-offer-listed.md) | `crates/market/tests/market/listing.rs::an_offer_that_a_large_transaction_has_spent_is_not_shown`, `crates/provider/tests/together/offers.rs::an_offer_that_misstates_its_outputs_value_is_in_no_shortlist` |
| last-release-cannot-cancel-at-new-provider | fixed | [last-release-cannot-cancel-at-new-provider.md](bugs/last-release-cannot-cancel-at-new-provider.md) | `crates/protocol/tests/rules/provider.rs::a_node_of_release_0_7_0_is_told_to_upgrade` |
| late-archive-lacks-older-blocks | fixed | [late-archive-lacks-older-blocks.md](bugs/late-archive-lacks-older-blocks.md) | `tests/operator/archives.rs::a_lite_node_that_becomes_an_archive_late_gets_the_older_blocks` |
| late-commitment-doubles-liars-time | fixed | [late-commitment-doubles-liars-time.md](bugs/late-commitment-doubles-liars-time.md) | `crates/wallet/tests/trading/figures/liars.rs::a_liar_that_commits_late_and_draws_out_its_hearing_holds_no_restore` |
| late-copy-calls-cancelled-offer-sold | fixed | [late-copy-calls-cancelled-offer-sold.md](bugs/late-copy-calls-cancelled-offer-sold.md) | `crates/wallet/tests/trading/random.rs::a_copy_whose_search_began_late_calls_no_cancelled_offer_sold` |
| late-first-key-gets-short-wait | fixed | [late-first-key-gets-short-wait.md](bugs/late-first-key-gets-short-wait.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone` |
| late-objection-undoes-shown-blocks | fixed | [late-objection-undoes-shown-blocks.md](bugs/late-objection-undoes-shown-blocks.md) | `crates/protocol/tests/rules/disputes.rs::a_liar_undoes_no_shown_block_by_naming_it_just_before_the_deadline` |
| late-old-coin-skips-pruned-provider | fixed | [late-old-coin-skips-pruned-provider.md](bugs/late-old-coin-skips-pruned-provider.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_pruned_provider_is_asked_for_the_spend_of_an_old_coin_that_is_found_late` |
| late-payments-skip-addresses | fixed | [late-payments-skip-addresses.md](bugs/late-payments-skip-addresses.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](one-payer-per-address.md) any more |
| late-remined-payment-announced-reorged | fixed | [late-remined-payment-announced-reorged.md](bugs/late-remined-payment-announced-reorged.md) | `crates/wallet/tests/trading/figures/forks.rs::a_payment_that_the_new_chain_holds_far_above_the_old_tip_is_not_announced_as_removed` |
| late-report-revives-lag | fixed | [late-report-revives-lag.md](bugs/late-report-revives-lag.md) | `crates/protocol/tests/rules/monitors.rs::a_late_report_revives_no_time_for_a_lag_that_the_node_has_seen_end` |
| late-restore-gives-a-sale-no-tokens | fixed | [late-restore-gives-a-sale-no-tokens.md](bugs/late-restore-gives-a-sale-no-tokens.md) | `crates/wallet/tests/trading/random.rs::a_restore_does_not_say_that_a_sale_which_a_fork_has_removed_moved_no_tokens` |
| late-signatures-are-thrown-away | fixed | [late-signatures-are-thrown-away.md](bugs/late-signatures-are-thrown-away.md) | `crates/wallet/tests/trading/watching.rs::signatures_that_come_after_a_fork_get_the_order_sent_and_the_offer_listed` and `a_signers_cancellation_is_sent_again_if_its_signatures_come_after_a_fork` |
| later-failures-count-as-obstruction | fixed | [later-failures-count-as-obstruction.md](bugs/later-failures-count-as-obstruction.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::a_minute_in_which_every_call_fails_costs_no_say_though_liars_have_finished`, `crates/wallet/tests/trading/figures/unhelpful.rs::coin_stays_unknown_while_the_honest_provider_fails_and_liars_give_no_block` |
| later-no-keeps-tie-losers-no | fixed | [later-no-keeps-tie-losers-no.md](bugs/later-no-keeps-tie-losers-no.md) | `crates/protocol/tests/rules/rivals.rs::nor_one_that_a_second_dead_provider_has_lacked` |
| later-release-leaves-providers-false | fixed | [later-release-leaves-providers-false.md](bugs/later-release-leaves-providers-false.md) | `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes` |
| leaf-tells-once | fixed | [leaf-tells-once.md](bugs/leaf-tells-once.md) | `crates/protocol/tests/rules/votes.rs::providers_that_dissent_only_when_asked_keep_their_votes` |
| legs-are-quadratic | fixed | [legs-are-quadratic.md](bugs/legs-are-quadratic.md) | `crates/wallet/tests/trading/large_blocks.rs::a_transaction_with_20_000_outputs_to_the_wallet_is_read_whole` |
| liar-keeps-order-signing | fixed | [liar-keeps-order-signing.md](bugs/liar-keeps-order-signing.md) | `crates/market/tests/market/trading/losers.rs::one_provider_that_calls_a_winner_lost_gets_no_second_signature` |
| liar-revives-older-coin | fixed | [liar-revives-older-coin.md](bugs/liar-revives-older-coin.md) | `crates/wallet/tests/trading/figures/older.rs::monitors_let_liars_hide_no_older_spend_while_the_honest_provider_indexes_those_blocks`, `crates/wallet/tests/trading/figures/older.rs::liars_hide_no_older_spend_while_the_honest_provider_indexes_those_blocks` |
| liar-shows-monitors-another-index | fixed | [liar-shows-monitors-another-index.md](bugs/liar-shows-monitors-another-index.md) | `crates/wallet/tests/trading/figures/monitored.rs::a_liar_that_gives_monitors_no_root_and_wallets_a_false_one_holds_no_total`, `crates/wallet/tests/trading/figures/monitored.rs::a_liar_that_tells_only_monitors_that_it_is_pruned_holds_no_total` |
| liar-withholds-held-block | fixed | [liar-withholds-held-block.md](bugs/liar-withholds-held-block.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| liars-keep-the-turn-for-headers | fixed | [liars-keep-the-turn-for-headers.md](bugs/liars-keep-the-turn-for-headers.md) | `crates/protocol/tests/rules/crowds.rs::liars_that_answer_at_once_with_no_new_headers_keep_no_provider_from_being_asked` |
| library-misses-a-stop | fixed | [library-misses-a-stop.md](bugs/library-misses-a-stop.md) | `crates/provider/tests/together/following.rs::a_program_that_waits_for_the_next_view_can_learn_that_the_node_has_stopped` |
| limit-bids-stall-the-maker | fixed | [limit-bids-stall-the-maker.md](bugs/limit-bids-stall-the-maker.md) | `crates/wallet/tests/trading/work.rs::limit_orders_on_one_coin_cost_their_number_plus_their_fills` |
| limit-order-dry-run-forgets-its-key | fixed | [limit-order-dry-run-forgets-its-key.md](bugs/limit-order-dry-run-forgets-its-key.md) | `tests/market/kinds.rs::a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed` |
| limit-order-goes-on-after-failed-one | fixed | [limit-order-goes-on-after-failed-one.md](bugs/limit-order-goes-on-after-failed-one.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_limit_order_ends_if_a_fork_mines_the_failed_purchase_that_it_repeats` |
| limit-order-leaves-failed-key-live | fixed | [limit-order-leaves-failed-key-live.md](bugs/limit-order-leaves-failed-key-live.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_failed_purchase_and_the_limit_order_that_repeats_it_are_never_both_mined` |
| limit-order-passes-daily-fees-swap-after-swap | fixed | [limit-order-passes-daily-fees-swap-after-swap.md](bugs/limit-order-passes-daily-fees-swap-after-swap.md) | `tests/market/bounds.rs::a_limit_order_stays_held_by_the_days_fees_after_a_restart` |
| limit-order-repeat-reads-key-reused | fixed | [limit-order-repeat-reads-key-reused.md](bugs/limit-order-repeat-reads-key-reused.md) | `tests/market/kinds.rs::a_repeat_with_a_previews_key_may_name_other_fees_or_another_limit` |
| limit-order-rests-under-live-bid | fixed | [limit-order-rests-under-live-bid.md](bugs/limit-order-rests-under-live-bid.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::an_order_takes_what_a_quote_has_beyond_one_swap` |
| limit-order-skips-makers-better-quote | fixed | [limit-order-skips-makers-better-quote.md](bugs/limit-order-skips-makers-better-quote.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::an_order_that_has_used_up_a_quote_goes_on_with_its_makers_others` |
| limit-orders-key-pays-another-order | fixed | [limit-orders-key-pays-another-order.md](bugs/limit-orders-key-pays-another-order.md) | `tests/market/kinds.rs::no_previews_key_places_another_kind_of_order` |
| limit-preview-misses-crossing | fixed | [limit-preview-misses-crossing.md](bugs/limit-preview-misses-crossing.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_preview_refuses_a_rest_that_crosses_or_warns_of_it_if_that_is_allowed` |
| limit-preview-omits-fee-warning | fixed | [limit-preview-omits-fee-warning.md](bugs/limit-preview-omits-fee-warning.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_preview_weighs_the_fees_of_its_lots` |
| limit-preview-passes-waiting-funds | fixed | [limit-preview-passes-waiting-funds.md](bugs/limit-preview-passes-waiting-funds.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_preview_refuses_a_live_sale_whose_tokens_wait_for_a_block_as_its_order_does` |
| limit-receipt-says-order-again | fixed | [limit-receipt-says-order-again.md](bugs/limit-receipt-says-order-again.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_reply_never_says_to_order_again_what_the_order_makes_up_for` |
| link-reads-tokens-as-coin | fixed | [link-reads-tokens-as-coin.md](bugs/link-reads-tokens-as-coin.md) | `crates/wallet/src/intents/link.rs::a_pasted_link_reads_like_a_clean_one` |
| link-stands-beside-corrected-amount | fixed | [link-stands-beside-corrected-amount.md](bugs/link-stands-beside-corrected-amount.md) | `tests/page/second-looks.js`, "shows no link for an amount that was corrected while the node made it" |
| link-with-open-amount-is-refused | fixed | [link-with-open-amount-is-refused.md](bugs/link-with-open-amount-is-refused.md) | `crates/wallet/src/intents/link.rs::a_payment_keeps_to_the_amount_of_its_link` |
| list-drops-decimal-comma | fixed | [list-drops-decimal-comma.md](bugs/list-drops-decimal-comma.md) | `crates/wallet/tests/trading/batches.rs::a_decimal_comma_is_never_taken_for_a_separator` |
| list-hides-payees-labels | fixed | [list-hides-payees-labels.md](bugs/list-hides-payees-labels.md) | `crates/wallet/tests/trading/labels.rs::a_list_shows_its_payees_labels` |
| list-ignores-unit-in-heading | fixed | [list-ignores-unit-in-heading.md](bugs/list-ignores-unit-in-heading.md) | `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused` |
| list-leaves-ended-order-running | fixed | [list-leaves-ended-order-running.md](bugs/list-leaves-ended-order-running.md) | `crates/wallet/tests/trading/refused_swaps.rs::a_payment_or_a_list_ends_the_limit_order_that_its_preview_calls_ended` |
| list-past-largest-supply-panics | fixed | [list-past-largest-supply-panics.md](bugs/list-past-largest-supply-panics.md) | `crates/wallet/tests/trading/batches.rs::a_list_whose_sum_passes_the_largest_supply_is_refused` |
| listing-crosses-restaking-maker | fixed | [listing-crosses-restaking-maker.md](bugs/listing-crosses-restaking-maker.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_maker_whose_stake_the_last_block_has_spent_still_counts_against_a_new_bid` |
| live-rest-cannot-be-taken | fixed | [live-rest-cannot-be-taken.md](bugs/live-rest-cannot-be-taken.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_live_rest_is_listed_for_what_one_swap_can_bring_beside_the_coin_of_its_line` |
| loading-mempool-passes-for-whole | fixed | [loading-mempool-passes-for-whole.md](bugs/loading-mempool-passes-for-whole.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| lock-cuts-swap-short | fixed | [lock-cuts-swap-short.md](bugs/lock-cuts-swap-short.md) | `tests/market/trading.rs::a_wallet_that_is_locked_during_a_swap_first_completes_it` |
| locked-quote-cannot-be-repriced | fixed | [locked-quote-cannot-be-repriced.md](bugs/locked-quote-cannot-be-repriced.md) | `crates/market/tests/market/trading/restarts.rs::a_locked_wallet_takes_only_a_change_that_gives_takers_less` |
| locked-restore-sells-cancelled-offer | fixed | [locked-restore-sells-cancelled-offer.md](bugs/locked-restore-sells-cancelled-offer.md) | `tests/market/absence.rs::a_provider_sends_the_spare_of_a_cancellation_that_a_fork_has_undone` |
| locked-upgrade-exports-old-descriptors | fixed | [locked-upgrade-exports-old-descriptors.md](bugs/locked-upgrade-exports-old-descriptors.md) | `tests/market/seeds.rs::an_earlier_releases_wallet_is_unlocked_before_its_descriptors_are_printed` |
| locked-wallet-loses-cancellation | fixed | [locked-wallet-loses-cancellation.md](bugs/locked-wallet-loses-cancellation.md) | `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_cancellation_has_lost_a_race`, `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_replaced_opening_is_mined_after_its_cancelled_parent`, `crates/wallet/tests/trading/lost_cancellations.rs::a_locked_wallet_ends_an_offer_if_the_fee_is_lost_and_another_version_of_a_payment_wins`, `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_with_coin_that_was_waiting_when_it_was_cancelled`, `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_whose_second_cancellation_found_no_spendable_coin` |
| lone-babbler-holds-a-node | fixed | [lone-babbler-holds-a-node.md](bugs/lone-babbler-holds-a-node.md) | `crates/protocol/tests/rules/questions.rs::a_provider_that_takes_back_a_dissent_of_an_earlier_boot_is_sent_a_nonce_at_once` |
| lone-buyer-skips-cheapest-lots | fixed | [lone-buyer-skips-cheapest-lots.md](bugs/lone-buyer-skips-cheapest-lots.md) | `crates/market/tests/market/shortlists.rs::an_order_takes_every_one_of_the_cheapest_lots_whichever_it_draws` |
| long-absence-lets-liar-undo-shown-past | fixed | [long-absence-lets-liar-undo-shown-past.md](bugs/long-absence-lets-liar-undo-shown-past.md) | `crates/protocol/tests/rules/disputes.rs::one_liar_undoes_no_shown_block_after_an_absence_longer_than_the_headers_in_memory` |
| long-branch-stops-header-sync | fixed | [long-branch-stops-header-sync.md](bugs/long-branch-stops-header-sync.md) | `crates/protocol/tests/rules/deep_forks.rs::a_long_branch_whose_blocks_do_not_come_is_overtaken`, `crates/protocol/tests/rules/deep_forks.rs::a_long_branch_is_overtaken_although_its_provider_dissents_and_the_others_were_absent` |
| long-catch-up-slows-providers-headers | fixed | [long-catch-up-slows-providers-headers.md](bugs/long-catch-up-slows-providers-headers.md) | `crates/protocol/src/sync/presync.rs::only_a_rival_branch_lengthens_its_providers_pause` |
| long-head-passes | fixed | [long-head-passes.md](bugs/long-head-passes.md) | `tests/market/limits.rs::a_head_past_the_limit_and_a_path_that_is_no_text_are_refused_as_documented` |
| long-label-stops-import | fixed | [long-label-stops-import.md](bugs/long-label-stops-import.md) | `crates/wallet/tests/trading/labels.rs::an_import_shortens_a_long_label_and_joins_those_of_one_subject` |
| long-outage-restarts-a-round-too-soon | fixed | [long-outage-restarts-a-round-too-soon.md](bugs/long-outage-restarts-a-round-too-soon.md) | `crates/protocol/tests/rules/outages.rs::an_outage_in_which_nobody_is_heard_may_last_longer_than_a_firewall_is_believed` |
| long-round-trip-collapses-calls | fixed | [long-round-trip-collapses-calls.md](bugs/long-round-trip-collapses-calls.md) | `crates/protocol/tests/rules/long_answers.rs::a_fetch_speeds_up_on_a_quick_line_with_a_long_round_trip` |
| long-search-can-excuse-honest-provider | fixed | [long-search-can-excuse-honest-provider.md](bugs/long-search-can-excuse-honest-provider.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::coin_stays_unknown_while_the_honest_provider_fails_and_liars_give_no_block`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_answers_no_call_keeps_its_say`, `crates/wallet/tests/trading/figures/unhelpful.rs::monitors_that_can_reach_a_provider_leave_it_its_say_in_a_wallet_that_cannot`, `crates/wallet/tests/trading/figures/unhelpful.rs::an_overdue_provider_keeps_its_say_through_a_restart_that_costs_it_its_root`, `crates/wallet/tests/trading/figures/pruned.rs::coin_waits_for_a_slow_provider_whose_blocks_most_others_claim_to_have_pruned` |
| loser-buys-nothing | fixed | [loser-buys-nothing.md](bugs/loser-buys-nothing.md) | `crates/market/tests/market/trading/losers.rs::a_loser_buys_the_next_offer_or_quote_in_the_same_item_and_its_key_gives_that`, `crates/market/tests/market/trading/losers.rs::a_loser_keeps_to_its_limit_its_fees_and_its_preview_and_says_that_it_has_lost` |
| losing-batch-reads-unpaid | fixed | [losing-batch-reads-unpaid.md](bugs/losing-batch-reads-unpaid.md) | `crates/wallet/tests/trading/batches.rs::the_copy_whose_chain_lost_does_not_call_paid_payees_unpaid` |
| lost-backers-outvote-the-one-heard | fixed | [lost-backers-outvote-the-one-heard.md](bugs/lost-backers-outvote-the-one-heard.md) | `lab/model/tests/model.rs::backers_that_a_starting_node_has_lost_do_not_outvote_the_provider_that_it_hears` |
| lost-branch-wake-awaits-review | fixed | [lost-branch-wake-awaits-review.md](bugs/lost-branch-wake-awaits-review.md) | `crates/protocol/tests/rules/pauses.rs::a_node_that_wakes_on_a_branch_that_has_lost_is_synced_as_soon_as_it_has_replayed` |
| lost-cancellation-kills-later-payment | fixed | [lost-cancellation-kills-later-payment.md](bugs/lost-cancellation-kills-later-payment.md) | `crates/wallet/tests/trading/cancelling.rs::a_replacement_that_has_lost_does_not_evict_a_later_payment_after_a_fork` |
| lost-cancellation-waits-after-a-search | fixed | [lost-cancellation-waits-after-a-search.md](bugs/lost-cancellation-waits-after-a-search.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_lost_cancellation_is_made_again_as_soon_as_a_rescan_ends` |
| lost-goodbyes-shut-the-door | fixed | [lost-goodbyes-shut-the-door.md](bugs/lost-goodbyes-shut-the-door.md) | `crates/protocol/tests/rules/crowds.rs::visitors_that_came_for_a_nonce_keep_nobody_out_by_timing_out` |
| lost-probe-keeps-node-stale | fixed | [lost-probe-keeps-node-stale.md](bugs/lost-probe-keeps-node-stale.md) | `crates/protocol/tests/rules/questions.rs::a_lost_probe_of_a_busy_provider_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_lost_probe_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_cookie_for_a_probe_keeps_no_node_on_a_stale_block_for_20_s`, `crates/protocol/tests/rules/questions.rs::a_heartbeat_that_spares_a_dial_keeps_no_node_on_a_stale_block_for_20_s` |
| lots-wait-for-a-block | fixed | [lots-wait-for-a-block.md](bugs/lots-wait-for-a-block.md) | `crates/market/tests/market/trading/limit_orders.rs::a_sale_rests_as_lots_that_sell_apart_and_one_step_cancels_the_others` |
| low-fee-order-refused | fixed | [low-fee-order-refused.md](bugs/low-fee-order-refused.md) | `crates/market/tests/market/trading/faults/orders.rs::a_low_fee_rate_passes_over_only_the_makers_that_want_more` |
| lower-price-ends-remainder | fixed | [lower-price-ends-remainder.md](bugs/lower-price-ends-remainder.md) | `crates/wallet/tests/trading/changes.rs::a_price_at_which_the_rest_could_not_be_paid_for_is_refused` |
| lying-maker-blocks-every-order | fixed | [lying-maker-blocks-every-order.md](bugs/lying-maker-blocks-every-order.md) | `crates/market/tests/market/trading/faults/liars.rs::whatever_error_a_maker_causes_its_row_is_passed_over_and_hidden` |
| lying-monitors-lift-the-allowance | fixed | [lying-monitors-lift-the-allowance.md](bugs/lying-monitors-lift-the-allowance.md) | `crates/wallet/tests/trading/figures/oversized.rs::lying_monitors_get_a_padded_root_no_larger_share` |
| lying-pieces-test-fails-by-chance | fixed | [lying-pieces-test-fails-by-chance.md](bugs/lying-pieces-test-fails-by-chance.md) | `crates/provider/tests/together/release/fetching.rs::a_node_whose_only_provider_lies_about_pieces_gets_the_snapshot_from_a_relay` |
| macos-backup-to-share-fails | fixed | [macos-backup-to-share-fails.md](bugs/macos-backup-to-share-fails.md) | `crates/os/src/unix.rs::a_sync_that_is_not_supported_is_tried_plainly_and_one_that_failed_is_not` |
| macos-cannot-punch | fixed | [macos-cannot-punch.md](bugs/macos-cannot-punch.md) | `crates/node/src/net/udp.rs::a_punch_needs_only_one_of_the_hop_limits` |
| made-up-block-outruns-monitors-veto | fixed | [made-up-block-outruns-monitors-veto.md](bugs/made-up-block-outruns-monitors-veto.md) | `crates/protocol/tests/rules/monitors_roots.rs::two_monitors_cannot_outrun_the_thirds_veto_with_a_block_above_the_target` |
| made-up-coin-passes-unspent-check | fixed | [made-up-coin-passes-unspent-check.md](bugs/made-up-coin-passes-unspent-check.md) | `crates/market/tests/market/trading/faults/silence.rs::nobody_signs_for_coins_that_no_provider_vouches_for` |
| made-up-proofs-fill-memory | fixed | [made-up-proofs-fill-memory.md](bugs/made-up-proofs-fill-memory.md) | `crates/wallet/tests/trading/figures/costs.rs::proofs_under_made_up_headers_take_a_few_megabytes_in_a_catch_up_and_fewer_in_the_next` |
| made-up-tags-stop-merges | fixed | [made-up-tags-stop-merges.md](bugs/made-up-tags-stop-merges.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| maker-behind-calls-swap-unsound | fixed | [maker-behind-calls-swap-unsound.md](bugs/maker-behind-calls-swap-unsound.md) | `crates/wallet/tests/trading/claims.rs::a_maker_that_lacks_the_block_with_the_takers_tokens_waits_for_it` |
| maker-invents-coin | fixed | [maker-invents-coin.md](bugs/maker-invents-coin.md) | `crates/market/tests/market/trading/faults/silence.rs::nobody_signs_for_coins_that_no_provider_vouches_for` |
| makers-dropped-parent-moves-order | fixed | [makers-dropped-parent-moves-order.md](bugs/makers-dropped-parent-moves-order.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::an_order_takes_no_dearer_row_if_a_spike_has_dropped_its_makers_parent` |
| manual-lacks-stopping | fixed | [manual-lacks-stopping.md](bugs/manual-lacks-stopping.md) | the audit's rule `codes_are_those_of_the_manual` |
| many-unmined-keys-pay-twice | fixed | [many-unmined-keys-pay-twice.md](bugs/many-unmined-keys-pay-twice.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone` |
| many-versions-evict-other-copy | fixed | [many-versions-evict-other-copy.md](bugs/many-versions-evict-other-copy.md) | `crates/wallet/tests/trading/copies.rs::a_payment_with_any_number_of_versions_replaces_no_order_of_another_copy` |
| mapped-files-pile-up-on-fat | fixed | [mapped-files-pile-up-on-fat.md](bugs/mapped-files-pile-up-on-fat.md) | `crates/os/src/file.rs::a_file_in_use_loses_its_name_at_once_and_its_room_at_a_later_removal` |
| market-order-stops-short-of-book | fixed | [market-order-stops-short-of-book.md](bugs/market-order-stops-short-of-book.md) | `crates/market/tests/market/shortlists.rs::an_order_finds_the_only_lots_that_make_up_its_amount` and `crates/market/src/sizes.rs::an_order_is_finished_whenever_some_lots_make_up_its_amount` |
| max-peers-exceeded | fixed | [max-peers-exceeded.md](bugs/max-peers-exceeded.md) | `crates/protocol/src/net/admission.rs::a_relay_keeps_to_the_cap_that_its_operator_has_set` |
| migration-refuses-its-previews-key | fixed | [migration-refuses-its-previews-key.md](bugs/migration-refuses-its-previews-key.md) | `crates/wallet/tests/trading/reach.rs::a_migration_takes_its_previews_key_and_plain_coin_on_any_chain` |
| mined-deposit-is-final-but-not-worth-its-fee | fixed | [mined-deposit-is-final-but-not-worth-its-fee.md](bugs/mined-deposit-is-final-but-not-worth-its-fee.md) | `crates/wallet/tests/trading/feed.rs::a_mining_reward_is_final_once_a_sweep_can_move_it` |
| mined-deposit-reads-conflicted-with-no-fork | fixed | [mined-deposit-reads-conflicted-with-no-fork.md](bugs/mined-deposit-reads-conflicted-with-no-fork.md) | `crates/wallet/tests/trading/news.rs::a_step_back_fails_no_reward_and_makes_no_news_until_another_block_takes_its_place` |
| miner-frames-honest-objector | fixed | [miner-frames-honest-objector.md](bugs/miner-frames-honest-objector.md) | `crates/protocol/tests/rules/false_dissents.rs::totals_wait_for_a_provider_whose_two_true_rejections_a_miner_has_outweighed` |
| minority-withholds-monitors-veto | fixed | [minority-withholds-monitors-veto.md](bugs/minority-withholds-monitors-veto.md) | `crates/wallet/tests/trading/figures/monitored.rs::a_minority_that_withholds_the_third_monitors_root_hides_nothing` |
| mismatch-outlives-its-branch | fixed | [mismatch-outlives-its-branch.md](bugs/mismatch-outlives-its-branch.md) | `crates/protocol/tests/rules/recovery.rs::a_mismatch_ends_when_a_provider_agrees_on_a_shorter_branch` |
| missed-rival-leaves-deposit-open | fixed | [missed-rival-leaves-deposit-open.md](bugs/missed-rival-leaves-deposit-open.md) | `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_though_the_rival_of_its_deposits_parent_lies_far_below_the_deposit`, `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_once_a_second_fork_has_replaced_the_grandparent_of_its_deposit` |
| mistyped-earlier-pin-reads-revoked | fixed | [mistyped-earlier-pin-reads-revoked.md](bugs/mistyped-earlier-pin-reads-revoked.md) | `tests/snapshot.rs::revoke_takes_an_earlier_pin_only_as_it_was_pinned` |
| mistyped-revocation-succeeds | fixed | [mistyped-revocation-succeeds.md](bugs/mistyped-revocation-succeeds.md) | `tests/snapshot.rs::revoke_refuses_a_mistyped_pin_and_says_which_release_stays_pinned` |
| mistyped-roster-strands-nodes | fixed | [mistyped-roster-strands-nodes.md](bugs/mistyped-roster-strands-nodes.md) | `tests/operator/main.rs::a_provider_serves_a_trader_takes_a_new_roster_and_stops_cleanly` |
| mix-search-buys-dearer-lots | fixed | [mix-search-buys-dearer-lots.md](bugs/mix-search-buys-dearer-lots.md) | `crates/market/src/sizes.rs::a_cheap_lot_that_only_dear_ones_complete_is_passed_over_for_those_that_finish_by_themselves` |
| mixed-rosters-hide-maker | fixed | [mixed-rosters-hide-maker.md](bugs/mixed-rosters-hide-maker.md) | `crates/market/tests/market/trading/faults/hosts.rs::a_taker_with_another_roster_reaches_a_maker_through_its_provider` |
| modelled-line-queues-callers | fixed | [modelled-line-queues-callers.md](bugs/modelled-line-queues-callers.md) | `lab/model/src/line/overflow.rs::a_full_line_lets_no_more_callers_through_than_it_can_carry` |
| monitor-calls-heaviest-providers-behind | fixed | [monitor-calls-heaviest-providers-behind.md](bugs/monitor-calls-heaviest-providers-behind.md) | `crates/protocol/tests/rules/monitors.rs::a_provider_on_the_heaviest_chain_is_not_behind_those_that_only_lack_it` |
| monitor-passes-only-one-header | fixed | [monitor-passes-only-one-header.md](bugs/monitor-passes-only-one-header.md) | `crates/protocol/tests/rules/stale_minority.rs::a_frozen_provider_passes_on_the_headers_that_its_full_node_lacks`, `crates/protocol/tests/rules/stale_minority.rs::providers_that_all_admit_to_lacking_a_block_make_no_node_synced_before_it_has_the_headers` |
| monitors-miss-provider-three-blocks-behind | fixed | [monitors-miss-provider-three-blocks-behind.md](bugs/monitors-miss-provider-three-blocks-behind.md) | `crates/protocol/tests/rules/monitors.rs::a_frozen_provider_is_late_although_it_dissents` |
| most-providers-reported-stuck | fixed | [most-providers-reported-stuck.md](bugs/most-providers-reported-stuck.md) | `crates/protocol/tests/rules/monitors.rs::a_report_that_calls_half_of_the_roster_stuck_counts_for_nothing` |
| moved-endings-are-lost | fixed | [moved-endings-are-lost.md](bugs/moved-endings-are-lost.md) | `crates/provider/src/register.rs::files_that_are_copied_onto_another_folder_add_to_its_records` |
| moves-within-wallet-look-alike | fixed | [moves-within-wallet-look-alike.md](bugs/moves-within-wallet-look-alike.md) | `crates/wallet/tests/trading/telling.rs::splits_merges_and_children_say_what_they_are_for` |
| moving-price-refuses-default-order | fixed | [moving-price-refuses-default-order.md](bugs/moving-price-refuses-default-order.md) | `crates/market/tests/market/trading/tolerance.rs::a_default_order_goes_as_far_as_its_previews_bound_and_no_further` |
| network-tests-fail-by-chance | fixed | [network-tests-fail-by-chance.md](bugs/network-tests-fail-by-chance.md) | None, since the faults were in the tests. Repeat `cargo test --test routers` and the runner's `line` tests on a saturated machine |
| new-order-crosses-hidden-offer | fixed | [new-order-crosses-hidden-offer.md](bugs/new-order-crosses-hidden-offer.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_new_order_takes_the_offer_whose_accepted_purchase_was_cancelled` |
| new-program-asks-for-its-own-release | fixed | [new-program-asks-for-its-own-release.md](bugs/new-program-asks-for-its-own-release.md) | `tests/operator/releases.rs::a_release_whose_signatures_came_from_other_nodes_counts_as_installed` |
| new-provider-goes-unasked | fixed | [new-provider-goes-unasked.md](bugs/new-provider-goes-unasked.md) | `crates/provider/tests/together/release/signatures.rs::a_node_starts_from_a_signed_release_with_no_word_from_any_provider` |
| new-provider-is-never-searched | fixed | [new-provider-is-never-searched.md](bugs/new-provider-is-never-searched.md) | `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_joins_the_roster_is_searched_for_what_the_others_hid` |
| new-provider-spins-on-proven-run | fixed | [new-provider-spins-on-proven-run.md](bugs/new-provider-spins-on-proven-run.md) | `crates/provider/tests/together/runs.rs::a_provider_that_is_not_in_the_roster_catches_up_past_a_proven_run` |
| new-pruned-providers-open-false-gap | fixed | [new-pruned-providers-open-false-gap.md](bugs/new-pruned-providers-open-false-gap.md) | `crates/wallet/tests/trading/figures/pruned.rs::new_providers_that_are_pruned_leave_no_gap_in_blocks_that_were_whole` |
| new-root-key-strands-nodes | fixed | [new-root-key-strands-nodes.md](bugs/new-root-key-strands-nodes.md) | `tests/operator/keys.rs::a_change_of_root_keys_leaves_the_next_roster_to_nodes_with_either_file`, `crates/node/src/services/roster/book.rs::a_host_with_new_roots_keeps_the_old_roots_approval_of_its_files_delegation` |
| new-wallet-misses-blocks | fixed | [new-wallet-misses-blocks.md](bugs/new-wallet-misses-blocks.md) | `crates/provider/tests/together/wallet.rs::a_wallet_that_is_made_while_blocks_arrive_waits_for_no_search` |
| new-wallet-skips-blocks-of-catch-up | fixed | [new-wallet-skips-blocks-of-catch-up.md](bugs/new-wallet-skips-blocks-of-catch-up.md) | `crates/wallet/tests/trading/figures/totals.rs::a_wallet_that_is_made_before_its_first_sync_finds_what_its_words_were_paid_meanwhile`, `crates/wallet/tests/trading/figures/totals.rs::a_wallet_whose_first_blocks_the_last_release_skipped_mends_itself_once` |
| newcomer-has-the-chain-read-whole | fixed | [newcomer-has-the-chain-read-whole.md](bugs/newcomer-has-the-chain-read-whole.md) | `crates/wallet/tests/trading/figures/long_gaps.rs::a_provider_that_joins_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/unhelpful.rs::a_provider_that_joins_or_returns_has_no_long_past_read_whole`, `crates/wallet/tests/trading/figures/liars.rs::no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search` |
| newcomer-leaves-liars-total-sure | fixed | [newcomer-leaves-liars-total-sure.md](bugs/newcomer-leaves-liars-total-sure.md) | `crates/wallet/tests/trading/figures/newcomers.rs::what_liars_vouched_for_is_not_sure_beside_a_newcomer_that_is_down_or_pruned` |
| newcomer-skips-gap-that-liar-closes | fixed | [newcomer-skips-gap-that-liar-closes.md](bugs/newcomer-skips-gap-that-liar-closes.md) | `crates/wallet/tests/trading/figures/lost_blocks.rs::a_provider_that_joins_during_a_gap_is_searched_in_it_though_a_liar_has_closed_it`, `a_provider_is_asked_again_about_a_gap_once_older_coin_has_turned_up` and `and_once_deposit_addresses_have_been_opened` |
| news-announces-reorged-deposit | fixed | [news-announces-reorged-deposit.md](bugs/news-announces-reorged-deposit.md) | `crates/wallet/tests/trading/news.rs::a_deposit_that_nobody_has_heard_of_is_not_told_while_the_node_has_stepped_back_from_its_block` |
| news-hides-undone-sale | fixed | [news-hides-undone-sale.md](bugs/news-hides-undone-sale.md) | `crates/wallet/tests/trading/news.rs::a_sale_that_a_fork_undoes_is_told_whoever_has_cancelled` |
| news-never-names-deposit | fixed | [news-never-names-deposit.md](bugs/news-never-names-deposit.md) | `crates/wallet/tests/trading/news.rs::a_deposit_is_named_once_though_a_fork_has_it_searched_again` |
| next-release-damages-running-node | fixed | [next-release-damages-running-node.md](bugs/next-release-damages-running-node.md) | `crates/store/tests/store/release.rs::writing_over_the_shipped_file_leaves_the_installed_release_alone` |
| ninth-quote-reads-open-unlisted | fixed | [ninth-quote-reads-open-unlisted.md](bugs/ninth-quote-reads-open-unlisted.md) | `crates/wallet/tests/trading/changes.rs::one_quote_too_many_reads_paused` |
| ninth-row-strands-limit-order | fixed | [ninth-row-strands-limit-order.md](bugs/ninth-row-strands-limit-order.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::an_order_with_more_than_eight_rows_does_what_its_preview_shows` |
| no-backup-from-a-failing-disk | fixed | [no-backup-from-a-failing-disk.md](bugs/no-backup-from-a-failing-disk.md) | `crates/provider/tests/together/keys.rs::a_full_disk_still_gives_the_words_a_backup_and_the_history` |
| no-fallback-on-unexpected-change | fixed | [no-fallback-on-unexpected-change.md](bugs/no-fallback-on-unexpected-change.md) | `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_with_the_change_of_a_refused_transaction_that_it_has_bumped` |
| no-prover-off-linux | fixed | [no-prover-off-linux.md](bugs/no-prover-off-linux.md) | `crates/os/tests/process.rs::a_process_can_go_to_the_background_within_the_machines_memory` |
| node-deletes-users-release-files | fixed | [node-deletes-users-release-files.md](bugs/node-deletes-users-release-files.md) | `crates/store/tests/store/false_release.rs::a_start_removes_no_file_that_the_node_did_not_name` |
| note-kst-is-paid-as-coin | fixed | [note-kst-is-paid-as-coin.md](bugs/note-kst-is-paid-as-coin.md) | `crates/wallet/tests/trading/batches.rs::a_unit_beside_the_amounts_is_never_passed_over` |
| note-with-line-break-becomes-payee | fixed | [note-with-line-break-becomes-payee.md](bugs/note-with-line-break-becomes-payee.md) | `crates/wallet/tests/trading/batches.rs::the_second_line_of_a_note_is_never_a_payee` |
| notepad-settings-are-ignored | fixed | [notepad-settings-are-ignored.md](bugs/notepad-settings-are-ignored.md) | `tests/operator/installed.rs::settings_are_read_as_notepad_saves_them_or_refused_with_the_cause` |
| numbered-key-reads-as-cut | fixed | [numbered-key-reads-as-cut.md](bugs/numbered-key-reads-as-cut.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| odd-digest-stops-new-node | fixed | [odd-digest-stops-new-node.md](bugs/odd-digest-stops-new-node.md) | `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history` |
| offer-is-not-listed-if-seller-leaves | fixed | [offer-is-not-listed-if-seller-leaves.md](bugs/offer-is-not-listed-if-seller-leaves.md) | `crates/market/tests/market/trading/faults/listings.rs::providers_list_an_offer_whose_seller_has_left_unless_it_was_cancelled` |
| offer-sells-after-its-end | fixed | [offer-sells-after-its-end.md](bugs/offer-sells-after-its-end.md) | `crates/market/tests/market/trading/expiry.rs::a_locked_seller_ends_its_offer_on_time` and `tests/market/absence.rs::a_running_seller_ends_its_offer_before_any_provider_can` |
| old-deposit-gets-next-payers-label | fixed | [old-deposit-gets-next-payers-label.md](bugs/old-deposit-gets-next-payers-label.md) | `crates/wallet/tests/trading/addresses.rs::a_wallet_that_went_round_its_ring_keeps_each_payers_deposits_and_gives_no_address_again` |
| old-false-ledger-survives-upgrade | fixed | [old-false-ledger-survives-upgrade.md](bugs/old-false-ledger-survives-upgrade.md) | `tests/snapshot.rs::build_refuses_a_ledger_that_names_no_origin_unless_there_has_been_no_release` |
| old-filled-quote-refuses-withdrawal | fixed | [old-filled-quote-refuses-withdrawal.md](bugs/old-filled-quote-refuses-withdrawal.md) | `crates/wallet/tests/trading/upgrading.rs::withdrawing_an_old_quote_that_was_filled_leaves_its_swap_alone` |
| old-folder-counts-past-a-withdrawal | fixed | [old-folder-counts-past-a-withdrawal.md](bugs/old-folder-counts-past-a-withdrawal.md) | `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote` |
| old-opening-outlives-cancellation | fixed | [old-opening-outlives-cancellation.md](bugs/old-opening-outlives-cancellation.md) | `crates/wallet/tests/trading/cancelling.rs::an_offer_that_was_bumped_and_cancelled_ends_whichever_opening_is_mined` |
| old-passphrase-still-opens-data-folder | fixed | [old-passphrase-still-opens-data-folder.md](bugs/old-passphrase-still-opens-data-folder.md) | `tests/market/seeds.rs::a_restore_that_found_nothing_can_be_tried_again_and_its_keys_are_kept`, `crates/wallet/tests/trading/passphrases.rs::a_change_leaves_no_file_aside_with_the_old_passphrase_and_removes_no_other_seed` |
| old-quote-refuses-a-second-withdrawal | fixed | [old-quote-refuses-a-second-withdrawal.md](bugs/old-quote-refuses-a-second-withdrawal.md) | `crates/wallet/tests/trading/upgrading.rs::an_old_quote_can_be_withdrawn_whether_or_not_it_had_ended` |
| old-refusal-hides-pending-payment | fixed | [old-refusal-hides-pending-payment.md](bugs/old-refusal-hides-pending-payment.md) | `crates/wallet/tests/trading/random_payments.rs::a_payment_that_the_mempool_holds_is_pending_though_its_parent_was_once_refused` |
| old-refusal-returns-with-fork | fixed | [old-refusal-returns-with-fork.md](bugs/old-refusal-returns-with-fork.md) | `crates/wallet/tests/trading/quotes.rs::a_fork_brings_back_no_refusal_of_a_fill_that_was_mined_since` |
| old-revocation-ends-limit-orders | fixed | [old-revocation-ends-limit-orders.md](bugs/old-revocation-ends-limit-orders.md) | `crates/wallet/tests/trading/revoked.rs::a_limit_order_keeps_its_rest_and_its_bound_when_its_amounts_go` |
| old-roster-believes-dropped-provider | fixed | [old-roster-believes-dropped-provider.md](bugs/old-roster-believes-dropped-provider.md) | `crates/protocol/tests/rules/stale_minority.rs::a_dropped_provider_is_not_believed_beside_those_that_answer_under_a_newer_roster` |
| old-split-spends-noes | fixed | [old-split-spends-noes.md](bugs/old-split-spends-noes.md) | `crates/protocol/tests/rules/rivals.rs::a_chain_stays_alive_when_its_fork_has_left_memory` |
| old-stamps-end-restored-quotes | fixed | [old-stamps-end-restored-quotes.md](bugs/old-stamps-end-restored-quotes.md) | `crates/market/tests/market/trading/restarts.rs::a_restart_pauses_a_quote_until_its_owner_resumes_or_changes_it` |
| old-statement-takes-back-no | fixed | [old-statement-takes-back-no.md](bugs/old-statement-takes-back-no.md) | `crates/protocol/tests/rules/rivals.rs::only_a_statement_that_is_known_to_be_later_takes_back_a_no_of_another_boot` |
| old-tips-vouch-after-a-wake | fixed | [old-tips-vouch-after-a-wake.md](bugs/old-tips-vouch-after-a-wake.md) | `crates/protocol/tests/rules/stale_minority.rs::providers_that_owe_their_headers_make_no_majority_with_a_stale_minority`, `crates/protocol/tests/rules/stale_minority.rs::a_late_provider_that_owes_its_header_does_not_vouch_for_its_tip_from_before_the_sleep` |
| old-verdict-blocks-upgraded-node | fixed | [old-verdict-blocks-upgraded-node.md](bugs/old-verdict-blocks-upgraded-node.md) | `crates/provider/tests/together/release/audits.rs::the_verdict_of_a_release_that_knew_no_undo_steps_stops_no_node` |
| old-verdict-returns-with-late-signatures | fixed | [old-verdict-returns-with-late-signatures.md](bugs/old-verdict-returns-with-late-signatures.md) | `crates/provider/tests/together/release/audits.rs::nor_does_it_once_that_release_has_waited_for_its_signatures` |
| old-warning-is-cleared-unread | fixed | [old-warning-is-cleared-unread.md](bugs/old-warning-is-cleared-unread.md) | `crates/wallet/tests/trading/news.rs::newer_deposits_crowd_no_warning_out_of_the_news` |
| older-folder-erases-a-withdrawal | fixed | [older-folder-erases-a-withdrawal.md](bugs/older-folder-erases-a-withdrawal.md) | `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote` |
| older-payment-credited-to-new-payer | fixed | [older-payment-credited-to-new-payer.md](bugs/older-payment-credited-to-new-payer.md) | `crates/wallet/tests/trading/figures/older.rs::an_older_deposit_is_not_credited_to_whoever_has_got_its_address_since` |
| older-payment-frees-unpaid-invoice | fixed | [older-payment-frees-unpaid-invoice.md](bugs/older-payment-frees-unpaid-invoice.md) | `crates/wallet/tests/trading/figures/older.rs::an_older_deposit_frees_no_address_that_awaits_its_payer` |
| older-transfers-read-as-kst | fixed | [older-transfers-read-as-kst.md](bugs/older-transfers-read-as-kst.md) | `crates/wallet/tests/trading/figures/older.rs::an_earlier_tokens_transfers_move_no_tokens_and_open_no_offer` |
| on-event-names-no-program | fixed | [on-event-names-no-program.md](bugs/on-event-names-no-program.md) | `crates/os/src/file.rs::a_program_is_found_by_its_name_or_path_and_nothing_else_is`, `tests/operator/main.rs::a_flag_beats_the_environment_which_beats_the_file` |
| on-event-repeats-deposits-of-a-busy-desk | fixed | [on-event-repeats-deposits-of-a-busy-desk.md](bugs/on-event-repeats-deposits-of-a-busy-desk.md) | `crates/wallet/tests/trading/news.rs::a_deposit_is_not_told_again_when_its_first_event_is_no_longer_kept` |
| on-event-replays-whole-past-after-restore | fixed | [on-event-replays-whole-past-after-restore.md](bugs/on-event-replays-whole-past-after-restore.md) | `crates/wallet/tests/trading/news.rs::a_restore_tells_of_its_last_week_and_of_all_that_comes_later` |
| once-late-provider-holds-no-block | fixed | [once-late-provider-holds-no-block.md](bugs/once-late-provider-holds-no-block.md) | `crates/protocol/tests/rules/rivals.rs::a_provider_that_was_overruled_still_holds_a_minoritys_block` |
| one-block-frees-lists-payees | fixed | [one-block-frees-lists-payees.md](bugs/one-block-frees-lists-payees.md) | `crates/wallet/tests/trading/batches.rs::a_copy_does_not_call_a_batch_cancelled_while_its_first_payees_may_be_paid` |
| one-dissent-stops-bare-keys | fixed | [one-dissent-stops-bare-keys.md](bugs/one-dissent-stops-bare-keys.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| one-dissenter-stops-all-signing | fixed | [one-dissenter-stops-all-signing.md](bugs/one-dissenter-stops-all-signing.md) | `crates/wallet/tests/trading/figures/totals.rs::a_wallet_signs_at_the_block_below_one_that_a_dissent_has_taken_back` |
| one-failed-call-stalls-catch-up | fixed | [one-failed-call-stalls-catch-up.md](bugs/one-failed-call-stalls-catch-up.md) | `crates/provider/tests/together/following.rs::a_block_that_the_only_provider_refused_once_is_asked_for_again` |
| one-failed-open-deletes-newer-snapshots | fixed | [one-failed-open-deletes-newer-snapshots.md](bugs/one-failed-open-deletes-newer-snapshots.md) | `crates/store/tests/store/damage.rs::a_disk_error_at_one_start_costs_no_snapshot` |
| one-liar-hides-best-bid | fixed | [one-liar-hides-best-bid.md](bugs/one-liar-hides-best-bid.md) | `crates/market/tests/market/spreading.rs::peers_that_announce_a_listing_again_and_never_send_it_hide_it_for_one_turn_each` |
| one-liar-sends-node-to-genesis | fixed | [one-liar-sends-node-to-genesis.md](bugs/one-liar-sends-node-to-genesis.md) | `crates/store/tests/store/trail.rs::a_long_catch_up_by_proofs_keeps_the_snapshot_before_it_until_they_are_confirmed`, `crates/store/tests/store/trail.rs::a_snapshot_in_the_midst_of_confirmed_proofs_is_verified_after_a_restart` |
| one-liar-sets-quiet-fee-rate | fixed | [one-liar-sets-quiet-fee-rate.md](bugs/one-liar-sets-quiet-fee-rate.md) | `crates/wallet/tests/trading/figures/totals.rs::one_liar_does_not_set_the_fee_rate_where_the_others_have_no_estimate`, and `providers_that_have_said_nothing_yet_do_not_lower_the_fee_rate` |
| one-odd-digest-holds-node | fixed | [one-odd-digest-holds-node.md](bugs/one-odd-digest-holds-node.md) | `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history` |
| one-provider-keeps-ended-offer-on-sale | fixed | [one-provider-keeps-ended-offer-on-sale.md](bugs/one-provider-keeps-ended-offer-on-sale.md) | `tests/market/absence.rs::a_provider_that_was_away_at_the_listing_ends_the_offer_too` |
| one-read-error-empties-a-segment | fixed | [one-read-error-empties-a-segment.md](bugs/one-read-error-empties-a-segment.md) | `crates/store/tests/store/bundle_log.rs::one_failed_read_loses_no_bundle` |
| open-calls-unsearched-deposits-listed | fixed | [open-calls-unsearched-deposits-listed.md](bugs/open-calls-unsearched-deposits-listed.md) | `crates/wallet/tests/trading/desk.rs::no_block_is_called_complete_before_it_is_searched_for_newly_opened_addresses` |
| open-fails-on-a-failing-disk | fixed | [open-fails-on-a-failing-disk.md](bugs/open-fails-on-a-failing-disk.md) | `tests/operator/installed.rs::the_page_opens_although_the_folder_takes_no_lock_log_or_link` |
| open-order-reads-refused-cancellation | fixed | [open-order-reads-refused-cancellation.md](bugs/open-order-reads-refused-cancellation.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::a_working_order_does_not_take_over_the_refusal_of_a_cancellation_that_its_node_has_made` |
| open-takes-no-proxy | fixed | [open-takes-no-proxy.md](bugs/open-takes-no-proxy.md) | `tests/operator/installed.rs::a_proxy_that_is_named_at_the_first_start_holds_for_every_later_one` |
| opened-standby-proves-swept-deposit-empty | fixed | [opened-standby-proves-swept-deposit-empty.md](bugs/opened-standby-proves-swept-deposit-empty.md) | `crates/wallet/tests/trading/feed.rs::a_copy_that_replayed_a_sweep_before_it_had_the_addresses_proves_the_deposit`, `crates/wallet/tests/trading/feed.rs::a_reader_ends_with_the_chains_deposits_after_restores_failovers_forks_and_lies` |
| opening-decodes-into-300-mb | fixed | [opening-decodes-into-300-mb.md](bugs/opening-decodes-into-300-mb.md) | that decoder went with the old index. The fuzz target `index_lookup` covers the one that replaced it |
| operator-tests-fail-by-chance | fixed | [operator-tests-fail-by-chance.md](bugs/operator-tests-fail-by-chance.md) | None, since the faults were in the tests. Run `cargo test --test operator` eight times at once, each in a network namespace of its own |
| order-cancel-overpays-its-preview | fixed | [order-cancel-overpays-its-preview.md](bugs/order-cancel-overpays-its-preview.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellation_pays_what_its_preview_said_and_not_for_a_cheap_payment_that_waits` |
| order-cancel-refuses-after-paying | fixed | [order-cancel-refuses-after-paying.md](bugs/order-cancel-refuses-after-paying.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::in_a_fee_spike_each_lot_that_no_coin_can_pay_for_is_cancelled_with_its_whole_reserve` |
| order-hides-refused-cancellation | fixed | [order-hides-refused-cancellation.md](bugs/order-hides-refused-cancellation.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::an_order_says_that_providers_refuse_its_cancellation_for_as_long_as_they_do` |
| order-in-doubt-leaves-no-trace | fixed | [order-in-doubt-leaves-no-trace.md](bugs/order-in-doubt-leaves-no-trace.md) | `tests/page/consent.js` |
| order-is-half-cancelled | fixed | [order-is-half-cancelled.md](bugs/order-is-half-cancelled.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_whose_lots_rest_on_a_replaced_swap_is_cancelled_whole` |
| order-lists-ordered-terms | fixed | [order-lists-ordered-terms.md](bugs/order-lists-ordered-terms.md) | `tests/launch/limit_orders.rs::lots_sell_and_end_while_their_seller_is_away` |
| order-lists-rest-twice | fixed | [order-lists-rest-twice.md](bugs/order-lists-rest-twice.md) | `crates/market/tests/market/trading/limit_orders.rs::an_order_that_has_made_up_for_a_swap_lists_only_its_rest_if_that_is_mined_after_all` |
| order-on-called-off-swap-is-never-sent | fixed | [order-on-called-off-swap-is-never-sent.md](bugs/order-on-called-off-swap-is-never-sent.md) | `crates/wallet/tests/trading/lost_cancellations.rs::nothing_is_built_on_a_swap_whose_cancellation_is_lost` |
| order-waits-for-ever | fixed | [order-waits-for-ever.md](bugs/order-waits-for-ever.md) | `lab/fuzz/src/api.rs::the_seeds_get_past_the_guards_and_the_parsers` |
| ordinary-payee-lists-are-refused | fixed | [ordinary-payee-lists-are-refused.md](bugs/ordinary-payee-lists-are-refused.md) | `crates/wallet/tests/trading/batches.rs::a_list_may_have_notes_and_small_amounts_with_exponents` |
| orphan-defeats-the-bar | fixed | [orphan-defeats-the-bar.md](bugs/orphan-defeats-the-bar.md) | `crates/protocol/tests/rules/dissent.rs::an_orphan_above_the_disputed_block_does_not_keep_frozen_providers_current` |
| orphaned-reward-stays-open | fixed | [orphaned-reward-stays-open.md](bugs/orphaned-reward-stays-open.md) | `crates/wallet/tests/trading/ancestors.rs::a_mining_reward_ends_with_its_block` |
| outage-dials-keep-provider-overloaded | fixed | [outage-dials-keep-provider-overloaded.md](bugs/outage-dials-keep-provider-overloaded.md) | `lab/model/tests/model.rs::nodes_that_an_overloaded_provider_refuses_do_not_keep_it_overloaded` |
| outbid-purchase-reads-pending | fixed | [outbid-purchase-reads-pending.md](bugs/outbid-purchase-reads-pending.md) | `crates/market/tests/market/trading/losers.rs::a_purchase_that_is_outbid_between_blocks_reads_as_refused_within_a_minute` |
| outputs-name-an-unsearched-block | fixed | [outputs-name-an-unsearched-block.md](bugs/outputs-name-an-unsearched-block.md) | `crates/wallet/tests/trading/figures/totals.rs::the_list_of_outputs_names_no_block_that_the_search_has_yet_to_make_whole` |
| outrun-cancellation-leaves-no-fallback | fixed | [outrun-cancellation-leaves-no-fallback.md](bugs/outrun-cancellation-leaves-no-fallback.md) | `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_an_offer_with_the_coin_of_a_cancellation_that_lost_to_its_opening` |
| outvoted-provider-misses-false-release | fixed | [outvoted-provider-misses-false-release.md](bugs/outvoted-provider-misses-false-release.md) | `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed`, `tests/snapshot.rs::no_provider_signs_a_false_release_even_if_it_started_from_that` |
| overruled-majority | fixed | [overruled-majority.md](bugs/overruled-majority.md) | `crates/protocol/tests/rules/dissent.rs::providers_that_were_overruled_one_by_one_still_make_a_majority` |
| overtaken-branch-loses-its-noes | fixed | [overtaken-branch-loses-its-noes.md](bugs/overtaken-branch-loses-its-noes.md) | `crates/protocol/tests/rules/noes.rs::a_no_outlasts_the_time_in_which_its_branch_is_overtaken`, `crates/protocol/tests/rules/changing_splits.rs::no_splits_sleeps_or_restarts_carry_a_branch` |
| own-ask-refuses-filled-limit-order | fixed | [own-ask-refuses-filled-limit-order.md](bugs/own-ask-refuses-filled-limit-order.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::the_wallets_own_ask_holds_back_only_a_rest` |
| own-cancellation-freezes-refused-swap | fixed | [own-cancellation-freezes-refused-swap.md](bugs/own-cancellation-freezes-refused-swap.md) | `crates/wallet/tests/trading/refused_swaps.rs::a_refused_swap_holds_nothing_back_though_its_cancellation_is_refused_too` |
| own-failures-count-as-obstruction | fixed | [own-failures-count-as-obstruction.md](bugs/own-failures-count-as-obstruction.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::a_minute_in_which_every_call_fails_costs_no_provider_its_say_on_coin`, `crates/wallet/tests/trading/figures/unhelpful.rs::calls_that_failed_before_a_sleep_cost_no_provider_its_say_on_tokens` |
| own-fee-error-hides-book | fixed | [own-fee-error-hides-book.md](bugs/own-fee-error-hides-book.md) | `crates/market/tests/market/trading/faults/orders.rs::a_fee_that_full_nodes_would_refuse_is_refused_by_the_preview_and_hides_no_seller` |
| own-mirror-revives-replaced-wallet | fixed | [own-mirror-revives-replaced-wallet.md](bugs/own-mirror-revives-replaced-wallet.md) | `crates/store/tests/journal_put_back.rs::a_folders_own_mirror_does_not_bring_back_the_journal_that_was_replaced` |
| own-outage-reads-as-refusal | fixed | [own-outage-reads-as-refusal.md](bugs/own-outage-reads-as-refusal.md) | `crates/protocol/tests/rules/outages.rs::an_outage_is_not_taken_for_the_refusal_of_absent_providers_that_have_returned`, `crates/protocol/tests/rules/outages.rs::a_start_before_the_network_is_up_does_not_let_a_stale_majority_end_the_round`, `lab/model/tests/model.rs::a_node_whose_own_line_drops_its_calls_still_waits_for_providers_that_were_absent` |
| own-sold-lot-blocks-bids | fixed | [own-sold-lot-blocks-bids.md](bugs/own-sold-lot-blocks-bids.md) | `tests/market/crossing.rs::a_makers_own_offer_that_is_taken_does_not_block_its_bid` |
| own-spare-reads-as-refusal | fixed | [own-spare-reads-as-refusal.md](bugs/own-spare-reads-as-refusal.md) | `crates/market/tests/market/trading/handover.rs::a_cancellation_does_not_read_as_refused_while_its_spare_is_in_the_mempool` |
| padded-filters-flood-every-wallet | fixed | [padded-filters-flood-every-wallet.md](bugs/padded-filters-flood-every-wallet.md) | `crates/wallet/tests/trading/figures/oversized.rs::a_provider_that_pads_its_tables_takes_a_bounded_share_of_the_line` |
| page-cannot-cancel-locked-order | fixed | [page-cannot-cancel-locked-order.md](bugs/page-cannot-cancel-locked-order.md) | `tests/page/limit-orders.js`, "asks for the passphrase if a free cancellation needs it, and unlocks for that alone" |
| page-cannot-order-in-an-unchecked-copy | fixed | [page-cannot-order-in-an-unchecked-copy.md](bugs/page-cannot-order-in-an-unchecked-copy.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| page-demo-link-is-dead | fixed | [page-demo-link-is-dead.md](bugs/page-demo-link-is-dead.md) | `tests/page/second-looks.js`, "gets a link to Alice's page from the demo that works after the tour" |
| page-dismisses-unread-news | fixed | [page-dismisses-unread-news.md](bugs/page-dismisses-unread-news.md) | `tests/page/second-looks.js`, "puts warnings first in the news, and dismisses none that it has not shown" |
| page-drops-typed-text | fixed | [page-drops-typed-text.md](bugs/page-drops-typed-text.md) | `tests/page/odd-replies.js`, "keeps what is typed in the Wallet view while the node is unsynced or silent" |
| page-gives-no-reason-for-short-order | fixed | [page-gives-no-reason-for-short-order.md](bugs/page-gives-no-reason-for-short-order.md) | `tests/page/second-looks.js`, "says in a whole sentence why a purchase fell short" |
| page-hides-what-an-order-will-meet | fixed | [page-hides-what-an-order-will-meet.md](bugs/page-hides-what-an-order-will-meet.md) | `tests/page/watching.js`, and `tests/page/phone.js`, "pairs a phone, which is offered only what its token can do" |
| page-link-outlives-restart | fixed | [page-link-outlives-restart.md](bugs/page-link-outlives-restart.md) | `crates/node/src/api/tokens.rs::a_code_works_once_and_only_for_its_own_run_and_token`, `tests/operator/installed.rs::two_clicks_start_one_node_and_open_its_page_through_a_private_file` |
| page-misexplains-input | fixed | [page-misexplains-input.md](bugs/page-misexplains-input.md) | `crates/wallet/tests/trading/batches.rs::a_unit_or_a_colon_in_a_list_is_named_as_what_is_wrong`, and `tests/page/second-looks.js`, "refuses a ladder whose quotes have no step between them" |
| page-misstates-open-orders | fixed | [page-misstates-open-orders.md](bugs/page-misstates-open-orders.md) | `tests/page/second-looks.js`, "lists what is left of a limit order, and names the order beside its quote" and "does not give a listing's time for that of its offer's end" |
| page-payment-replaces-lost-order | fixed | [page-payment-replaces-lost-order.md](bugs/page-payment-replaces-lost-order.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| page-payment-revives-paused-quote | fixed | [page-payment-revives-paused-quote.md](bugs/page-payment-revives-paused-quote.md) | `tests/page/slips.js`, "leaves a paused quote paused after a payment, and warns if a new quote resumes it" |
| page-pays-link-twice | fixed | [page-pays-link-twice.md](bugs/page-pays-link-twice.md) | `tests/market/shops.rs::a_preview_says_what_has_paid_a_link_or_a_lists_payees_before`, and `tests/page/watching.js` |
| page-preview-opens-scrolled | fixed | [page-preview-opens-scrolled.md](bugs/page-preview-opens-scrolled.md) | `tests/page/second-looks.js`, "opens a preview at its amounts, in a window that is too low for all of it" |
| page-reopens-old-history | fixed | [page-reopens-old-history.md](bugs/page-reopens-old-history.md) | `tests/page/second-looks.js`, "opens the history on its newest page, with all items" |
| page-says-paid-order-is-not-placed | fixed | [page-says-paid-order-is-not-placed.md](bugs/page-says-paid-order-is-not-placed.md) | `tests/page/placed-elsewhere.js`, and `tests/page/shops.js` for the look-up |
| page-suggests-open-invoices-index | fixed | [page-suggests-open-invoices-index.md](bugs/page-suggests-open-invoices-index.md) | `tests/page/second-looks.js`, "suggests no index to a restored wallet, since an open invoice may have it" and "shows each payer's index, and a link only beside what it was made from" |
| page-tests-fail-when-unsynced | fixed | [page-tests-fail-when-unsynced.md](bugs/page-tests-fail-when-unsynced.md) | `tests/page/slips.js`, "holds an order to the fee of its preview" |
| page-tests-race | fixed | [page-tests-race.md](bugs/page-tests-race.md) | `tests/page/page.test.js` |
| page-trade-replaces-lost-payment | fixed | [page-trade-replaces-lost-payment.md](bugs/page-trade-replaces-lost-payment.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| paid-but-exit-1 | fixed | [paid-but-exit-1.md](bugs/paid-but-exit-1.md) | `tests/market/seeds.rs::output_that_cannot_be_written_leaves_a_new_wallet_locked_and_fails_no_order` |
| parents-block-makes-bump-stale | fixed | [parents-block-makes-bump-stale.md](bugs/parents-block-makes-bump-stale.md) | `crates/wallet/tests/trading/watching.rs::a_block_with_only_its_parent_leaves_a_signed_bump_or_cancellation_valid` |
| paused-guest-confirms-old-block | fixed | [paused-guest-confirms-old-block.md](bugs/paused-guest-confirms-old-block.md) | `crates/provider/tests/together/following.rs::a_paused_virtual_machine_has_slept_though_only_its_wall_clock_shows_it` |
| paused-guest-ignores-providers-clocks | fixed | [paused-guest-ignores-providers-clocks.md](bugs/paused-guest-ignores-providers-clocks.md) | `crates/protocol/tests/rules/pauses.rs::a_paused_guest_judges_its_block_by_the_providers_clocks`, `crates/protocol/tests/rules/pauses.rs::a_paused_guest_asks_afresh_once_every_heartbeat_runs_ahead`, `crates/protocol/tests/rules/pauses.rs::a_frozen_provider_does_not_spare_a_paused_guest_the_wait_for_a_slow_one`, `crates/protocol/tests/rules/pauses.rs::clocks_that_keep_leaping_stop_no_node_beside_one_steady_provider` |
| paused-guest-keeps-old-block-recent | fixed | [paused-guest-keeps-old-block-recent.md](bugs/paused-guest-keeps-old-block-recent.md) | `crates/protocol/tests/rules/age.rs::a_pause_that_only_the_wall_clock_shows_does_not_keep_a_block_recent` |
| paused-limit-order-has-no-banner | fixed | [paused-limit-order-has-no-banner.md](bugs/paused-limit-order-has-no-banner.md) | `tests/page/limit-orders.js`, and `crates/market/tests/market/trading/limit_orders.rs::a_rest_that_would_cross_a_row_waits_and_says_why` |
| paused-terminal-freezes-node | fixed | [paused-terminal-freezes-node.md](bugs/paused-terminal-freezes-node.md) | `tests/operator/terminal.rs::a_node_whose_log_nobody_takes_follows_the_chain_and_stops_when_told` |
| payees-address-cuts-psbt | fixed | [payees-address-cuts-psbt.md](bugs/payees-address-cuts-psbt.md) | `crates/wallet/src/keys/psbts.rs::a_payees_script_may_hold_the_bytes_that_a_psbt_starts_with` |
| payees-deposit-replaces-lists-part | fixed | [payees-deposit-replaces-lists-part.md](bugs/payees-deposit-replaces-lists-part.md) | `crates/wallet/tests/trading/batches.rs::a_payees_deposit_is_no_version_of_the_next_part` |
| payment-in-gap-reads-refused | fixed | [payment-in-gap-reads-refused.md](bugs/payment-in-gap-reads-refused.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_payment_in_blocks_that_every_provider_has_pruned_is_confirmed_by_the_replay`, `crates/wallet/tests/trading/figures/pruned.rs::a_payment_that_may_lie_in_skipped_and_pruned_blocks_is_not_called_refused` |
| payment-spends-falsely-freed-coin | fixed | [payment-spends-falsely-freed-coin.md](bugs/payment-spends-falsely-freed-coin.md) | `crates/wallet/tests/trading/refused_swaps.rs::a_payment_spends_last_what_only_a_refusal_has_freed` |
| pcp-nonce-is-lost-in-a-crash | fixed | [pcp-nonce-is-lost-in-a-crash.md](bugs/pcp-nonce-is-lost-in-a-crash.md) | `tests/routers/main.rs::mapping` |
| pem-with-byte-order-mark-stops-node | fixed | [pem-with-byte-order-mark-stops-node.md](bugs/pem-with-byte-order-mark-stops-node.md) | `crates/node/src/api/tls/certificate.rs::files_are_read_as_windows_tools_save_them` |
| pending-counts-unsent-cancellation | fixed | [pending-counts-unsent-cancellation.md](bugs/pending-counts-unsent-cancellation.md) | `crates/wallet/tests/trading/lost_cancellations.rs::pending_does_not_count_a_lost_cancellation_that_is_never_sent` |
| pending-differs-from-items-after-fork | fixed | [pending-differs-from-items-after-fork.md](bugs/pending-differs-from-items-after-fork.md) | `crates/wallet/tests/trading/random.rs::pending_is_the_sum_of_the_unmined_items_after_a_fork_has_removed_swaps` |
| pending-misfits-after-undone-cancellation | fixed | [pending-misfits-after-undone-cancellation.md](bugs/pending-misfits-after-undone-cancellation.md) | `crates/wallet/tests/trading/random_payments.rs::pending_fits_the_items_after_a_fork_undoes_one_of_two_cancellations` |
| phone-market-order-at-its-bound | fixed | [phone-market-order-at-its-bound.md](bugs/phone-market-order-at-its-bound.md) | `tests/page/phone.js`, "pairs a phone, which is offered only what its token can do" |
| phone-never-hears-of-undone-deposit | fixed | [phone-never-hears-of-undone-deposit.md](bugs/phone-never-hears-of-undone-deposit.md) | `crates/wallet/tests/trading/news.rs::a_reader_who_marks_nothing_hears_that_a_deposit_is_undone_and_is_back` |
| placed-ladder-reads-unplaced | fixed | [placed-ladder-reads-unplaced.md](bugs/placed-ladder-reads-unplaced.md) | `tests/market/kinds.rs::a_dry_run_gives_its_key_back_and_shows_the_order_that_the_key_has_placed` |
| plain-payment-is-charted-as-swap | fixed | [plain-payment-is-charted-as-swap.md](bugs/plain-payment-is-charted-as-swap.md) | `crates/market/tests/market/prices.rs::a_payment_whose_coin_comes_before_its_tokens_is_no_swap` |
| plain-serial-hides-mweb-payment | fixed | [plain-serial-hides-mweb-payment.md](bugs/plain-serial-hides-mweb-payment.md) | `crates/chain/src/block.rs::a_payment_out_of_mweb_is_read_from_a_full_node_that_leaves_out_its_data` |
| planted-faults-go-stale | fixed | [planted-faults-go-stale.md](bugs/planted-faults-go-stale.md) | None, since the faults were in the checks. Run `scripts/planted-faults.sh` |
| poll-holds-back-probe | fixed | [poll-holds-back-probe.md](bugs/poll-holds-back-probe.md) | `crates/protocol/tests/rules/questions.rs::a_poll_that_draws_a_cookie_keeps_no_node_on_a_stale_block_for_20_s` |
| postdated-dissents-are-never-false | fixed | [postdated-dissents-are-never-false.md](bugs/postdated-dissents-are-never-false.md) | `crates/protocol/tests/rules/false_dissents.rs::a_liar_that_postdates_the_evidence_of_its_dissents_is_discounted_all_the_same` |
| power-cut-drops-saved-offers | fixed | [power-cut-drops-saved-offers.md](bugs/power-cut-drops-saved-offers.md) | `tests/market/absence.rs::offers_are_still_listed_after_the_full_node_has_lost_their_blocks_for_a_time`, `tests/market/absence.rs::a_running_provider_keeps_its_offers_while_its_full_node_regains_many_blocks` |
| power-cut-undoes-key-replacement | fixed | [power-cut-undoes-key-replacement.md](bugs/power-cut-undoes-key-replacement.md) | `tests/operator/keys.rs::a_replacement_finishes_one_that_stopped_before_it_had_moved_its_keys`. Only the case with a loop device shows the missing sync |
| pre-upgrade-copy-pays-twice | fixed | [pre-upgrade-copy-pays-twice.md](bugs/pre-upgrade-copy-pays-twice.md) | `crates/wallet/tests/trading/disk_faults.rs::a_copy_of_an_earlier_releases_folder_has_other_event_numbers_and_the_original_keeps_its_own` |
| preview-offers-what-the-wallet-has-taken | fixed | [preview-offers-what-the-wallet-has-taken.md](bugs/preview-offers-what-the-wallet-has-taken.md) | `crates/wallet/tests/trading/refused_swaps.rs::a_preview_passes_over_an_offer_that_the_wallet_has_taken_though_providers_refuse_that` |
| preview-uses-up-long-wait | fixed | [preview-uses-up-long-wait.md](bugs/preview-uses-up-long-wait.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone` |
| price-flag-means-whole-amount | fixed | [price-flag-means-whole-amount.md](bugs/price-flag-means-whole-amount.md) | `tests/market/slips.rs::yes_signs_no_price_for_one_token_as_that_of_all` |
| private-broadcast-strands-later-payments | fixed | [private-broadcast-strands-later-payments.md](bugs/private-broadcast-strands-later-payments.md) | `crates/provider/tests/together/refusals.rs::a_payment_waits_for_a_parent_that_the_full_node_has_taken_and_does_not_hold_yet` |
| prompt-takes-half-of-24-words | fixed | [prompt-takes-half-of-24-words.md](bugs/prompt-takes-half-of-24-words.md) | `src/trade/secret.rs::words_are_read_up_to_an_empty_line_that_nothing_follows` |
| proofs-never-reach-other-providers | fixed | [proofs-never-reach-other-providers.md](bugs/proofs-never-reach-other-providers.md) | `crates/provider/tests/together/runs.rs::a_provider_that_proves_nothing_gets_the_proofs_of_another` |
| provider-caches-unchecked-block | fixed | [provider-caches-unchecked-block.md](bugs/provider-caches-unchecked-block.md) | `crates/provider/tests/rpc.rs::another_block_than_was_asked_for_is_refused` |
| provider-certifies-block-of-dead-fork | fixed | [provider-certifies-block-of-dead-fork.md](bugs/provider-certifies-block-of-dead-fork.md) | `crates/protocol/tests/rules/provider.rs::no_status_names_a_certified_block_of_the_fork_that_the_provider_has_left` |
| provider-check-passes-old-litecoin | fixed | [provider-check-passes-old-litecoin.md](bugs/provider-check-passes-old-litecoin.md) | `crates/provider/src/check/mod.rs::a_full_node_fails_unless_it_has_its_chains_consensus_rules` |
| provider-dissents-from-valid-deep-fork | fixed | [provider-dissents-from-valid-deep-fork.md](bugs/provider-dissents-from-valid-deep-fork.md) | `crates/protocol/tests/rules/signing.rs::a_full_node_is_shown_enough_of_a_deep_fork_to_follow_it` |
| provider-far-behind-is-not-searched | fixed | [provider-far-behind-is-not-searched.md](bugs/provider-far-behind-is-not-searched.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_provider_that_is_far_behind_is_searched_for_the_blocks_that_the_others_have_pruned`, `crates/wallet/tests/trading/figures/pruned.rs::a_provider_that_has_only_some_of_the_pruned_blocks_starts_no_rescan` |
| provider-init-breaks-relative-paths | fixed | [provider-init-breaks-relative-paths.md](bugs/provider-init-breaks-relative-paths.md) | `tests/operator/init.rs::a_second_init_changes_only_what_it_is_given` |
| provider-init-keeps-old-snapshot | fixed | [provider-init-keeps-old-snapshot.md](bugs/provider-init-keeps-old-snapshot.md) | `tests/operator/init.rs::a_provider_takes_the_snapshot_beside_the_newest_network_file_and_then_needs_neither_folder` |
| provider-keeps-fast-clock | fixed | [provider-keeps-fast-clock.md](bugs/provider-keeps-fast-clock.md) | `crates/protocol/tests/rules/age.rs::a_provider_whose_clock_is_put_right_signs_the_right_time_under_a_new_boot` |
| provider-keeps-proven-ledger | fixed | [provider-keeps-proven-ledger.md](bugs/provider-keeps-proven-ledger.md) | `crates/provider/tests/together/release/corrections.rs::a_provider_in_a_lite_nodes_folder_replays_the_blocks_that_came_by_proof` |
| provider-keeps-showing-damaged-table | fixed | [provider-keeps-showing-damaged-table.md](bugs/provider-keeps-showing-damaged-table.md) | `crates/protocol/tests/rules/deep_forks.rs::a_provider_publishes_its_block_again_once_it_has_replayed_it_after_damage` |
| provider-lists-cancelled-offer | fixed | [provider-lists-cancelled-offer.md](bugs/provider-lists-cancelled-offer.md) | `tests/market/providers.rs::an_offer_that_was_stopped_with_its_parent_is_not_listed_if_a_fork_mines_it` |
| provider-lists-itself-as-silent | fixed | [provider-lists-itself-as-silent.md](bugs/provider-lists-itself-as-silent.md) | `crates/protocol/tests/rules/signing.rs::a_provider_lists_itself_as_current_while_it_signs` |
| provider-moves-onto-release | fixed | [provider-moves-onto-release.md](bugs/provider-moves-onto-release.md) | `crates/store/tests/store/false_release.rs::a_release_does_not_replace_the_nodes_own_snapshot_at_its_block` |
| provider-on-dead-fork-is-never-searched | fixed | [provider-on-dead-fork-is-never-searched.md](bugs/provider-on-dead-fork-is-never-searched.md) | `crates/wallet/tests/trading/figures/laggards.rs::a_provider_on_a_dead_fork_is_searched_up_to_the_fork`, `crates/wallet/tests/trading/figures/laggards.rs::a_restore_waits_for_a_stuck_provider_while_it_keeps_answering` |
| provider-outage-leaves-spent-offer-listed | fixed | [provider-outage-leaves-spent-offer-listed.md](bugs/provider-outage-leaves-spent-offer-listed.md) | `crates/provider/tests/together/offers.rs::an_offer_whose_output_was_spent_early_in_a_long_run_of_new_blocks_is_not_shown` |
| provider-restart-forgets-first-opening | fixed | [provider-restart-forgets-first-opening.md](bugs/provider-restart-forgets-first-opening.md) | `crates/provider/src/saved_offers.rs::a_replaced_version_is_kept_for_as_long_as_another_stands` |
| provider-that-goes-back-drops-endings | fixed | [provider-that-goes-back-drops-endings.md](bugs/provider-that-goes-back-drops-endings.md) | none, since the fix is a step in the changelog |
| providers-command-fails-on-old-node | fixed | [providers-command-fails-on-old-node.md](bugs/providers-command-fails-on-old-node.md) | `crates/node/src/api/providers.rs::an_entry_from_a_node_of_release_5b2e521_can_be_read` |
| pruned-backup-counts-tokens-twice | fixed | [pruned-backup-counts-tokens-twice.md](bugs/pruned-backup-counts-tokens-twice.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_backups_payment_whose_tokens_have_moved_in_pruned_blocks_does_not_count_them_again` |
| pruned-backup-freezes-tokens | fixed | [pruned-backup-freezes-tokens.md](bugs/pruned-backup-freezes-tokens.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_backups_coin_that_was_spent_in_pruned_blocks_ties_up_no_tokens` |
| pruned-flag-flips-hold-total-for-good | fixed | [pruned-flag-flips-hold-total-for-good.md](bugs/pruned-flag-flips-hold-total-for-good.md) | `crates/wallet/tests/trading/figures/costs.rs::a_provider_that_has_the_older_blocks_every_other_moment_holds_a_total_only_once` |
| pruned-full-node-is-called-unreachable | fixed | [pruned-full-node-is-called-unreachable.md](bugs/pruned-full-node-is-called-unreachable.md) | `crates/provider/tests/together/following.rs::a_new_provider_beside_a_pruned_full_node_names_pruning` |
| pruned-gap-hides-far-tokens | fixed | [pruned-gap-hides-far-tokens.md](bugs/pruned-gap-hides-far-tokens.md) | `crates/wallet/tests/trading/figures/pruned.rs::no_token_total_is_wrong_while_every_provider_has_pruned_the_missed_blocks` |
| pruned-helper-cannot-open-commitment | fixed | [pruned-helper-cannot-open-commitment.md](bugs/pruned-helper-cannot-open-commitment.md) | `crates/wallet/tests/trading/figures/older.rs::helpers_without_older_parts_answer_for_a_provider_that_no_step_reaches` |
| pruned-helpers-cannot-answer-for-silent-provider | fixed | [pruned-helpers-cannot-answer-for-silent-provider.md](bugs/pruned-helpers-cannot-answer-for-silent-provider.md) | `crates/wallet/tests/trading/figures/pruned.rs::pruned_helpers_answer_for_blocks_below_their_oldest_part` |
| pruned-helpers-cost-every-block | fixed | [pruned-helpers-cost-every-block.md](bugs/pruned-helpers-cost-every-block.md) | `crates/wallet/tests/trading/figures/pruned.rs::pruned_helpers_answer_for_blocks_below_their_oldest_part` |
| pruned-liar-holds-long-search | fixed | [pruned-liar-holds-long-search.md](bugs/pruned-liar-holds-long-search.md) | `crates/wallet/tests/trading/figures/liars.rs::a_liar_that_claims_to_be_pruned_holds_no_restore_by_tables_that_nobody_else_has` |
| pruned-majority-excuses-busy-archive | fixed | [pruned-majority-excuses-busy-archive.md](bugs/pruned-majority-excuses-busy-archive.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_busy_provider_beside_pruned_ones_keeps_its_say_against_a_slow_liar` |
| pruned-opening-drops-its-fee | fixed | [pruned-opening-drops-its-fee.md](bugs/pruned-opening-drops-its-fee.md) | `crates/wallet/tests/trading/figures/pruned.rs::a_cancelled_offer_gives_no_partial_fee_if_its_opening_lies_in_pruned_blocks` |
| pruned-opening-gives-other-versions-fee | fixed | [pruned-opening-gives-other-versions-fee.md](bugs/pruned-opening-gives-other-versions-fee.md) | `crates/wallet/tests/trading/figures/pruned.rs::the_end_of_an_offer_tells_which_of_its_openings_lies_in_pruned_blocks` |
| pruned-provider-is-chosen-as-helper | fixed | [pruned-provider-is-chosen-as-helper.md](bugs/pruned-provider-is-chosen-as-helper.md) | `crates/wallet/tests/trading/figures/pruned.rs::no_pruned_provider_is_needed_for_the_blocks_that_it_lacks` |
| pruned-provider-vouches-for-fork-it-never-saw | fixed | [pruned-provider-vouches-for-fork-it-never-saw.md](bugs/pruned-provider-vouches-for-fork-it-never-saw.md) | `crates/wallet/tests/trading/figures/lost_blocks.rs::a_pruned_provider_has_not_vouched_for_a_fork_below_the_blocks_that_it_first_lacked` |
| pruned-restore-counts-far-tokens | fixed | [pruned-restore-counts-far-tokens.md](bugs/pruned-restore-counts-far-tokens.md) | `crates/wallet/tests/trading/reach.rs::a_restore_from_pruned_providers_has_its_tokens_and_can_move_in_those_outside_the_ring` |
| pruned-vouchers-let-one-liar-cut-total | fixed | [pruned-vouchers-let-one-liar-cut-total.md](bugs/pruned-vouchers-let-one-liar-cut-total.md) | `crates/wallet/tests/trading/figures/pruned.rs::one_liar_cuts_no_total_beside_honest_providers_that_have_pruned_the_block` |
| psbt-spends-removed-deposit | fixed | [psbt-spends-removed-deposit.md](bugs/psbt-spends-removed-deposit.md) | `crates/wallet/tests/trading/watching.rs::a_psbt_is_stale_only_while_a_reorganisation_has_removed_its_coin` |
| purchase-puts-tokens-on-coin-change | fixed | [purchase-puts-tokens-on-coin-change.md](bugs/purchase-puts-tokens-on-coin-change.md) | `crates/wallet/tests/trading/preview_keys.rs::an_order_that_gives_no_tokens_leaves_the_token_output_of_a_failed_order_alone` |
| put-back-after-a-fold-is-ignored | fixed | [put-back-after-a-fold-is-ignored.md](bugs/put-back-after-a-fold-is-ignored.md) | `crates/store/tests/journal_put_back.rs::a_copy_that_went_its_own_way_opens_though_the_other_journal_was_folded` |
| put-back-copy-with-old-passphrase-is-deleted | fixed | [put-back-copy-with-old-passphrase-is-deleted.md](bugs/put-back-copy-with-old-passphrase-is-deleted.md) | `crates/wallet/tests/trading/passphrases.rs::a_copy_with_the_old_passphrase_that_is_put_back_is_opened_or_kept_but_never_deleted` |
| put-back-folder-fills-quote-again | fixed | [put-back-folder-fills-quote-again.md](bugs/put-back-folder-fills-quote-again.md) | `crates/wallet/tests/trading/claims.rs::a_folder_that_is_put_back_ends_its_quotes_once_it_finds_what_it_did_not_sign`, `crates/wallet/tests/trading/claims.rs::a_folder_that_is_put_back_gives_no_share_until_it_knows_who_paid_for_a_purchase` |
| put-back-folder-forgets-a-key | fixed | [put-back-folder-forgets-a-key.md](bugs/put-back-folder-forgets-a-key.md) | `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_an_older_folder_is_put_back`, `crates/wallet/tests/trading/repeats.rs::a_key_holds_whichever_version_of_its_live_swap_is_mined`, `crates/market/tests/market/trading/restarts.rs::a_taker_whose_older_folder_is_put_back_does_not_repeat_a_keyed_order`, `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_an_older_folder_is_put_back` |
| put-back-folder-forgets-a-later-fill | fixed | [put-back-folder-forgets-a-later-fill.md](bugs/put-back-folder-forgets-a-later-fill.md) | `crates/market/tests/market/trading/restarts.rs::an_older_folder_does_not_repeat_an_order_of_which_only_the_second_swap_went_through` |
| put-back-folder-forgets-a-quotes-key | fixed | [put-back-folder-forgets-a-quotes-key.md](bugs/put-back-folder-forgets-a-quotes-key.md) | `crates/wallet/tests/trading/repeats.rs::a_key_holds_once_its_quote_has_a_fill`, `crates/wallet/tests/trading/repeats.rs::a_maker_signs_only_with_its_tag_and_a_taker_signs_no_time_lock_in_its_place` |
| put-back-folder-forgets-a-silent-withdrawal | fixed | [put-back-folder-forgets-a-silent-withdrawal.md](bugs/put-back-folder-forgets-a-silent-withdrawal.md) | `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote` |
| put-back-folder-forgets-a-withdrawal | fixed | [put-back-folder-forgets-a-withdrawal.md](bugs/put-back-folder-forgets-a-withdrawal.md) | `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since` |
| put-back-folder-forgets-an-unmined-order | fixed | [put-back-folder-forgets-an-unmined-order.md](bugs/put-back-folder-forgets-an-unmined-order.md) | `crates/wallet/tests/trading/repeats.rs::a_key_holds_though_an_older_folder_is_put_back`, `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| put-back-folder-loses-to-new-wallet | fixed | [put-back-folder-loses-to-new-wallet.md](bugs/put-back-folder-loses-to-new-wallet.md) | `crates/store/tests/journal_put_back.rs::a_folder_that_is_put_back_over_another_wallet_opens_whatever_their_ages`, `crates/store/tests/journal_put_back.rs::whatever_is_put_back_opens_whole_in_any_order_of_copies_and_folds` |
| put-back-folder-opens-other-wallet | fixed | [put-back-folder-opens-other-wallet.md](bugs/put-back-folder-opens-other-wallet.md) | `crates/wallet/tests/trading/disk_faults.rs::a_copy_that_is_put_back_over_a_replaced_wallet_opens_and_a_mirror_opens_the_successor`, `crates/store/tests/journal_copies.rs::a_copy_that_is_put_back_over_a_replaced_journal_is_noticed` |
| put-back-folder-revives-revoked-token | fixed | [put-back-folder-revives-revoked-token.md](bugs/put-back-folder-revives-revoked-token.md) | `tests/market/revoking.rs::a_folder_that_is_put_back_revives_no_token` |
| put-back-folder-skips-events | fixed | [put-back-folder-skips-events.md](bugs/put-back-folder-skips-events.md) | `crates/wallet/tests/trading/disk_faults.rs::a_copy_of_a_folder_has_no_open_quote_and_other_event_numbers_and_a_restart_keeps_both` |
| qr-test-fails-by-chance | fixed | [qr-test-fails-by-chance.md](bugs/qr-test-fails-by-chance.md) | `tests/page/shops.js`, "draws a link that a scanner reads, pays it, and shows its label as text" |
| quic-answers-too-much | fixed | [quic-answers-too-much.md](bugs/quic-answers-too-much.md) | `lab/fuzz/src/quic.rs::one_byte_more_does_not_buy_an_unproven_caller_a_whole_datagram` |
| quic-that-only-greets-blocks-tcp | fixed | [quic-that-only-greets-blocks-tcp.md](bugs/quic-that-only-greets-blocks-tcp.md) | `crates/node/src/driver/delivery.rs::quic_fails_when_it_is_dead_or_throttled_and_tcp_works`, `tests/routers/bad_days.rs::undelivered` |
| quick-cancellation-withholds-the-ending | fixed | [quick-cancellation-withholds-the-ending.md](bugs/quick-cancellation-withholds-the-ending.md) | `crates/market/tests/market/trading/handover.rs::providers_get_the_ending_of_an_offer_that_is_cancelled_at_once`, `crates/provider/src/endings.rs::an_offers_ending_is_still_sent_beside_a_spare` |
| quick-liars-call-coins-spent | fixed | [quick-liars-call-coins-spent.md](bugs/quick-liars-call-coins-spent.md) | `crates/market/tests/market/trading/faults/liars.rs::quick_liars_stop_no_trade_that_an_honest_provider_vouches_for_in_time` |
| quick-presses-turn-one-page | fixed | [quick-presses-turn-one-page.md](bugs/quick-presses-turn-one-page.md) | `tests/page/odd-replies.js`, "turns back from a page of the book or the history that is no longer there" |
| quote-key-not-refused | fixed | [quote-key-not-refused.md](bugs/quote-key-not-refused.md) | `tests/market/guards.rs::a_key_serves_only_the_quote_that_it_was_first_used_for` |
| quote-reads-open-while-unsynced | fixed | [quote-reads-open-while-unsynced.md](bugs/quote-reads-open-while-unsynced.md) | `crates/wallet/tests/trading/changes.rs::a_quote_reads_paused_while_the_node_is_not_synced` |
| quote-row-changes-its-id | fixed | [quote-row-changes-its-id.md](bugs/quote-row-changes-its-id.md) | `crates/market/tests/market/trading/faults/listings.rs::a_quote_is_found_by_its_old_id_after_a_block_has_spent_its_stake` |
| quote-stays-unlisted-after-an-absence | fixed | [quote-stays-unlisted-after-an-absence.md](bugs/quote-stays-unlisted-after-an-absence.md) | `crates/market/tests/market/trading/faults/listings.rs::a_quote_is_listed_once_the_search_has_caught_up_after_an_absence` |
| raised-cancellation-keeps-cheap-spare | fixed | [raised-cancellation-keeps-cheap-spare.md](bugs/raised-cancellation-keeps-cheap-spare.md) | `crates/provider/src/endings.rs::only_a_dearer_ending_takes_the_place_of_one_with_its_time` |
| read-error-drops-providers-endings | fixed | [read-error-drops-providers-endings.md](bugs/read-error-drops-providers-endings.md) | `crates/provider/src/register.rs::no_failed_call_at_a_start_keeps_records_out_for_the_run`, `tests/market/providers.rs::a_provider_lists_its_saved_offers_once_it_can_read_them` |
| read-error-hides-tokens-from-revoke | fixed | [read-error-hides-tokens-from-revoke.md](bugs/read-error-hides-tokens-from-revoke.md) | `tests/market/revoking.rs::a_file_of_tokens_that_cannot_be_read_is_not_taken_for_an_empty_one` |
| read-error-replaces-api-token | fixed | [read-error-replaces-api-token.md](bugs/read-error-replaces-api-token.md) | `tests/market/revoking.rs::a_file_of_tokens_that_cannot_be_read_is_not_taken_for_an_empty_one` |
| read-only-disk-verifies-withdrawn-release | fixed | [read-only-disk-verifies-withdrawn-release.md](bugs/read-only-disk-verifies-withdrawn-release.md) | `tests/operator/downloads.rs::a_withdrawal_counts_although_the_disk_refused_its_notice` |
| read-only-old-folder-gives-no-words | fixed | [read-only-old-folder-gives-no-words.md](bugs/read-only-old-folder-gives-no-words.md) | `crates/provider/tests/together/release/corrections.rs::a_node_whose_disk_cannot_drop_such_a_ledger_starts_without_it` |
| read-token-locks-owner-out | fixed | [read-token-locks-owner-out.md](bugs/read-token-locks-owner-out.md) | `tests/market/revoking.rs::a_token_that_holds_every_connection_leaves_the_owner_a_way_in`, `crates/node/src/api/tls/table.rs::a_token_that_holds_every_place_makes_room_for_a_phone` |
| rebuilding-provider-lets-liars-hide | fixed | [rebuilding-provider-lets-liars-hide.md](bugs/rebuilding-provider-lets-liars-hide.md) | `crates/wallet/tests/trading/figures/monitored.rs::one_liar_hides_nothing_while_the_honest_providers_build_their_indexes`, `crates/wallet/tests/trading/figures/monitored.rs::a_metered_nap_is_read_whole_beside_an_honest_provider_that_has_begun_to_build_its_index`, `crates/wallet/tests/trading/figures/rebuilding.rs::no_total_is_wrong_while_the_only_honest_provider_builds_its_index`, `crates/wallet/tests/trading/figures/long_gaps.rs::liars_hide_nothing_in_the_blocks_that_the_only_honest_provider_has_yet_to_index` |
| rebuilt-provider-counts-as-holder | fixed | [rebuilt-provider-counts-as-holder.md](bugs/rebuilt-provider-counts-as-holder.md) | `tests/market/providers.rs::a_provider_that_has_lost_its_files_is_given_the_endings_again` |
| rebuilt-provider-loses-say-on-new-blocks | fixed | [rebuilt-provider-loses-say-on-new-blocks.md](bugs/rebuilt-provider-loses-say-on-new-blocks.md) | `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_without_its_index_keeps_its_say_on_new_blocks` |
| rebuilt-table-revives-old-branch | fixed | [rebuilt-table-revives-old-branch.md](bugs/rebuilt-table-revives-old-branch.md) | `crates/store/tests/store/orphans.rs::a_replay_that_rebuilds_a_lost_table_does_not_bring_back_the_branch_above_it`, `crates/store/tests/store/orphans.rs::a_late_snapshot_of_a_branch_that_was_left_removes_no_table_in_use`, `crates/store/tests/store/orphans.rs::nor_does_a_disk_that_fails_while_the_new_snapshot_is_written` |
| recanted-majority-spends-its-own-noes | fixed | [recanted-majority-spends-its-own-noes.md](bugs/recanted-majority-spends-its-own-noes.md) | `crates/protocol/tests/rules/noes.rs::a_majority_that_recants_one_by_one_has_not_outvoted_its_own_noes` |
| receipts-total-omits-cancellation-fee | fixed | [receipts-total-omits-cancellation-fee.md](bugs/receipts-total-omits-cancellation-fee.md) | `tests/page/figures.js`, "counts a cancellation in the fees of a list" and "counts a child in the fees of a list" |
| receive-token-lookups-hold-payments | fixed | [receive-token-lookups-hold-payments.md](bugs/receive-token-lookups-hold-payments.md) | `crates/node/src/wallet/shops.rs::abandoned_look_ups_take_only_a_few_of_a_providers_calls` |
| receive-token-reads-balance-as-change | fixed | [receive-token-reads-balance-as-change.md](bugs/receive-token-reads-balance-as-change.md) | `tests/market/bounds.rs::a_look_up_of_the_wallets_own_payment_shows_no_change` |
| reconnecting-liar-completes-book | fixed | [reconnecting-liar-completes-book.md](bugs/reconnecting-liar-completes-book.md) | `crates/market/tests/market/best.rs::a_liar_that_connects_again_and_again_counts_once` |
| recovery-is-credited-as-coin | fixed | [recovery-is-credited-as-coin.md](bugs/recovery-is-credited-as-coin.md) | `crates/wallet/tests/trading/feed.rs::the_coin_that_carries_recovered_tokens_is_no_deposit` |
| reenabled-autostart-drops-the-proxy | fixed | [reenabled-autostart-drops-the-proxy.md](bugs/reenabled-autostart-drops-the-proxy.md) | `tests/operator/installed.rs::a_second_autostart_keeps_the_settings_file_of_the_first` |
| refusal-counts-swept-deposits-twice | fixed | [refusal-counts-swept-deposits-twice.md](bugs/refusal-counts-swept-deposits-twice.md) | `crates/wallet/tests/trading/feed.rs::a_refusal_counts_no_deposit_that_an_unmined_sweep_has_moved` |
| refusal-test-runs-on-real-time | fixed | [refusal-test-runs-on-real-time.md](bugs/refusal-test-runs-on-real-time.md) | None, since the fault was in a test: "keeps a refusal for long enough to read" in `tests/page/odd-replies.js` |
| refusals-fill-the-uplink | fixed | [refusals-fill-the-uplink.md](bugs/refusals-fill-the-uplink.md) | `crates/protocol/tests/rules/crowds.rs::ten_times_the_callers_that_a_provider_can_serve_cost_it_under_a_tenth_of_them` |
| refused-build-replaces-snapshot | fixed | [refused-build-replaces-snapshot.md](bugs/refused-build-replaces-snapshot.md) | `tests/snapshot.rs::gather_takes_mailed_signatures_and_names_whoever_is_missing` |
| refused-cancellation-hides-deposit | fixed | [refused-cancellation-hides-deposit.md](bugs/refused-cancellation-hides-deposit.md) | `crates/wallet/tests/trading/ancestors.rs::a_payment_stays_pending_while_a_mempool_that_holds_it_refuses_its_cancellation`, `crates/wallet/tests/trading/ancestors.rs::a_deposit_is_missing_once_the_mempool_that_refused_a_cancellation_has_dropped_it`, `crates/messages/src/submitter.rs::most_providers_choose_the_cause_though_their_words_differ` |
| refused-child-stays-pending | fixed | [refused-child-stays-pending.md](bugs/refused-child-stays-pending.md) | `crates/wallet/tests/trading/list_fees.rs::a_child_that_providers_refuse_costs_nothing_and_the_next_bump_signs_the_list_anew` |
| refused-dials-use-up-a-round | fixed | [refused-dials-use-up-a-round.md](bugs/refused-dials-use-up-a-round.md) | `crates/protocol/tests/rules/outages.rs::a_round_does_not_count_the_time_in_which_the_nodes_own_firewall_refuses_dials`, `crates/protocol/tests/rules/outages.rs::a_liar_that_hangs_does_not_hide_a_firewall_that_refuses_dials`, `crates/protocol/tests/rules/outages.rs::no_short_outage_in_a_round_lets_a_minority_carry_a_block` |
| refused-last-fill-keeps-quote-away | fixed | [refused-last-fill-keeps-quote-away.md](bugs/refused-last-fill-keeps-quote-away.md) | `crates/wallet/tests/trading/making.rs::a_quote_comes_back_when_a_fill_fails_and_no_fork_can_overfill_it` |
| refused-lots-read-listed | fixed | [refused-lots-read-listed.md](bugs/refused-lots-read-listed.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::lots_that_providers_refuse_do_not_read_as_listed` |
| refused-offer-cannot-be-cancelled | fixed | [refused-offer-cannot-be-cancelled.md](bugs/refused-offer-cannot-be-cancelled.md) | `crates/wallet/tests/trading/cancelling.rs::an_offer_whose_opening_is_under_the_fee_floor_can_be_cancelled`, `crates/wallet/tests/trading/fees.rs::a_cancellation_that_providers_refuse_can_be_made_again` |
| refused-order-is-sent-later | fixed | [refused-order-is-sent-later.md](bugs/refused-order-is-sent-later.md) | `crates/wallet/tests/trading/disk_faults.rs::an_order_is_saved_and_sent_exactly_if_its_reply_says_so` |
| refused-orders-rewalk-old-branch | fixed | [refused-orders-rewalk-old-branch.md](bugs/refused-orders-rewalk-old-branch.md) | `crates/wallet/tests/trading/ancestors.rs::a_provider_reads_an_abandoned_branch_once_however_long_an_order_is_refused` |
| refused-payment-is-sent-after-restart | fixed | [refused-payment-is-sent-after-restart.md](bugs/refused-payment-is-sent-after-restart.md) | `crates/store/tests/journal_copies.rs::a_write_that_a_full_disk_refuses_takes_no_room_and_never_comes_back` |
| refused-purchase-reads-free | fixed | [refused-purchase-reads-free.md](bugs/refused-purchase-reads-free.md) | `crates/market/tests/market/trading/losers.rs::a_refused_swap_that_can_still_be_mined_shows_the_fee_that_it_would_pay` |
| refused-roster-is-passed-on | fixed | [refused-roster-is-passed-on.md](bugs/refused-roster-is-passed-on.md) | `crates/provider/tests/together/roster.rs::a_refused_roster_is_not_kept_and_a_huge_one_is_too_large` |
| refused-start-stops-provider | fixed | [refused-start-stops-provider.md](bugs/refused-start-stops-provider.md) | `tests/operator/installed.rs::a_start_that_is_refused_in_a_providers_folder_saves_no_proxy` |
| refused-swap-reads-unsigned | fixed | [refused-swap-reads-unsigned.md](bugs/refused-swap-reads-unsigned.md) | `crates/wallet/tests/trading/refused_swaps.rs::a_swap_that_providers_refuse_reads_as_its_complete_version` |
| refused-swap-spoils-limit-preview | fixed | [refused-swap-spoils-limit-preview.md](bugs/refused-swap-spoils-limit-preview.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::a_sale_lists_the_lots_of_its_preview_on_the_coin_of_a_swap_that_has_lost_a_race` |
| refuted-release-comes-back | fixed | [refuted-release-comes-back.md](bugs/refuted-release-comes-back.md) | `crates/provider/tests/together/release/corrections.rs::a_release_that_a_nodes_own_replay_has_refuted_stays_so_when_that_ledger_is_lost`, `crates/store/tests/store/false_release.rs::a_refuted_release_does_not_take_the_place_of_the_ledger_that_refuted_it` |
| regulars-deposit-loses-last-addresses | fixed | [regulars-deposit-loses-last-addresses.md](bugs/regulars-deposit-loses-last-addresses.md) | `crates/wallet/tests/trading/addresses.rs::an_early_payers_deposit_costs_none_of_the_last_addresses` |
| reindexing-provider-lets-liars-hide | fixed | [reindexing-provider-lets-liars-hide.md](bugs/reindexing-provider-lets-liars-hide.md) | `crates/wallet/tests/trading/figures/monitored.rs::liars_hide_nothing_beside_an_honest_provider_that_cannot_open_the_root_that_it_has_lost` |
| relays-ask-for-addenda-in-a-circle | fixed | [relays-ask-for-addenda-in-a-circle.md](bugs/relays-ask-for-addenda-in-a-circle.md) | `lab/model/tests/bad_days.rs::base_coin_is_counted_at_the_shown_block_while_a_dissent_holds_back_the_next` |
| relays-wait-for-each-others-book | fixed | [relays-wait-for-each-others-book.md](bugs/relays-wait-for-each-others-book.md) | `crates/market/tests/market/spreading.rs::relays_that_look_together_know_an_empty_book_at_once` |
| release-hides-recent-trades | fixed | [release-hides-recent-trades.md](bugs/release-hides-recent-trades.md) | `tests/market/previews.rs::a_node_that_lacks_the_blocks_of_recent_swaps_still_warns_of_a_bad_price` |
| remade-cancellation-kills-later-payment | fixed | [remade-cancellation-kills-later-payment.md](bugs/remade-cancellation-kills-later-payment.md) | `crates/wallet/tests/trading/lost_cancellations.rs::a_cancellation_is_not_made_again_over_a_later_payment_that_has_its_coin`, `crates/wallet/tests/trading/refused_swaps.rs::a_refused_swap_is_not_cancelled_over_a_later_payment_that_is_refused_too` |
| remade-cancellation-overtakes-its-evictor | fixed | [remade-cancellation-overtakes-its-evictor.md](bugs/remade-cancellation-overtakes-its-evictor.md) | `crates/wallet/tests/trading/lost_cancellations.rs::a_cancellation_that_is_made_anew_is_accepted_though_it_overtakes_the_one_that_evicted_the_first` |
| remainder-on-price-is-claimed-as-nothing | fixed | [remainder-on-price-is-claimed-as-nothing.md](bugs/remainder-on-price-is-claimed-as-nothing.md) | `crates/wallet/tests/trading/guesses.rs::a_remainder_that_a_buyer_has_put_on_an_offers_price_is_not_claimed_to_be_nothing` |
| remake-drops-offers-end | fixed | [remake-drops-offers-end.md](bugs/remake-drops-offers-end.md) | `crates/wallet/tests/trading/second_orders.rs::a_remade_offer_keeps_its_end_and_one_that_has_ended_is_not_remade` |
| remark-hides-titles-unit | fixed | [remark-hides-titles-unit.md](bugs/remark-hides-titles-unit.md) | `crates/wallet/tests/trading/batches.rs::a_heading_that_names_another_unit_is_refused` |
| remembered-lead-passes-off-frozen-tip | fixed | [remembered-lead-passes-off-frozen-tip.md](bugs/remembered-lead-passes-off-frozen-tip.md) | `crates/protocol/tests/rules/age.rs::providers_that_set_their_clocks_back_at_a_new_block_pass_off_no_old_tip_later`, `crates/protocol/tests/rules/age.rs::providers_that_trail_by_a_day_from_the_start_pass_off_no_old_tip_later` |
| reminder-empties-order-form | fixed | [reminder-empties-order-form.md](bugs/reminder-empties-order-form.md) | `tests/page/odd-replies.js`, "keeps a half-typed order as reminders come and go" |
| removed-coinbase-leaves-payment-open | fixed | [removed-coinbase-leaves-payment-open.md](bugs/removed-coinbase-leaves-payment-open.md) | `crates/wallet/tests/trading/ancestors.rs::what_descends_from_a_strangers_reward_ends_only_if_the_new_chain_has_another_coinbase` |
| renewed-cancellation-has-no-fee-limit | fixed | [renewed-cancellation-has-no-fee-limit.md](bugs/renewed-cancellation-has-no-fee-limit.md) | `crates/wallet/tests/trading/lost_cancellations.rs::a_cancellation_that_is_made_anew_does_not_pay_for_all_that_rested_on_the_lost_one` |
| renewed-cancellation-kills-payment-in-spike | fixed | [renewed-cancellation-kills-payment-in-spike.md](bugs/renewed-cancellation-kills-payment-in-spike.md) | `crates/wallet/tests/trading/reserves.rs::a_renewed_cancellation_leaves_a_payment_on_a_refused_opening_alone` |
| renewed-cancellation-outcosts-its-offer | fixed | [renewed-cancellation-outcosts-its-offer.md](bugs/renewed-cancellation-outcosts-its-offer.md) | `crates/wallet/tests/trading/reserves.rs::a_lost_cancellation_is_renewed_at_the_usual_rate_up_to_the_bound_in_its_preview` |
| reordered-rest-leaves-failed-swap-live | fixed | [reordered-rest-leaves-failed-swap-live.md](bugs/reordered-rest-leaves-failed-swap-live.md) | `crates/wallet/tests/trading/preview_keys.rs::an_order_anew_shuts_out_a_failed_transaction_whose_coin_no_key_names` |
| reorganisation-ends-order | fixed | [reorganisation-ends-order.md](bugs/reorganisation-ends-order.md) | `crates/market/tests/market/trading/faults/blocks.rs::an_order_waits_for_a_node_that_has_fallen_behind_since_it_began_but_not_for_ever`, `crates/market/tests/market/shortlists.rs::a_buyer_that_knows_no_row_asks_again_while_providers_change_branch` |
| reorganisation-stalls-live-swap | fixed | [reorganisation-stalls-live-swap.md](bugs/reorganisation-stalls-live-swap.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_provider_that_only_seemed_behind_is_asked_again_and_one_that_is_behind_gets_no_say` |
| repeat-at-another-rate-hides-swaps | fixed | [repeat-at-another-rate-hides-swaps.md](bugs/repeat-at-another-rate-hides-swaps.md) | `crates/market/tests/market/trading/keys.rs::a_repeat_at_another_fee_rate_or_limit_gives_every_swap` |
| repeat-in-spike-says-nothing-was-signed | fixed | [repeat-in-spike-says-nothing-was-signed.md](bugs/repeat-in-spike-says-nothing-was-signed.md) | `crates/market/tests/market/trading/waits.rs::a_repeat_in_a_spike_is_not_told_that_it_underpays` and `tests/market/kinds.rs::a_locked_wallet_gives_the_item_of_every_repeated_command` |
| repeat-on-full-disk-says-never-sent | fixed | [repeat-on-full-disk-says-never-sent.md](bugs/repeat-on-full-disk-says-never-sent.md) | `crates/provider/tests/together/keys.rs::a_repeated_order_gets_its_item_on_a_full_disk` |
| repeat-warning-misses | fixed | [repeat-warning-misses.md](bugs/repeat-warning-misses.md) | `crates/wallet/tests/trading/payments.rs::a_list_is_called_a_repeat_though_it_was_paid_in_capitals_and_another_amount_has_followed` |
| repeat-without-agreed-pays-twice | fixed | [repeat-without-agreed-pays-twice.md](bugs/repeat-without-agreed-pays-twice.md) | `crates/wallet/tests/trading/repeats.rs::a_bare_key_changes_no_orders_coins` |
| repeated-cancel-ends-another-offer | fixed | [repeated-cancel-ends-another-offer.md](bugs/repeated-cancel-ends-another-offer.md) | `crates/wallet/tests/trading/repeats.rs::a_repeated_cancellation_does_not_end_the_offer_that_has_its_id_in_a_copy`, `crates/wallet/tests/trading/repeats.rs::both_keys_hold_when_an_order_with_one_input_is_bumped_or_cancelled` |
| repeated-dial-passes-for-prompt | fixed | [repeated-dial-passes-for-prompt.md](bugs/repeated-dial-passes-for-prompt.md) | `crates/protocol/tests/rules/changing_splits.rs::a_late_dial_is_late_although_it_is_the_only_one` |
| repeated-proofs-fill-memory | fixed | [repeated-proofs-fill-memory.md](bugs/repeated-proofs-fill-memory.md) | `crates/wallet/tests/trading/figures/oversized.rs::a_provider_that_repeats_proofs_or_pages_is_asked_once` |
| replaced-deposit-frees-unpaid-address | fixed | [replaced-deposit-frees-unpaid-address.md](bugs/replaced-deposit-frees-unpaid-address.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](one-payer-per-address.md) any more |
| replaced-lots-cost-more-than-previewed | fixed | [replaced-lots-cost-more-than-previewed.md](bugs/replaced-lots-cost-more-than-previewed.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellations_preview_names_the_fees_for_refused_lots_that_are_mined_after_all` |
| replaced-roots-escape-allowance | fixed | [replaced-roots-escape-allowance.md](bugs/replaced-roots-escape-allowance.md) | `crates/wallet/tests/trading/figures/costs.rs::a_provider_pays_for_a_root_that_it_has_replaced_before_it_answers` |
| replacement-errors-hint-at-missing-input | fixed | [replacement-errors-hint-at-missing-input.md](bugs/replacement-errors-hint-at-missing-input.md) | `crates/messages/src/verdict.rs::a_refused_replacement_shows_a_conflict` |
| replayed-dissent-costs-honest-brake | fixed | [replayed-dissent-costs-honest-brake.md](bugs/replayed-dissent-costs-honest-brake.md) | `crates/protocol/tests/rules/false_dissents.rs::a_relay_cannot_make_one_retracted_dissent_count_twice`, which replays within one boot |
| replaying-provider-freezes-totals | fixed | [replaying-provider-freezes-totals.md](bugs/replaying-provider-freezes-totals.md) | `crates/protocol/tests/rules/annexes.rs::a_provider_whose_ledger_has_long_trailed_its_full_node_is_stuck_until_it_signs_a_hash` |
| reported-lag-hides-older-deposit | fixed | [reported-lag-hides-older-deposit.md](bugs/reported-lag-hides-older-deposit.md) | `crates/protocol/tests/rules/monitors.rs::a_provider_that_is_reported_behind_keeps_its_time_for_the_blocks_that_it_has`, `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_reported_behind_is_awaited_for_its_own_blocks_and_no_others` |
| repriced-ladder-swells-wallet | fixed | [repriced-ladder-swells-wallet.md](bugs/repriced-ladder-swells-wallet.md) | `crates/wallet/tests/trading/compaction.rs::repricing_stops_swelling_the_files_and_a_mirror_of_the_folder_opens_the_newest` |
| reproduce-ignores-the-proxy | fixed | [reproduce-ignores-the-proxy.md](bugs/reproduce-ignores-the-proxy.md) | `tests/operator/main.rs::the_replay_of_a_release_dials_only_the_proxy_that_the_settings_name` |
| reproduce-passes-false-index-pin | fixed | [reproduce-passes-false-index-pin.md](bugs/reproduce-passes-false-index-pin.md) | `tests/operator/index.rs::a_release_pins_the_index_that_its_providers_sign_and_a_false_pin_is_found` |
| resaved-amounts-outlive-revocation | fixed | [resaved-amounts-outlive-revocation.md](bugs/resaved-amounts-outlive-revocation.md) | `crates/wallet/tests/trading/revoked.rs::amounts_that_the_last_release_saved_anew_after_a_revocation_are_only_claims`, `crates/wallet/tests/trading/revoked.rs::a_replay_proves_again_what_a_revocation_had_made_a_claim` |
| rescan-beside-rebuild-reads-whole-past | fixed | [rescan-beside-rebuild-reads-whole-past.md](bugs/rescan-beside-rebuild-reads-whole-past.md) | `crates/wallet/tests/trading/figures/rebuilding.rs::a_slow_build_has_no_long_search_read_whole` |
| reserve-cancel-refuses-its-own-preview | fixed | [reserve-cancel-refuses-its-own-preview.md](bugs/reserve-cancel-refuses-its-own-preview.md) | `crates/wallet/tests/trading/reserves.rs::a_cancellation_from_the_reserve_is_placed_on_the_terms_of_its_preview` |
| reserves-cannot-cancel-unmined-order | fixed | [reserves-cannot-cancel-unmined-order.md](bugs/reserves-cannot-cancel-unmined-order.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::in_a_fee_spike_each_lot_that_no_coin_can_pay_for_is_cancelled_with_its_whole_reserve` |
| reset-visit-waits-for-last-call | fixed | [reset-visit-waits-for-last-call.md](bugs/reset-visit-waits-for-last-call.md) | `crates/protocol/tests/rules/monitors.rs::a_provider_that_hangs_up_beside_one_that_is_reported_down_is_called_once_more_at_once` |
| resigned-lists-cancel-hides-stopped-part | fixed | [resigned-lists-cancel-hides-stopped-part.md](bugs/resigned-lists-cancel-hides-stopped-part.md) | `crates/wallet/tests/trading/list_fees.rs::cancelling_a_part_of_a_list_that_was_signed_anew_names_the_later_parts_as_stopped` |
| rest-crosses-row-of-refused-swap | fixed | [rest-crosses-row-of-refused-swap.md](bugs/rest-crosses-row-of-refused-swap.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_across_the_row_of_a_swap_that_providers_have_refused_since` |
| restart-calls-invalid-block-verified | fixed | [restart-calls-invalid-block-verified.md](bugs/restart-calls-invalid-block-verified.md) | `crates/provider/tests/together/following.rs::a_restart_calls_no_block_verified_that_has_won_no_vote` |
| restart-cancels-returned-quote | fixed | [restart-cancels-returned-quote.md](bugs/restart-cancels-returned-quote.md) | `crates/wallet/tests/trading/quotes.rs::a_restart_keeps_the_item_of_a_quote_that_a_refused_fill_has_brought_back` |
| restart-ends-tokens-wait-for-slow-archive | fixed | [restart-ends-tokens-wait-for-slow-archive.md](bugs/restart-ends-tokens-wait-for-slow-archive.md) | `crates/wallet/tests/trading/figures/pruned.rs::coin_waits_for_a_slow_provider_whose_blocks_most_others_claim_to_have_pruned` |
| restart-hides-refusal-from-cancel | fixed | [restart-hides-refusal-from-cancel.md](bugs/restart-hides-refusal-from-cancel.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::a_cancellation_just_after_a_start_reaches_a_refused_purchase` |
| restart-in-place-forgets-a-stop | fixed | [restart-in-place-forgets-a-stop.md](bugs/restart-in-place-forgets-a-stop.md) | `tests/operator/bad_pages.rs::a_node_that_is_told_to_stop_as_it_meets_such_a_page_does_not_start_again` |
| restart-inflates-lead | fixed | [restart-inflates-lead.md](bugs/restart-inflates-lead.md) | `crates/protocol/tests/rules/rivals.rs::no_restart_lengthens_a_lead` |
| restart-moves-dissenters-fork | fixed | [restart-moves-dissenters-fork.md](bugs/restart-moves-dissenters-fork.md) | `crates/protocol/tests/rules/notes.rs::a_restart_that_loses_a_dissenters_headers_does_not_move_the_fork_up_to_its_dissent`, `crates/protocol/tests/rules/notes.rs::a_restart_that_loses_a_dissenters_headers_does_not_move_the_fork_up_to_the_shown_block` |
| restart-replays-newest-blocks-from-proof | fixed | [restart-replays-newest-blocks-from-proof.md](bugs/restart-replays-newest-blocks-from-proof.md) | `crates/worker/tests/runs/main.rs::a_restart_takes_by_proof_only_the_blocks_that_lie_deep_enough_under_logged_ones` |
| restart-returns-to-longer-dead-branch | fixed | [restart-returns-to-longer-dead-branch.md](bugs/restart-returns-to-longer-dead-branch.md) | `crates/store/tests/store/bundle_log.rs::a_restart_prefers_a_heavier_branch_to_a_longer_one` |
| restart-revives-outvoted-no | fixed | [restart-revives-outvoted-no.md](bugs/restart-revives-outvoted-no.md) | `crates/protocol/tests/rules/noes.rs::no_restart_revives_a_no_that_has_been_outvoted` |
| restart-spends-noes-of-live-chain | fixed | [restart-spends-noes-of-live-chain.md](bugs/restart-spends-noes-of-live-chain.md) | `crates/protocol/tests/rules/rivals.rs::no_restart_spends_the_noes_of_a_live_chain` |
| restart-voids-barred-dissents | fixed | [restart-voids-barred-dissents.md](bugs/restart-voids-barred-dissents.md) | `crates/protocol/tests/rules/rivals.rs::no_restart_voids_the_dissents_of_barred_providers_whose_chain_is_alive` |
| restarted-maker-leaves-ghost-row | fixed | [restarted-maker-leaves-ghost-row.md](bugs/restarted-maker-leaves-ghost-row.md) | `crates/market/tests/market/trading/faults/listings.rs::after_a_restart_a_maker_replaces_or_empties_its_old_listing` |
| restarts-defeat-the-bar | fixed | [restarts-defeat-the-bar.md](bugs/restarts-defeat-the-bar.md) | `crates/protocol/tests/rules/rivals.rs::restarts_on_the_losing_block_do_not_put_off_the_bar` |
| restore-believes-lookalike-transfer | fixed | [restore-believes-lookalike-transfer.md](bugs/restore-believes-lookalike-transfer.md) | `crates/wallet/tests/trading/guesses.rs::a_restore_does_not_believe_a_void_transfer_that_has_kestrels_layout` |
| restore-misses-coin-before-genesis | fixed | [restore-misses-coin-before-genesis.md](bugs/restore-misses-coin-before-genesis.md) | `tests/launch/older_coin.rs::a_restore_counts_and_trades_coin_from_before_the_genesis`, `crates/wallet/tests/trading/figures/older.rs::a_restore_counts_coin_from_before_the_genesis_and_can_spend_it` |
| restore-pays-with-spent-older-coin | fixed | [restore-pays-with-spent-older-coin.md](bugs/restore-pays-with-spent-older-coin.md) | `crates/wallet/tests/trading/figures/older.rs::older_coin_is_not_spendable_before_providers_have_been_asked_for_its_spend` |
| restore-reads-remainder-as-zero | fixed | [restore-reads-remainder-as-zero.md](bugs/restore-reads-remainder-as-zero.md) | `crates/wallet/tests/trading/guesses.rs::a_strangers_remainder_on_a_change_key_is_not_restored_as_zero` |
| restore-says-nothing-found-too-early | fixed | [restore-says-nothing-found-too-early.md](bugs/restore-says-nothing-found-too-early.md) | `tests/market/slips.rs::a_restore_does_not_say_that_it_found_nothing_while_its_history_is_incomplete` |
| restored-backup-suspects-a-gap | fixed | [restored-backup-suspects-a-gap.md](bugs/restored-backup-suspects-a-gap.md) | `crates/wallet/tests/trading/guesses.rs::a_sale_whose_amount_is_only_claimed_is_no_sign_of_a_gap` |
| restored-bumped-merge-reads-conflicted | fixed | [restored-bumped-merge-reads-conflicted.md](bugs/restored-bumped-merge-reads-conflicted.md) | `crates/wallet/tests/trading/versions.rs::a_merge_or_a_cancellation_that_another_copy_has_sped_up_is_the_same_item_after_a_restore` |
| restored-bumped-payment-reads-conflicted | fixed | [restored-bumped-payment-reads-conflicted.md](bugs/restored-bumped-payment-reads-conflicted.md) | `crates/wallet/tests/trading/versions.rs::an_order_that_another_copy_has_sped_up_is_the_same_item_after_a_restore` |
| restored-copy-misses-own-rows | fixed | [restored-copy-misses-own-rows.md](bugs/restored-copy-misses-own-rows.md) | `crates/market/tests/market/trading/faults/listings.rs::a_restored_wallet_knows_its_bid_on_any_of_its_coins` |
| restored-desk-exports-sweep-as-income | fixed | [restored-desk-exports-sweep-as-income.md](bugs/restored-desk-exports-sweep-as-income.md) | `crates/wallet/tests/trading/feed.rs::a_copy_that_lacks_the_addresses_of_a_sweep_says_so_and_lists_no_trade` |
| restored-desk-freezes-at-each-command | fixed | [restored-desk-freezes-at-each-command.md](bugs/restored-desk-freezes-at-each-command.md) | `crates/wallet/tests/trading/work.rs::a_restored_desk_reads_each_swept_deposit_once` |
| restored-issuer-suspects-a-gap | fixed | [restored-issuer-suspects-a-gap.md](bugs/restored-issuer-suspects-a-gap.md) | `crates/wallet/tests/trading/repeats.rs::only_the_genesis_may_lack_the_parents_of_its_change` |
| restored-offer-stays-cancelling | fixed | [restored-offer-stays-cancelling.md](bugs/restored-offer-stays-cancelling.md) | `crates/wallet/tests/trading/lost_cancellations.rs::a_restored_wallet_makes_again_the_cancellation_that_a_fork_has_dropped` |
| restored-payment-cannot-be-cancelled | fixed | [restored-payment-cannot-be-cancelled.md](bugs/restored-payment-cannot-be-cancelled.md) | `crates/wallet/tests/trading/dropped.rs::a_dropped_order_of_a_lost_copy_is_not_sent_and_can_be_cancelled` |
| restored-reattach-reads-as-offer | fixed | [restored-reattach-reads-as-offer.md](bugs/restored-reattach-reads-as-offer.md) | `crates/wallet/tests/trading/guesses.rs::a_reattached_lot_is_not_restored_as_an_open_offer` |
| restored-seller-takes-no-key | fixed | [restored-seller-takes-no-key.md](bugs/restored-seller-takes-no-key.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_whose_only_provider_hides_something_takes_a_new_key_in_the_end`, `crates/wallet/tests/trading/repeats.rs::a_sale_to_a_quote_is_no_sign_of_a_gap` |
| restored-sweep-reads-conflicted | fixed | [restored-sweep-reads-conflicted.md](bugs/restored-sweep-reads-conflicted.md) | `crates/wallet/tests/trading/versions.rs::a_restored_wallets_sweep_keeps_its_item_if_a_fork_mines_its_other_version` |
| resume-ignores-allow-crossing-while-unsynced | fixed | [resume-ignores-allow-crossing-while-unsynced.md](bugs/resume-ignores-allow-crossing-while-unsynced.md) | `crates/market/tests/market/trading/waits.rs::a_resume_that_may_cross_needs_no_synced_node` |
| resume-reply-breaks-its-schema | fixed | [resume-reply-breaks-its-schema.md](bugs/resume-reply-breaks-its-schema.md) | `crates/provider/tests/together/api.rs`, in the test of the OpenAPI file |
| resume-with-index-repeats-address | fixed | [resume-with-index-repeats-address.md](bugs/resume-with-index-repeats-address.md) | `crates/wallet/tests/trading/addresses.rs::a_copy_that_resumes_as_it_shows_an_old_invoice_gives_no_payer_the_originals_usual_address` |
| resumed-copy-gives-usual-address-to-payer | fixed | [resumed-copy-gives-usual-address-to-payer.md](bugs/resumed-copy-gives-usual-address-to-payer.md) | `crates/wallet/tests/trading/addresses.rs::a_copy_that_resumes_after_the_last_invoice_gives_no_payer_the_originals_usual_address` |
| resumed-order-trusts-shortlists | fixed | [resumed-order-trusts-shortlists.md](bugs/resumed-order-trusts-shortlists.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_over_a_lot_that_is_too_large_for_the_shortlists`, `crates/market/tests/market/trading/limit_orders/checks.rs::peers_that_withhold_the_book_keep_no_rest_from_being_listed` |
| resumed-quotes-cross-each-other | fixed | [resumed-quotes-cross-each-other.md](bugs/resumed-quotes-cross-each-other.md) | `tests/market/crossing.rs::quotes_that_are_resumed_together_are_compared_with_each_other` |
| resumed-wallet-gives-usual-address-as-fresh | fixed | [resumed-wallet-gives-usual-address-as-fresh.md](bugs/resumed-wallet-gives-usual-address-as-fresh.md) | `crates/wallet/tests/trading/addresses.rs::a_copy_gives_no_payer_the_usual_address_that_followed_a_labelled_one` |
| retracted-rejection-hides-later-ones | fixed | [retracted-rejection-hides-later-ones.md](bugs/retracted-rejection-hides-later-ones.md) | `crates/protocol/tests/rules/false_dissents.rs::a_rejection_that_the_full_node_has_taken_back_hides_no_later_one` |
| retried-command-has-no-key | fixed | [retried-command-has-no-key.md](bugs/retried-command-has-no-key.md) | `tests/market/slips.rs::a_command_whose_keys_coin_was_taken_still_prints_a_key_for_its_lost_reply` |
| returned-offer-crosses-own-bid | fixed | [returned-offer-crosses-own-bid.md](bugs/returned-offer-crosses-own-bid.md) | `tests/market/crossing.rs::a_bid_above_its_makers_taken_offer_is_listed_only_once_that_sale_is_mined` |
| returned-order-is-not-withheld | fixed | [returned-order-is-not-withheld.md](bugs/returned-order-is-not-withheld.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| returned-provider-hides-pause | fixed | [returned-provider-hides-pause.md](bugs/returned-provider-hides-pause.md) | `crates/protocol/tests/rules/pauses.rs::a_provider_that_was_down_before_a_pause_does_not_hide_it` |
| returned-provider-left-unasked | fixed | [returned-provider-left-unasked.md](bugs/returned-provider-left-unasked.md) | `crates/protocol/tests/rules/crowds.rs::a_provider_that_returns_and_that_relays_hide_is_asked_at_every_missed_heartbeat` |
| returned-quote-crosses-own-bid | fixed | [returned-quote-crosses-own-bid.md](bugs/returned-quote-crosses-own-bid.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::what_a_failed_fill_gives_back_waits_while_it_would_cross_its_makers_newer_bid` |
| returned-quote-takes-another-items-time | fixed | [returned-quote-takes-another-items-time.md](bugs/returned-quote-takes-another-items-time.md) | `crates/wallet/tests/trading/quotes.rs::a_quote_that_a_refused_fill_has_brought_back_has_the_time_of_its_listing` |
| returning-provider-ends-quotes | fixed | [returning-provider-ends-quotes.md](bugs/returning-provider-ends-quotes.md) | `crates/market/tests/market/trading/restarts.rs::a_restart_pauses_a_quote_until_its_owner_resumes_or_changes_it` |
| returning-provider-holds-coin-total | fixed | [returning-provider-holds-coin-total.md](bugs/returning-provider-holds-coin-total.md) | `crates/wallet/tests/trading/figures/rebuilding.rs::a_provider_that_returns_without_its_index_holds_no_total`, `crates/wallet/tests/trading/figures/long_gaps.rs::a_provider_that_returns_without_its_index_holds_no_total_for_long` |
| returning-providers-abstain-on-every-block | fixed | [returning-providers-abstain-on-every-block.md](bugs/returning-providers-abstain-on-every-block.md) | `crates/protocol/tests/rules/noes.rs::absent_providers_that_return_with_a_new_block_do_not_abstain_while_its_header_comes` |
| returning-relay-forgets-restaking-sheet | fixed | [returning-relay-forgets-restaking-sheet.md](bugs/returning-relay-forgets-restaking-sheet.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_relay_that_read_the_best_rows_before_the_first_look_waits_for_a_sheet_among_them` |
| reused-address-goes-by-height | fixed | [reused-address-goes-by-height.md](bugs/reused-address-goes-by-height.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid`, since [no address is given twice](one-payer-per-address.md) any more |
| reused-address-merges-two-payers | fixed | [reused-address-merges-two-payers.md](bugs/reused-address-merges-two-payers.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid` |
| revived-item-is-silent-while-raced | fixed | [revived-item-is-silent-while-raced.md](bugs/revived-item-is-silent-while-raced.md) | `crates/wallet/tests/trading/cancelling.rs::a_revived_purchase_says_so_while_a_later_order_races_it` |
| revived-item-outlives-its-ancestor | fixed | [revived-item-outlives-its-ancestor.md](bugs/revived-item-outlives-its-ancestor.md) | `crates/wallet/tests/trading/ancestors.rs::a_purchase_that_a_fork_has_revived_ends_if_that_fork_has_replaced_its_ancestor` |
| revived-lots-read-listed | fixed | [revived-lots-read-listed.md](bugs/revived-lots-read-listed.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_makes_up_for_lots_that_a_fork_has_brought_back` |
| revived-split-freezes-stock | fixed | [revived-split-freezes-stock.md](bugs/revived-split-freezes-stock.md) | `crates/wallet/tests/trading/making.rs::a_split_of_the_stock_is_sent_again_once_a_fork_has_brought_its_deposit_back` |
| revived-swap-is-silent-beside-a-lost-rival | fixed | [revived-swap-is-silent-beside-a-lost-rival.md](bugs/revived-swap-is-silent-beside-a-lost-rival.md) | `crates/wallet/tests/trading/random.rs::a_swap_that_a_fork_has_revived_says_so_if_providers_lack_its_rival` |
| revocation-makes-order-read-untraded | fixed | [revocation-makes-order-read-untraded.md](bugs/revocation-makes-order-read-untraded.md) | `crates/wallet/tests/trading/revoked.rs::a_limit_order_counts_what_it_has_bought_and_spent_when_its_amounts_go` |
| revoked-archive-is-signed-as-correction | fixed | [revoked-archive-is-signed-as-correction.md](bugs/revoked-archive-is-signed-as-correction.md) | `tests/operator/downloads.rs::a_package_from_before_a_revocation_is_not_signed_as_the_correction` |
| revoked-phone-loses-its-dialog | fixed | [revoked-phone-loses-its-dialog.md](bugs/revoked-phone-loses-its-dialog.md) | `tests/page/phone.js` |
| revoked-release-stays-in-history | fixed | [revoked-release-stays-in-history.md](bugs/revoked-release-stays-in-history.md) | `crates/wallet/tests/trading/revoked.rs::amounts_that_a_revoked_release_gave_go_with_it`, `crates/wallet/tests/trading/revoked.rs::a_transfer_that_was_signed_on_a_revoked_release_vouches_for_no_amount`, `crates/wallet/tests/trading/revoked.rs::so_do_such_tokens_that_were_all_passed_on` |
| revoked-release-wins-a-dispute | fixed | [revoked-release-wins-a-dispute.md](bugs/revoked-release-wins-a-dispute.md) | `crates/protocol/tests/rules/disputes.rs::a_liar_undoes_no_shown_block_with_the_signatures_of_a_revoked_release` |
| revoked-token-goes-on-trading | fixed | [revoked-token-goes-on-trading.md](bugs/revoked-token-goes-on-trading.md) | `tests/market/revoking.rs::orders_that_wait_for_a_maker_or_for_their_turn_end_with_their_token` |
| risen-round-trip-keeps-small-window | fixed | [risen-round-trip-keeps-small-window.md](bugs/risen-round-trip-keeps-small-window.md) | `crates/protocol/tests/rules/long_answers.rs::a_fetch_speeds_up_after_the_round_trip_has_grown_long` |
| root-keys-erase-the-signed-roster | fixed | [root-keys-erase-the-signed-roster.md](bugs/root-keys-erase-the-signed-roster.md) | `tests/operator/keys.rs::nodes_with_the_earlier_file_still_follow_a_network_that_has_got_root_keys` |
| root-keys-silence-the-monitors | fixed | [root-keys-silence-the-monitors.md](bugs/root-keys-silence-the-monitors.md) | `tests/operator/keys.rs::nodes_with_the_earlier_file_still_follow_a_network_that_has_got_root_keys` |
| roster-change-asks-wrong-provider | fixed | [roster-change-asks-wrong-provider.md](bugs/roster-change-asks-wrong-provider.md) | `crates/provider/tests/together/roster.rs::a_call_reaches_the_provider_that_was_meant_while_a_node_changes_roster` |
| roster-change-collapses-fleet | fixed | [roster-change-collapses-fleet.md](bugs/roster-change-collapses-fleet.md) | `crates/protocol/tests/rules/gate.rs::a_new_roster_costs_no_dial` |
| roster-change-leaves-one-voter | fixed | [roster-change-leaves-one-voter.md](bugs/roster-change-leaves-one-voter.md) | `crates/provider/tests/together/roster.rs::no_node_confirms_an_invalid_block_for_having_lost_its_providers_to_a_new_roster` |
| rounds-never-find-witnesses | fixed | [rounds-never-find-witnesses.md](bugs/rounds-never-find-witnesses.md) | `crates/protocol/tests/rules/splits.rs::providers_that_keep_returning_do_not_make_rounds_repeat_for_ever` |
| routes-disagree-during-repair | fixed | [routes-disagree-during-repair.md](bugs/routes-disagree-during-repair.md) | `crates/node/src/view.rs::a_read_that_meets_damage_during_a_repair_gives_the_reason_of_the_status` |
| run-ends-before-restore | fixed | [run-ends-before-restore.md](bugs/run-ends-before-restore.md) | `tests/lab_run.rs::copies_of_a_wallet_and_old_folders_give_right_figures_or_none` |
| run-proofs-false-keeps-proofs | fixed | [run-proofs-false-keeps-proofs.md](bugs/run-proofs-false-keeps-proofs.md) | `crates/protocol/tests/rules/disputes.rs::a_node_that_restarts_with_proofs_off_goes_back_below_those_that_it_took` |
| running-copy-relists-withdrawn-quote | fixed | [running-copy-relists-withdrawn-quote.md](bugs/running-copy-relists-withdrawn-quote.md) | `crates/market/tests/market/trading/restarts.rs::a_copy_that_runs_beside_the_maker_never_lists_a_withdrawn_quote` |
| running-copy-repeats-pooled-key | fixed | [running-copy-repeats-pooled-key.md](bugs/running-copy-repeats-pooled-key.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| sale-before-its-opening-has-two-items | fixed | [sale-before-its-opening-has-two-items.md](bugs/sale-before-its-opening-has-two-items.md) | `crates/wallet/tests/trading/random.rs::a_sale_has_one_item_if_it_is_found_before_another_copys_version_of_its_opening` |
| same-txid-offer-has-two-prices | fixed | [same-txid-offer-has-two-prices.md](bugs/same-txid-offer-has-two-prices.md) | `crates/wallet/tests/trading/versions.rs::offers_of_one_lot_at_two_prices_are_two_orders_though_neither_has_a_key` |
| saved-acceptance-silences-stop | fixed | [saved-acceptance-silences-stop.md](bugs/saved-acceptance-silences-stop.md) | `crates/wallet/tests/trading/quotes.rs::an_acceptance_that_has_ended_a_refusal_counts_in_no_later_run` |
| saved-snapshot-path-stops-provider | fixed | [saved-snapshot-path-stops-provider.md](bugs/saved-snapshot-path-stops-provider.md) | `tests/operator/init.rs::a_provider_takes_the_snapshot_beside_the_newest_network_file_and_then_needs_neither_folder` |
| saved-words-restore-another-wallet | fixed | [saved-words-restore-another-wallet.md](bugs/saved-words-restore-another-wallet.md) | `crates/wallet/tests/words.rs::a_layout_that_misleads_never_gives_another_wallet` |
| scaled-monitors-lose-the-chain | fixed | [scaled-monitors-lose-the-chain.md](bugs/scaled-monitors-lose-the-chain.md) | `lab/model/tests/monitors.rs::a_scaled_monitor_keeps_up_on_a_line_that_has_room_for_its_callers`, and `crates/protocol/tests/rules/monitors.rs::a_large_fleet_leaves_monitors_that_are_behind_alone_until_relays_bring_their_roots`. For the whole case, run `scaled-wake-30` in the model with `scale = 600` and `--nodes 1000 --size full`, which takes 3 minutes |
| searched-signers-order-falsifies-pending | fixed | [searched-signers-order-falsifies-pending.md](bugs/searched-signers-order-falsifies-pending.md) | `crates/wallet/tests/trading/watching.rs::a_signers_orders_that_only_the_search_found_count_after_a_fork` |
| second-autostart-drops-the-proxy | fixed | [second-autostart-drops-the-proxy.md](bugs/second-autostart-drops-the-proxy.md) | `tests/operator/installed.rs::a_second_autostart_keeps_the_settings_file_of_the_first` |
| second-cancel-of-limit-order-does-nothing | fixed | [second-cancel-of-limit-order-does-nothing.md](bugs/second-cancel-of-limit-order-does-nothing.md) | `crates/wallet/tests/trading/cancelling.rs::a_limit_order_whose_cancellations_are_refused_is_cancelled_again_at_a_higher_rate` and `crates/wallet/tests/trading/kinds.rs::cancellations_of_several_offers_keep_every_rule` |
| second-dropped-transfer-cannot-be-cancelled | fixed | [second-dropped-transfer-cannot-be-cancelled.md](bugs/second-dropped-transfer-cannot-be-cancelled.md) | `crates/wallet/tests/trading/dropped.rs::the_second_of_two_chained_transfers_can_be_cancelled_alone` |
| second-key-replacement-destroys-old-key | fixed | [second-key-replacement-destroys-old-key.md](bugs/second-key-replacement-destroys-old-key.md) | `tests/operator/keys.rs::a_second_replacement_overwrites_no_key_that_the_first_has_kept` |
| second-lap-restore-repeats-awaited-address | fixed | [second-lap-restore-repeats-awaited-address.md](bugs/second-lap-restore-repeats-awaited-address.md) | `crates/wallet/tests/trading/addresses.rs::no_address_comes_again_however_it_is_paid` and `no_invoices_address_is_given_again_across_payments_forks_and_restores` |
| second-move-is-not-learnt | fixed | [second-move-is-not-learnt.md](bugs/second-move-is-not-learnt.md) | `crates/node/src/services/roster/book.rs::a_provider_moves_only_itself_only_forward_and_not_too_often` |
| second-node-takes-ipv4-callers | fixed | [second-node-takes-ipv4-callers.md](bugs/second-node-takes-ipv4-callers.md) | `crates/node/src/net/mod.rs::ipv4_alone_stands_in_for_a_missing_ipv6_and_not_for_a_port_in_use` |
| second-offer-takes-the-fallbacks-coin | fixed | [second-offer-takes-the-fallbacks-coin.md](bugs/second-offer-takes-the-fallbacks-coin.md) | `crates/wallet/tests/trading/random_payments.rs::a_locked_wallet_ends_two_offers_whose_cancellations_one_order_has_replaced` |
| second-order-takes-losers-coins | fixed | [second-order-takes-losers-coins.md](bugs/second-order-takes-losers-coins.md) | `crates/market/tests/market/trading/losers.rs::a_second_order_leaves_a_loser_its_coins`, `crates/market/tests/market/trading/losers.rs::a_second_order_waits_for_the_change_of_a_loser_that_has_the_only_large_coin`, `crates/market/tests/market/trading/losers.rs::an_offer_that_is_taken_by_its_text_in_mid_race_is_paid_with_other_coins` |
| second-put-back-skips-events | fixed | [second-put-back-skips-events.md](bugs/second-put-back-skips-events.md) | `crates/wallet/tests/trading/disk_faults.rs::two_copies_of_a_wallet_that_was_just_restored_share_no_event_number` |
| second-raise-understates-fees | fixed | [second-raise-understates-fees.md](bugs/second-raise-understates-fees.md) | `crates/wallet/tests/trading/fees.rs::the_fees_in_all_count_every_child_that_pays_for_an_item_and_no_other_payment` |
| second-restore-ends-makers-quote | fixed | [second-restore-ends-makers-quote.md](bugs/second-restore-ends-makers-quote.md) | `crates/market/tests/market/trading/restarts.rs::a_second_restore_in_one_run_leaves_the_makers_quote_alone` |
| second-take-key-reads-unknown | fixed | [second-take-key-reads-unknown.md](bugs/second-take-key-reads-unknown.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_answers_a_second_key_for_an_offer_with_its_mined_purchase` |
| second-take-previews-new-purchase | fixed | [second-take-previews-new-purchase.md](bugs/second-take-previews-new-purchase.md) | `crates/wallet/tests/trading/preview_keys.rs::a_second_take_previews_the_first_purchase_and_keeps_to_what_was_agreed`, `crates/wallet/tests/trading/preview_keys.rs::a_preview_with_a_key_shows_what_that_key_now_costs` |
| second-taking-key-reads-reused | fixed | [second-taking-key-reads-reused.md](bugs/second-taking-key-reads-reused.md) | `crates/wallet/tests/trading/orders.rs::the_key_of_an_offers_second_taking_holds_at_any_fee_rate` |
| send-all-strands-old-offer | fixed | [send-all-strands-old-offer.md](bugs/send-all-strands-old-offer.md) | `crates/wallet/tests/trading/upgrading.rs::no_order_takes_the_last_coin_for_cancelling_an_offer_with_no_reserve` |
| share-without-folder-sync | fixed | [share-without-folder-sync.md](bugs/share-without-folder-sync.md) | `crates/os/src/unix.rs::a_folder_that_has_no_sync_is_passed_over_and_one_whose_sync_failed_is_not` |
| shared-stock-shows-false-depth | fixed | [shared-stock-shows-false-depth.md](bugs/shared-stock-shows-false-depth.md) | `crates/market/tests/market/trading/faults/listings.rs::quotes_that_share_a_stock_show_it_once_and_trade_what_their_preview_showed` |
| sheets-lose-a-withdrawal | fixed | [sheets-lose-a-withdrawal.md](bugs/sheets-lose-a-withdrawal.md) | `crates/market/tests/market/trading/restarts.rs::a_folder_that_is_put_back_lists_no_quote_that_was_withdrawn_or_changed_since`, `tests/market/providers.rs::a_disk_image_that_is_put_back_lists_no_withdrawn_quote` |
| short-link-is-called-too-long | fixed | [short-link-is-called-too-long.md](bugs/short-link-is-called-too-long.md) | `crates/wallet/src/intents/link.rs::a_pasted_link_reads_like_a_clean_one`, `a_link_that_could_pay_the_wrong_thing_is_refused` |
| shorter-fork-leaves-dead-deposit-final | fixed | [shorter-fork-leaves-dead-deposit-final.md](bugs/shorter-fork-leaves-dead-deposit-final.md) | `crates/wallet/tests/trading/figures/shorter_forks.rs::a_shorter_fork_takes_its_deposit_out_of_the_history` |
| shorter-fork-stops-every-search | fixed | [shorter-fork-stops-every-search.md](bugs/shorter-fork-stops-every-search.md) | `crates/provider/src/index/tests.rs::the_index_is_whole_after_forks_that_are_longer_or_shorter` |
| shorter-heavier-deep-fork | fixed | [shorter-heavier-deep-fork.md](bugs/shorter-heavier-deep-fork.md) | `crates/protocol/tests/rules/deep_forks.rs::a_heavier_branch_is_followed_though_it_ends_below_the_headers_in_memory` |
| shortfall-blames-offers | fixed | [shortfall-blames-offers.md](bugs/shortfall-blames-offers.md) | `crates/wallet/tests/trading/telling.rs::a_shortfall_names_only_what_really_holds_funds` |
| shortlists-fill-providers-lines | fixed | [shortlists-fill-providers-lines.md](bugs/shortlists-fill-providers-lines.md) | `crates/market/tests/market/shortlists.rs::a_preview_and_its_order_ask_providers_once_and_get_each_listing_once_at_most` |
| shrunken-row-stops-order | fixed | [shrunken-row-stops-order.md](bugs/shrunken-row-stops-order.md) | `crates/market/tests/market/trading/faults/listings.rs::an_order_whose_first_row_has_shrunk_goes_on_with_what_was_agreed_of_the_others` |
| shunned-relay-is-never-forgiven | fixed | [shunned-relay-is-never-forgiven.md](bugs/shunned-relay-is-never-forgiven.md) | `crates/protocol/tests/rules/swarm.rs::an_expelled_relay_is_dialled_again_only_after_ten_minutes` |
| shut-out-fill-stays-pending | fixed | [shut-out-fill-stays-pending.md](bugs/shut-out-fill-stays-pending.md) | `crates/wallet/tests/trading/second_orders.rs::a_fill_whose_coin_a_later_fill_has_taken_says_so_and_gives_its_amount_back` |
| sideways-flips-without-bound | fixed | [sideways-flips-without-bound.md](bugs/sideways-flips-without-bound.md) | `crates/protocol/tests/rules/false_dissents.rs::a_provider_that_backs_two_rival_blocks_by_turns_leaves_a_node_at_their_parent` |
| signed-ignores-named-order | fixed | [signed-ignores-named-order.md](bugs/signed-ignores-named-order.md) | `crates/wallet/tests/trading/watching.rs::a_placed_orders_psbts_do_not_pass_for_those_of_an_order_that_waits_no_more` |
| signer-misstates-total-beside-own-offer | fixed | [signer-misstates-total-beside-own-offer.md](bugs/signer-misstates-total-beside-own-offer.md) | `crates/wallet/tests/trading/watching.rs::the_signer_does_not_take_the_wallets_own_offer_for_a_strangers` |
| signer-omits-void-payment | fixed | [signer-omits-void-payment.md](bugs/signer-omits-void-payment.md) | `crates/wallet/tests/trading/watching.rs::the_signer_says_that_a_payment_which_counts_out_too_many_tokens_detaches_them` |
| signer-prints-file-names-escapes | fixed | [signer-prints-file-names-escapes.md](bugs/signer-prints-file-names-escapes.md) | `tests/launch/outside_signers.rs::kestrel_signs_on_a_machine_with_no_network` |
| signer-sent-order-is-called-a-copys | fixed | [signer-sent-order-is-called-a-copys.md](bugs/signer-sent-order-is-called-a-copys.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| signer-sent-order-is-half-recorded | fixed | [signer-sent-order-is-half-recorded.md](bugs/signer-sent-order-is-half-recorded.md) | `crates/wallet/tests/trading/watching.rs::an_order_that_its_signer_has_sent_is_recorded_like_any_other` |
| signers-old-transaction-lacks-its-key | fixed | [signers-old-transaction-lacks-its-key.md](bugs/signers-old-transaction-lacks-its-key.md) | `crates/wallet/tests/trading/watching.rs::a_bare_key_gives_the_item_of_a_signers_transaction_that_was_never_tied_to_it` |
| silent-dissenters-are-forgotten | fixed | [silent-dissenters-are-forgotten.md](bugs/silent-dissenters-are-forgotten.md) | `crates/protocol/tests/rules/noes.rs::no_silence_sleep_or_restart_ends_a_no`, `crates/protocol/tests/rules/noes.rs::one_no_holds_a_minoritys_block_until_two_lie_on_it` |
| silent-liar-delays-restored-tokens | fixed | [silent-liar-delays-restored-tokens.md](bugs/silent-liar-delays-restored-tokens.md) | `crates/wallet/tests/trading/figures/liars.rs::a_silent_provider_with_a_false_commitment_delays_no_restored_tokens` |
| silent-liar-holds-restored-tokens | fixed | [silent-liar-holds-restored-tokens.md](bugs/silent-liar-holds-restored-tokens.md) | `crates/wallet/tests/trading/figures/liars.rs::no_provider_holds_the_coin_total_of_a_wallet_with_a_long_search`, `crates/wallet/tests/trading/figures/liars.rs::coin_comes_right_in_the_end_beside_a_provider_that_never_answers` |
| silent-outage-uses-up-a-round | fixed | [silent-outage-uses-up-a-round.md](bugs/silent-outage-uses-up-a-round.md) | `crates/protocol/tests/rules/outages.rs::a_line_that_goes_silent_after_the_first_answers_costs_no_provider_its_say`, `crates/protocol/tests/rules/outages.rs::a_firewall_that_swallows_dials_lets_no_minority_carry_a_block` |
| silent-provider-costs-whole-blocks | fixed | [silent-provider-costs-whole-blocks.md](bugs/silent-provider-costs-whole-blocks.md) | `crates/wallet/tests/trading/figures/short_gaps.rs::a_false_annex_on_every_block_has_only_a_few_read_whole`, `crates/wallet/tests/trading/figures/liars.rs::a_false_commitment_that_is_not_defended_has_only_a_few_blocks_read_whole` |
| silent-provider-holds-older-coin | fixed | [silent-provider-holds-older-coin.md](bugs/silent-provider-holds-older-coin.md) | `crates/wallet/tests/trading/figures/older.rs::a_silent_provider_that_commits_to_no_older_block_holds_no_metered_total` |
| sleep-leaves-list-half-paid | fixed | [sleep-leaves-list-half-paid.md](bugs/sleep-leaves-list-half-paid.md) | `crates/wallet/tests/trading/batches.rs::a_list_is_signed_whole_or_not_at_all_whenever_the_node_loses_its_sync` and `a_restore_that_finds_only_the_start_of_a_list_says_how_to_pay_the_rest_once` |
| sleep-or-restart-forgets-dissents | fixed | [sleep-or-restart-forgets-dissents.md](bugs/sleep-or-restart-forgets-dissents.md) | `crates/protocol/tests/rules/noes.rs::no_silence_sleep_or_restart_ends_a_no`, `crates/protocol/tests/rules/noes.rs::a_providers_later_word_ends_its_no_and_an_earlier_one_does_not`, `crates/node/src/driver/votes.rs::a_record_that_is_outdated_or_unreadable_is_loaded_as_incomplete` |
| sleep-uses-up-providers-patience | fixed | [sleep-uses-up-providers-patience.md](bugs/sleep-uses-up-providers-patience.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::a_sleep_uses_up_none_of_a_providers_time` |
| sleeping-makers-fail-purchase | fixed | [sleeping-makers-fail-purchase.md](bugs/sleeping-makers-fail-purchase.md) | `crates/market/tests/market/trading/faults/silence.rs::an_order_that_sleeping_makers_have_used_up_says_whether_rows_are_left` |
| sleeping-makers-use-up-first-order | fixed | [sleeping-makers-use-up-first-order.md](bugs/sleeping-makers-use-up-first-order.md) | `crates/market/tests/market/trading/faults/silence.rs::a_first_order_gets_past_three_sleeping_makers` |
| slow-clock-revives-blame | fixed | [slow-clock-revives-blame.md](bugs/slow-clock-revives-blame.md) | `crates/protocol/tests/rules/main.rs::a_restart_keeps_a_blame_for_its_term_and_a_clock_that_is_set_back_revives_none` |
| slow-dials-cannot-outvote-a-no | fixed | [slow-dials-cannot-outvote-a-no.md](bugs/slow-dials-cannot-outvote-a-no.md) | `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_on_a_line_that_makes_every_dial_slow`, `crates/protocol/tests/rules/splits.rs::backers_outvote_a_no_at_once_although_one_is_far_slower_to_dial`, `crates/protocol/tests/rules/splits.rs::backers_that_go_on_taking_turns_are_never_believed`, `crates/protocol/tests/rules/splits.rs::backers_that_take_turns_are_never_believed_however_they_time_their_dials` |
| slow-disk-cuts-maker-off | fixed | [slow-disk-cuts-maker-off.md](bugs/slow-disk-cuts-maker-off.md) | `crates/market/tests/market/trading/faults/hosts.rs::a_maker_whose_calls_leave_late_can_be_traded_with` |
| slow-full-node-leaves-deposit-open | fixed | [slow-full-node-leaves-deposit-open.md](bugs/slow-full-node-leaves-deposit-open.md) | `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_though_a_slow_provider_reads_few_abandoned_blocks_for_each_call` |
| slow-full-node-stalls-provider | fixed | [slow-full-node-stalls-provider.md](bugs/slow-full-node-stalls-provider.md) | `crates/protocol/tests/rules/signing.rs::a_provider_waits_for_its_full_nodes_headers_longer_than_for_a_strangers` |
| slow-full-node-unsyncs-nodes | fixed | [slow-full-node-unsyncs-nodes.md](bugs/slow-full-node-unsyncs-nodes.md) | `crates/protocol/tests/rules/rounds.rs::a_provider_that_holds_nonces_for_its_slow_full_node_keeps_a_node_synced`, `crates/protocol/tests/rules/signing.rs::a_nonce_is_answered_from_the_tip_that_the_full_node_has_now` |
| slow-heavier-branch-is-never-fetched | fixed | [slow-heavier-branch-is-never-fetched.md](bugs/slow-heavier-branch-is-never-fetched.md) | `crates/protocol/tests/rules/deep_forks.rs::one_provider_proves_a_branch_that_is_lighter_for_thousands_of_blocks` |
| slow-helper-keeps-a-long-search | fixed | [slow-helper-keeps-a-long-search.md](bugs/slow-helper-keeps-a-long-search.md) | `crates/wallet/tests/trading/figures/unhelpful.rs::a_slow_helper_gives_way_to_a_quick_one` |
| slow-liar-holds-long-gap | fixed | [slow-liar-holds-long-gap.md](bugs/slow-liar-holds-long-gap.md) | `crates/wallet/tests/trading/figures/monitored.rs::a_liar_that_opens_its_root_slowly_holds_no_total_beside_a_root_of_all_monitors`, `crates/wallet/tests/trading/figures/monitored.rs::a_provider_that_no_monitor_has_timed_holds_no_wake_beside_a_root_of_all_monitors`, `crates/wallet/tests/trading/figures/monitored.rs::all_monitors_hide_nothing_in_a_short_gap_or_beside_a_minority_or_a_prompt_provider` |
| slow-liar-keeps-clock-offset | fixed | [slow-liar-keeps-clock-offset.md](bugs/slow-liar-keeps-clock-offset.md) | `crates/protocol/tests/rules/age.rs::one_slow_liar_keeps_no_offset_by_which_to_pass_off_an_old_tip_later` |
| slow-maker-lets-rest-cross | fixed | [slow-maker-lets-rest-cross.md](bugs/slow-maker-lets-rest-cross.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::no_rest_is_listed_across_a_maker_that_has_missed_a_call` |
| slow-provider-makes-restore-spin-for-good | fixed | [slow-provider-makes-restore-spin-for-good.md](bugs/slow-provider-makes-restore-spin-for-good.md) | `crates/wallet/tests/trading/figures/costs.rs::a_slow_provider_brings_a_restore_through_any_number_of_older_tables` |
| slow-provider-signs-short-digest | fixed | [slow-provider-signs-short-digest.md](bugs/slow-provider-signs-short-digest.md) | `crates/provider/tests/together/roots.rs::a_provider_with_a_slow_full_node_signs_the_same_root_as_another` |
| slow-resolver-keeps-node-unsynced | fixed | [slow-resolver-keeps-node-unsynced.md](bugs/slow-resolver-keeps-node-unsynced.md) | `crates/node/src/net/dial/resolver.rs::a_late_answer_serves_later_dials_until_a_newer_one_comes` |
| slow-search-announces-kept-deposit-reorged | fixed | [slow-search-announces-kept-deposit-reorged.md](bugs/slow-search-announces-kept-deposit-reorged.md) | `crates/wallet/tests/trading/figures/forks.rs::slow_providers_cause_no_event_for_what_an_unread_fork_has_kept_beside_what_it_removed`, `crates/wallet/tests/trading/figures/forks.rs::a_quick_liar_that_the_ledger_belies_takes_no_history_off_the_old_chain`, `crates/wallet/tests/trading/figures/forks.rs::a_rescan_or_a_restored_backup_has_no_event_for_what_an_unread_fork_has_kept` |
| slow-start-overshoots | fixed | [slow-start-overshoots.md](bugs/slow-start-overshoots.md) | `crates/node/src/net/quic/tests.rs::random_loss_costs_a_download_little_and_the_line_is_not_flooded` |
| slow-streams-fill-memory | fixed | [slow-streams-fill-memory.md](bugs/slow-streams-fill-memory.md) | `crates/wallet/tests/trading/work.rs::a_stream_that_is_far_behind_gets_every_event_a_few_at_a_time` |
| small-lots-cut-market-order | fixed | [small-lots-cut-market-order.md](bugs/small-lots-cut-market-order.md) | `crates/market/tests/market/shortlists.rs::small_lots_at_the_top_of_the_book_leave_an_order_the_swaps_to_finish` |
| small-rows-hide-crossed-bid | fixed | [small-rows-hide-crossed-bid.md](bugs/small-rows-hide-crossed-bid.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::no_ladder_of_small_bids_hides_a_large_one_from_a_new_ask` |
| snapshot-after-damage-is-lost | fixed | [snapshot-after-damage-is-lost.md](bugs/snapshot-after-damage-is-lost.md) | `lab/model/tests/model.rs::a_snapshot_that_a_node_calls_complete_after_damage_outlasts_a_crash`, `crates/store/tests/store/damage.rs::a_snapshot_that_the_store_goes_back_to_has_no_unread_damage` |
| snapshot-fetch-never-ends-on-slow-line | fixed | [snapshot-fetch-never-ends-on-slow-line.md](bugs/snapshot-fetch-never-ends-on-slow-line.md) | `crates/protocol/tests/rules/long_answers.rs::a_fetch_takes_little_more_than_its_line_needs_whatever_the_line_and_the_hosts` |
| snapshot-holds-quicker-replay | fixed | [snapshot-holds-quicker-replay.md](bugs/snapshot-holds-quicker-replay.md) | `crates/protocol/tests/rules/swarm/catching_up.rs::pieces_from_slow_relays_do_not_keep_a_node_from_asking_a_provider_for_a_block_that_they_lack` |
| sold-offer-keeps-its-old-place | fixed | [sold-offer-keeps-its-old-place.md](bugs/sold-offer-keeps-its-old-place.md) | `crates/wallet/tests/trading/telling.rs::an_offer_that_has_sold_comes_first_by_trade_and_on_no_other_page` |
| spaced-heading-skips-unit-check | fixed | [spaced-heading-skips-unit-check.md](bugs/spaced-heading-skips-unit-check.md) | `crates/wallet/tests/trading/batches.rs::a_heading_whose_columns_only_spaces_part_is_checked_for_its_unit` |
| spare-snapshot-revives-false-ledger | fixed | [spare-snapshot-revives-false-ledger.md](bugs/spare-snapshot-revives-false-ledger.md) | `crates/provider/tests/together/release/corrections.rs::a_fork_below_a_true_release_does_not_bring_back_the_false_ledger_that_it_overtook`, `crates/provider/tests/together/release/corrections.rs::a_fork_below_a_release_takes_a_node_back_to_the_true_ledger_that_it_overtook`, `crates/store/tests/store/false_release.rs::a_ledger_that_a_later_release_has_overtaken_never_passes_for_that_release`, `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes` |
| spent-allowance-stops-search-for-good | fixed | [spent-allowance-stops-search-for-good.md](bugs/spent-allowance-stops-search-for-good.md) | `crates/wallet/tests/trading/figures/costs.rs::a_search_that_has_spent_its_allowance_goes_on_at_the_allowed_rate` |
| spike-moves-order-to-dearer-row | fixed | [spike-moves-order-to-dearer-row.md](bugs/spike-moves-order-to-dearer-row.md) | `crates/market/tests/market/trading/limit_orders/refusals.rs::an_order_whose_swaps_a_fee_spike_has_dropped_takes_no_dearer_row` |
| spike-remedy-drops-limit-orders-lots | fixed | [spike-remedy-drops-limit-orders-lots.md](bugs/spike-remedy-drops-limit-orders-lots.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_places_anew_the_lots_that_a_bump_of_its_first_one_replaces` |
| split-hides-answered-tips | fixed | [split-hides-answered-tips.md](bugs/split-hides-answered-tips.md) | `crates/protocol/tests/rules/unproven.rs::a_split_just_after_the_answers_to_a_tip_round_does_not_hide_their_tips` |
| split-replaces-listed-order | fixed | [split-replaces-listed-order.md](bugs/split-replaces-listed-order.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| spoilt-ending-keeps-offer-open | fixed | [spoilt-ending-keeps-offer-open.md](bugs/spoilt-ending-keeps-offer-open.md) | `crates/wallet/tests/trading/endings.rs::no_copy_of_an_ending_is_valid_that_differs_where_the_signature_does_not_reach` |
| stale-catch-up-after-reload | fixed | [stale-catch-up-after-reload.md](bugs/stale-catch-up-after-reload.md) | `crates/provider/tests/together/release/fetching.rs::a_reload_ends_the_catch_up_that_was_under_way` |
| stale-fee-estimate | fixed | [stale-fee-estimate.md](bugs/stale-fee-estimate.md) | `crates/wallet/tests/trading/figures/totals.rs::a_withdrawn_estimate_and_that_of_a_dead_provider_leave_the_median` |
| stale-minority-is-believed | fixed | [stale-minority-is-believed.md](bugs/stale-minority-is-believed.md) | `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_lacks_a_block_of_the_nodes_own_does_not_make_it_synced`, `crates/protocol/tests/rules/stale_minority.rs::a_minority_that_two_monitors_call_behind_does_not_make_a_node_synced`, `crates/protocol/tests/rules/stale_minority.rs::a_minority_is_believed_later_if_more_providers_than_it_has_have_signed_higher_blocks`, `crates/protocol/tests/rules/stale_minority.rs::a_frozen_liar_gains_nothing_against_the_monitors_by_rejecting_the_next_block`, `crates/protocol/tests/rules/stale_minority.rs::a_provider_that_trails_and_still_moves_is_believed_only_once_it_has_caught_up` |
| stale-provider-lets-cut-off-node-sign | fixed | [stale-provider-lets-cut-off-node-sign.md](bugs/stale-provider-lets-cut-off-node-sign.md) | `crates/protocol/tests/rules/rounds.rs::a_provider_that_is_behind_is_no_contact_for_a_node_that_is_about_to_sign` |
| stale-provider-verifies-withdrawn-release | fixed | [stale-provider-verifies-withdrawn-release.md](bugs/stale-provider-verifies-withdrawn-release.md) | `tests/operator/downloads.rs::a_minority_that_missed_a_withdrawal_gets_no_release_called_good`, `crates/provider/tests/together/roster.rs::a_poll_for_notices_tells_providers_with_a_later_wire_from_silent_ones` |
| stale-psbt-pays-twice | fixed | [stale-psbt-pays-twice.md](bugs/stale-psbt-pays-twice.md) | `crates/wallet/tests/trading/watching.rs::a_bare_key_whose_psbt_has_gone_stale_pays_once_if_its_signer_sends_that` |
| stale-refusal-hides-bumped-payment | fixed | [stale-refusal-hides-bumped-payment.md](bugs/stale-refusal-hides-bumped-payment.md) | `crates/wallet/tests/trading/random_payments.rs::a_bumped_payment_is_pending_once_its_parcel_has_brought_its_refused_ancestors_back` |
| stalled-circuit-is-never-left | fixed | [stalled-circuit-is-never-left.md](bugs/stalled-circuit-is-never-left.md) | `crates/node/src/net/proxy.rs::a_call_that_is_given_up_leaves_its_circuit` |
| stalled-order-stops | fixed | [stalled-order-stops.md](bugs/stalled-order-stops.md) | `crates/market/tests/market/trading/losers.rs::an_order_whose_maker_stalls_takes_the_next_row` |
| start-after-a-kill-finds-the-lock-held | fixed | [start-after-a-kill-finds-the-lock-held.md](bugs/start-after-a-kill-finds-the-lock-held.md) | `a_start_waits_for_a_process_that_takes_a_second_to_end` in `crates/node/src/folder.rs` |
| start-config-is-lost-at-login | fixed | [start-config-is-lost-at-login.md](bugs/start-config-is-lost-at-login.md) | `tests/operator/installed.rs::the_node_that_starts_at_login_keeps_the_proxy_of_the_one_that_runs` |
| start-ignores-metered-of-running-node | fixed | [start-ignores-metered-of-running-node.md](bugs/start-ignores-metered-of-running-node.md) | `tests/operator/installed.rs::a_start_on_a_metered_line_fails_beside_a_node_that_does_not_spare_it` |
| start-ignores-proxy-of-running-node | fixed | [start-ignores-proxy-of-running-node.md](bugs/start-ignores-proxy-of-running-node.md) | `tests/operator/installed.rs::a_start_with_a_proxy_fails_beside_a_node_that_runs_without_it` |
| start-passes-stopping-node | fixed | [start-passes-stopping-node.md](bugs/start-passes-stopping-node.md) | `tests/operator/installed.rs::a_start_waits_for_a_node_that_is_stopping_and_takes_its_place` |
| start-runs-lite-node-in-providers-folder | fixed | [start-runs-lite-node-in-providers-folder.md](bugs/start-runs-lite-node-in-providers-folder.md) | `tests/operator/installed.rs::no_lite_node_takes_a_providers_folder` |
| starved-fleet-swamps-providers | fixed | [starved-fleet-swamps-providers.md](bugs/starved-fleet-swamps-providers.md) | `lab/model/tests/overload.rs::a_starved_fleet_leaves_room_on_the_providers_lines` |
| stat-error-destroys-journal-segment | fixed | [stat-error-destroys-journal-segment.md](bugs/stat-error-destroys-journal-segment.md) | `crates/store/tests/journal_copies.rs::files_that_cannot_be_examined_are_not_taken_for_missing_ones` |
| stat-error-lets-create-replace-keys | fixed | [stat-error-lets-create-replace-keys.md](bugs/stat-error-lets-create-replace-keys.md) | `crates/wallet/tests/trading/disk_faults.rs::a_wallet_is_made_or_replaced_exactly_if_the_reply_says_so_and_no_keys_are_lost` |
| status-forgets-stuck-item | fixed | [status-forgets-stuck-item.md](bugs/status-forgets-stuck-item.md) | `tests/market/news.rs::a_stuck_payment_and_a_stuck_cancellation_are_told_apart_and_with_their_remedy` |
| stolen-roster-key-certifies-invalid-block | fixed | [stolen-roster-key-certifies-invalid-block.md](bugs/stolen-roster-key-certifies-invalid-block.md) | `crates/protocol/tests/rules/votes.rs::a_roster_that_the_roster_key_has_cut_certifies_only_what_most_of_the_approved_back` |
| stop-acknowledges-unsent-payment | fixed | [stop-acknowledges-unsent-payment.md](bugs/stop-acknowledges-unsent-payment.md) | `crates/market/tests/market/trading/handover.rs::a_stop_names_an_item_that_providers_refuse_and_then_takes_no_order` |
| stop-after-sell-leaves-offer-unlisted | fixed | [stop-after-sell-leaves-offer-unlisted.md](bugs/stop-after-sell-leaves-offer-unlisted.md) | `crates/market/tests/market/trading/handover.rs::a_stop_waits_until_providers_have_a_new_offer_or_names_its_item` |
| stop-hangs-beside-waiting-start | fixed | [stop-hangs-beside-waiting-start.md](bugs/stop-hangs-beside-waiting-start.md) | `tests/operator/installed.rs::a_stop_ends_although_a_start_takes_its_nodes_place` |
| stop-passes-refused-cancellation-as-delivered | fixed | [stop-passes-refused-cancellation-as-delivered.md](bugs/stop-passes-refused-cancellation-as-delivered.md) | `crates/market/tests/market/trading/handover.rs::a_stop_names_an_item_that_providers_refuse_and_then_takes_no_order` |
| stop-skips-slow-honest-provider | fixed | [stop-skips-slow-honest-provider.md](bugs/stop-skips-slow-honest-provider.md) | `crates/messages/src/submitter.rs::a_slow_provider_is_awaited_after_most_have_accepted` |
| stopped-fill-is-quoted-again | fixed | [stopped-fill-is-quoted-again.md](bugs/stopped-fill-is-quoted-again.md) | `crates/wallet/tests/trading/quotes.rs::a_fill_that_its_maker_was_told_to_order_again_does_not_return_to_its_quote` |
| stopped-item-advises-needless-cancellation | fixed | [stopped-item-advises-needless-cancellation.md](bugs/stopped-item-advises-needless-cancellation.md) | `crates/wallet/tests/trading/cancelling.rs::a_stopped_item_advises_no_cancellation_while_that_of_its_parent_is_on_its_way_back`, `crates/wallet/tests/trading/random.rs::a_revived_swap_says_so_if_providers_refuse_the_order_that_has_taken_its_coin` |
| stopped-item-still-confirms | fixed | [stopped-item-still-confirms.md](bugs/stopped-item-still-confirms.md) | `crates/wallet/tests/trading/cancelling.rs::a_preview_does_not_say_that_it_stops_an_item_with_a_version_that_goes_on` |
| stopped-lots-are-offered-again | fixed | [stopped-lots-are-offered-again.md](bugs/stopped-lots-are-offered-again.md) | `crates/market/tests/market/trading/limit_orders/cancelling.rs::an_order_does_not_remake_the_lots_that_another_items_cancellation_has_stopped` |
| stopped-makers-quotes-stay-listed | fixed | [stopped-makers-quotes-stay-listed.md](bugs/stopped-makers-quotes-stay-listed.md) | `crates/market/tests/market/trading/restarts.rs::a_maker_that_stops_takes_its_quotes_off_the_book_first` |
| stopped-orders-key-pays-in-a-copy | fixed | [stopped-orders-key-pays-in-a-copy.md](bugs/stopped-orders-key-pays-in-a-copy.md) | `crates/wallet/tests/trading/preview_keys.rs::no_copy_carries_out_an_order_that_was_stopped_with_its_parent` |
| stopped-payment-is-paid-twice | fixed | [stopped-payment-is-paid-twice.md](bugs/stopped-payment-is-paid-twice.md) | `crates/wallet/tests/trading/cancelling.rs::a_payment_that_has_read_cancelled_is_never_sent_again_and_can_be_cancelled`, `crates/wallet/tests/trading/cancelling.rs::a_purchase_that_has_read_conflicted_is_not_sent_again` |
| stopped-provider-loses-new-offer | fixed | [stopped-provider-loses-new-offer.md](bugs/stopped-provider-loses-new-offer.md) | `tests/market/absence.rs::offers_are_still_listed_after_all_who_carry_the_book_have_restarted` and `tests/market/absence.rs::a_provider_that_stops_saves_the_offers_that_only_peers_have_told_it_of` |
| stopped-purchase-reads-as-refused | fixed | [stopped-purchase-reads-as-refused.md](bugs/stopped-purchase-reads-as-refused.md) | `crates/market/tests/market/trading/restarts.rs::a_stop_waits_for_the_swap_that_an_order_has_signed_and_the_order_signs_no_other` |
| stranded-coin-cannot-be-spent | fixed | [stranded-coin-cannot-be-spent.md](bugs/stranded-coin-cannot-be-spent.md) | `crates/wallet/tests/trading/outputs.rs::base_coin_that_was_sent_to_a_token_key_is_freed_by_a_merge` |
| stranger-takes-votes-marker | fixed | [stranger-takes-votes-marker.md](bugs/stranger-takes-votes-marker.md) | `crates/node/src/driver/votes.rs::a_link_in_the_temporary_folder_neither_forges_nor_blocks_the_marker`, `crates/os/src/unix.rs::no_other_account_acts_for_a_folder` |
| strangers-copy-makes-purchase-final | fixed | [strangers-copy-makes-purchase-final.md](bugs/strangers-copy-makes-purchase-final.md) | `crates/wallet/tests/trading/versions.rs::a_sellers_copy_of_a_purchase_is_no_version_of_it` |
| strangers-make-backup-impossible | fixed | [strangers-make-backup-impossible.md](bugs/strangers-make-backup-impossible.md) | `tests/market/limits.rs::a_restore_takes_the_backup_of_a_swollen_wallet`, `src/trade/secret.rs::a_backup_of_any_size_is_read` |
| stray-provider-key-stops-wallets-start | fixed | [stray-provider-key-stops-wallets-start.md](bugs/stray-provider-key-stops-wallets-start.md) | `tests/operator/installed.rs::a_wallet_starts_although_its_folder_has_a_providers_key` |
| stuck-limit-order-has-no-event | fixed | [stuck-limit-order-has-no-event.md](bugs/stuck-limit-order-has-no-event.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::an_order_has_one_event_when_its_lots_become_stuck` |
| stuck-payment-names-refused-remedy | fixed | [stuck-payment-names-refused-remedy.md](bugs/stuck-payment-names-refused-remedy.md) | `crates/wallet/tests/trading/fees.rs::a_stuck_payment_whose_change_has_all_been_sent_names_the_bump_that_is_taken` |
| stuck-sweep-makes-no-news | fixed | [stuck-sweep-makes-no-news.md](bugs/stuck-sweep-makes-no-news.md) | `crates/wallet/tests/trading/news.rs::a_stuck_split_is_told_and_so_is_its_end` |
| submit-hides-doubt | fixed | [submit-hides-doubt.md](bugs/submit-hides-doubt.md) | `tests/market/slips.rs::an_order_whose_reply_is_lost_is_not_called_refused` |
| survey-ends-while-offline | fixed | [survey-ends-while-offline.md](bugs/survey-ends-while-offline.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| swamped-provider-is-reported-down | fixed | [swamped-provider-is-reported-down.md](bugs/swamped-provider-is-reported-down.md) | `crates/protocol/tests/rules/monitors.rs::a_provider_calls_the_monitors_with_each_heartbeat_while_it_is_swamped` |
| swap-after-fork-misses-dead-ancestor | fixed | [swap-after-fork-misses-dead-ancestor.md](bugs/swap-after-fork-misses-dead-ancestor.md) | `crates/wallet/tests/trading/ancestors.rs::a_swap_that_is_signed_after_a_fork_ends_if_an_ancestor_which_that_removed_is_replaced` |
| swap-with-removed-version-is-never-sent | fixed | [swap-with-removed-version-is-never-sent.md](bugs/swap-with-removed-version-is-never-sent.md) | `crates/wallet/tests/trading/random_market.rs::a_swap_ends_although_a_fork_has_removed_its_unsigned_version` |
| sweep-reads-as-purchase-in-older-backup | fixed | [sweep-reads-as-purchase-in-older-backup.md](bugs/sweep-reads-as-purchase-in-older-backup.md) | `crates/wallet/tests/trading/feed.rs::a_copy_that_lacks_the_addresses_of_a_sweep_says_so_and_lists_no_trade` |
| sweep-takes-uncertified-deposits | fixed | [sweep-takes-uncertified-deposits.md](bugs/sweep-takes-uncertified-deposits.md) | `crates/wallet/tests/trading/desk.rs::a_sweep_leaves_a_deposit_until_six_certified_blocks_lie_on_it` |
| sweeps-key-stays-undecided | fixed | [sweeps-key-stays-undecided.md](bugs/sweeps-key-stays-undecided.md) | `crates/wallet/tests/trading/preview_keys.rs::a_sweep_and_a_merge_spend_their_keys_coin_at_any_fee_rate` |
| synced-node-verifies-withdrawn-release | fixed | [synced-node-verifies-withdrawn-release.md](bugs/synced-node-verifies-withdrawn-release.md) | `tests/operator/downloads.rs::a_release_that_was_withdrawn_while_the_node_was_off_is_not_called_good` |
| taken-fee-coin-holds-cancellation | fixed | [taken-fee-coin-holds-cancellation.md](bugs/taken-fee-coin-holds-cancellation.md) | `crates/wallet/tests/trading/sparing.rs::a_cancellation_whose_coin_another_copy_has_taken_is_signed_anew_from_the_next_coin` |
| taken-offer-blocks-bids | fixed | [taken-offer-blocks-bids.md](bugs/taken-offer-blocks-bids.md) | `tests/market/crossing.rs::bids_cross_a_lot_that_is_larger_than_each_of_them_until_it_is_taken` |
| taker-behind-calls-swap-void | fixed | [taker-behind-calls-swap-void.md](bugs/taker-behind-calls-swap-void.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_taker_that_lacks_the_block_with_the_makers_tokens_waits_for_it` |
| taker-crashes-maker | fixed | [taker-crashes-maker.md](bugs/taker-crashes-maker.md) | `crates/wallet/tests/trading/claims.rs::a_maker_refuses_a_coin_whose_claimed_value_no_full_node_would_take` |
| taker-sets-makers-cancellation-fee | fixed | [taker-sets-makers-cancellation-fee.md](bugs/taker-sets-makers-cancellation-fee.md) | `crates/wallet/tests/trading/claims.rs::a_maker_cancels_unasked_only_at_its_own_rate_and_out_of_its_fee_budget` |
| taker-signs-on-a-parent-that-providers-lack | fixed | [taker-signs-on-a-parent-that-providers-lack.md](bugs/taker-signs-on-a-parent-that-providers-lack.md) | `crates/market/tests/market/trading.rs::a_taker_signs_no_swap_whose_own_parent_providers_lack` |
| thiefs-roster-outlasts-approved-one | fixed | [thiefs-roster-outlasts-approved-one.md](bugs/thiefs-roster-outlasts-approved-one.md) | `tests/operator/keys.rs::a_running_node_leaves_a_thiefs_roster_for_the_approved_one_of_the_same_number` |
| thin-line-restore-stalls | fixed | [thin-line-restore-stalls.md](bugs/thin-line-restore-stalls.md) | `crates/wallet/tests/trading/figures/full_lines.rs`, and `lab/model/tests/thin_lines.rs::a_wake_takes_little_more_than_its_bytes_on_any_line` |
| thin-line-wake-stalls-coin-total | fixed | [thin-line-wake-stalls-coin-total.md](bugs/thin-line-wake-stalls-coin-total.md) | `lab/model/tests/thin_lines.rs::a_wake_takes_little_more_than_its_bytes_on_any_line`, and `crates/messages/tests/swarm/lines.rs` |
| third-copy-calls-paid-order-conflicted | fixed | [third-copy-calls-paid-order-conflicted.md](bugs/third-copy-calls-paid-order-conflicted.md) | `crates/wallet/tests/trading/batches.rs::a_third_copys_items_follow_a_list_through_forks_of_any_depth` |
| three-rules-for-a-current-provider | fixed | [three-rules-for-a-current-provider.md](bugs/three-rules-for-a-current-provider.md) | `crates/protocol/tests/rules/main.rs::a_provider_that_has_just_fallen_behind_keeps_its_standing_but_its_word_does_not_count` |
| throttled-laptop-never-catches-up | fixed | [throttled-laptop-never-catches-up.md](bugs/throttled-laptop-never-catches-up.md) | `crates/protocol/tests/rules/swarm/ladder.rs::a_clean_line_is_kept_full_and_a_slow_one_by_few_relays_at_a_time`, `crates/protocol/tests/rules/shares.rs::history_begins_in_pieces_that_the_slowest_line_carries_in_a_quarter_of_a_second` |
| throttled-udp-delays-sync | fixed | [throttled-udp-delays-sync.md](bugs/throttled-udp-delays-sync.md) | `crates/node/src/driver/delivery.rs::quic_fails_when_it_is_dead_or_throttled_and_tcp_works`, `tests/routers/bad_days.rs::undelivered` |
| tie-draw-buys-dear-row | fixed | [tie-draw-buys-dear-row.md](bugs/tie-draw-buys-dear-row.md) | `crates/market/tests/market/shortlists.rs::the_draw_is_among_the_offers_that_suit_the_order` |
| tie-loser-stalls-node | fixed | [tie-loser-stalls-node.md](bugs/tie-loser-stalls-node.md) | `crates/protocol/tests/rules/rivals.rs::a_ties_dead_loser_holds_no_later_block_that_nobody_else_opposes` |
| tie-spends-noes-to-withheld-block | fixed | [tie-spends-noes-to-withheld-block.md](bugs/tie-spends-noes-to-withheld-block.md) | `crates/protocol/tests/rules/rivals.rs::blocks_that_have_not_won_spend_no_no_of_a_ties_losers`, `crates/protocol/tests/rules/rivals.rs::nor_do_they_spend_the_noes_of_providers_that_were_a_block_behind` |
| tied-digests-force-a-replay | fixed | [tied-digests-force-a-replay.md](bugs/tied-digests-force-a-replay.md) | `crates/provider/tests/together/release/signatures.rs::one_provider_with_other_entries_makes_no_node_replay_the_history` |
| tight-coin-preview-promises-all-lots | fixed | [tight-coin-preview-promises-all-lots.md](bugs/tight-coin-preview-promises-all-lots.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_sale_lists_all_the_lots_of_its_preview_or_both_are_refused` |
| tight-coin-strands-limit-bid | fixed | [tight-coin-strands-limit-bid.md](bugs/tight-coin-strands-limit-bid.md) | `crates/market/tests/market/trading/limit_orders/resting.rs::a_purchase_for_nearly_all_of_the_coin_bids_for_what_it_can_still_pay` |
| timed-out-call-is-not-withdrawn | fixed | [timed-out-call-is-not-withdrawn.md](bugs/timed-out-call-is-not-withdrawn.md) | `crates/protocol/tests/rules/long_answers.rs::a_call_that_times_out_before_its_first_part_is_withdrawn` |
| timed-unlock-never-ends | fixed | [timed-unlock-never-ends.md](bugs/timed-unlock-never-ends.md) | `crates/provider/tests/together/keys.rs::nothing_is_signed_once_an_unlocking_has_run_out_although_no_timer_has_fired` |
| title-cancels-columns-unit | fixed | [title-cancels-columns-unit.md](bugs/title-cancels-columns-unit.md) | `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names` |
| title-outranks-amounts-in-kst | fixed | [title-outranks-amounts-in-kst.md](bugs/title-outranks-amounts-in-kst.md) | `crates/wallet/tests/trading/batches.rs::no_part_of_a_heading_hides_the_unit_that_another_names` |
| token-bearer-evicted | fixed | [token-bearer-evicted.md](bugs/token-bearer-evicted.md) | `tests/market/limits.rs::a_client_that_sent_its_token_to_an_open_route_outlasts_strangers` |
| token-issued-twice-after-reorg | fixed | [token-issued-twice-after-reorg.md](bugs/token-issued-twice-after-reorg.md) | `tests/launch/issue.rs::no_second_genesis_is_signed_while_the_deposit_of_the_first_is_out_of_the_chain` |
| token-ratchets-cancellation-past-daily-fees | fixed | [token-ratchets-cancellation-past-daily-fees.md](bugs/token-ratchets-cancellation-past-daily-fees.md) | `crates/wallet/tests/trading/endings.rs::a_refused_cancellation_does_not_raise_what_its_offer_can_cost_anyhow` |
| token-replaced-on-full-disk | fixed | [token-replaced-on-full-disk.md](bugs/token-replaced-on-full-disk.md) | `tests/operator/full_disk.rs::an_exposed_token_is_replaced_and_commands_work_although_no_new_one_can_be_saved` |
| total-before-search-misses-far-tokens | fixed | [total-before-search-misses-far-tokens.md](bugs/total-before-search-misses-far-tokens.md) | `crates/wallet/tests/trading/reach.rs::payments_that_run_on_past_the_ring_count_only_inside_it_and_can_all_be_moved_in`, since [only the rings count](counted-keys.md#only-the-rings-count) now |
| total-waits-for-unnamed-provider | fixed | [total-waits-for-unnamed-provider.md](bugs/total-waits-for-unnamed-provider.md) | `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_reported_behind_is_awaited_for_its_own_blocks_and_no_others` |
| trade-token-burns-fees-past-its-cap | fixed | [trade-token-burns-fees-past-its-cap.md](bugs/trade-token-burns-fees-past-its-cap.md) | `tests/market/bounds.rs::a_trade_token_outbids_no_taker_past_the_days_fees`, `tests/market/bounds.rs::an_order_stops_before_the_swap_that_follows_the_days_fees` |
| trade-token-cancels-owners-payment | fixed | [trade-token-cancels-owners-payment.md](bugs/trade-token-cancels-owners-payment.md) | `tests/market/bounds.rs::a_trade_token_cannot_agree_to_stop_a_payment` |
| trade-token-cannot-cancel-limit-order | fixed | [trade-token-cannot-cancel-limit-order.md](bugs/trade-token-cannot-cancel-limit-order.md) | `tests/market/bounds.rs::a_trade_token_cancels_its_limit_orders_even_past_the_days_fees` |
| trade-token-queues-orders-without-bound | fixed | [trade-token-queues-orders-without-bound.md](bugs/trade-token-queues-orders-without-bound.md) | `tests/market/revoking.rs::orders_that_wait_for_a_maker_or_for_their_turn_end_with_their_token`, `tests/market/revoking.rs::a_tokens_orders_that_wait_for_their_turn_go_with_their_callers` |
| trade-token-repeat-hides-placed-order | fixed | [trade-token-repeat-hides-placed-order.md](bugs/trade-token-repeat-hides-placed-order.md) | `tests/market/bounds.rs::the_repeat_of_an_order_that_has_passed_the_days_fees_gives_that_order` |
| trailing-liars-keep-node-synced | fixed | [trailing-liars-keep-node-synced.md](bugs/trailing-liars-keep-node-synced.md) | `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_seen_the_time_pass`, `crates/protocol/tests/rules/age.rs::slow_clocks_make_no_drip_of_old_blocks_recent_for_a_node_that_has_just_started` |
| trailing-mark-changes-amount | fixed | [trailing-mark-changes-amount.md](bugs/trailing-mark-changes-amount.md) | `crates/wallet/src/base/typed.rs::a_mark_at_the_end_does_not_settle_what_the_other_one_means` |
| trims-stall-nodes-of-one-process | fixed | [trims-stall-nodes-of-one-process.md](bugs/trims-stall-nodes-of-one-process.md) | `crates/node/src/tuning.rs::no_trim_begins_during_another_or_soon_after_a_slow_one` |
| true-monitors-hold-honest-rejecters | fixed | [true-monitors-hold-honest-rejecters.md](bugs/true-monitors-hold-honest-rejecters.md) | `crates/protocol/tests/rules/stale_minority.rs::monitors_hold_a_node_beside_a_rejecter_only_if_their_chain_is_over_two_blocks_from_its_tip`, `crates/protocol/tests/rules/stale_minority.rs::a_node_that_believes_a_rejecter_goes_on_asking_the_monitors` |
| true-release-clears-false-ledger | fixed | [true-release-clears-false-ledger.md](bugs/true-release-clears-false-ledger.md) | `crates/provider/tests/together/release/corrections.rs::a_signed_release_at_any_block_corrects_providers_and_nodes` |
| two-chain-export-lacks-offers | fixed | [two-chain-export-lacks-offers.md](bugs/two-chain-export-lacks-offers.md) | `crates/wallet/src/keys/descriptor.rs::descriptors_are_read_as_people_keep_them` |
| two-copies-at-once-repeat-a-key | fixed | [two-copies-at-once-repeat-a-key.md](bugs/two-copies-at-once-repeat-a-key.md) | `crates/wallet/tests/trading/preview_keys.rs::two_copies_that_take_a_key_at_once_pay_once_and_both_show_the_payment`, `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone`, `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| two-digit-year-empties-tax-export | fixed | [two-digit-year-empties-tax-export.md](bugs/two-digit-year-empties-tax-export.md) | `crates/wallet/tests/trading/exporting.rs::the_tax_rows_sum_to_the_balance_and_each_belongs_to_the_day_of_its_block` |
| two-downloads-lose-an-undo-step | fixed | [two-downloads-lose-an-undo-step.md](bugs/two-downloads-lose-an-undo-step.md) | `a_step_is_not_begun_again_while_a_download_that_was_given_up_still_writes_it` in `crates/provider/tests/together/release/undo_steps.rs` |
| two-forks-strand-a-batch-item | fixed | [two-forks-strand-a-batch-item.md](bugs/two-forks-strand-a-batch-item.md) | `crates/wallet/tests/trading/random_copies.rs::a_copy_that_has_seen_two_chains_of_a_list_has_one_item_for_each_part` |
| two-keys-share-one-payment | fixed | [two-keys-share-one-payment.md](bugs/two-keys-share-one-payment.md) | `crates/wallet/tests/trading/versions.rs::equal_orders_that_two_copies_place_with_different_keys_are_two_orders` |
| two-liars-prolong-a-hearing | fixed | [two-liars-prolong-a-hearing.md](bugs/two-liars-prolong-a-hearing.md) | `crates/wallet/tests/trading/figures/liars.rs::a_false_commitment_that_most_providers_sign_holds_no_search` |
| two-monitors-outvote-the-third | fixed | [two-monitors-outvote-the-third.md](bugs/two-monitors-outvote-the-third.md) | `crates/protocol/tests/rules/monitors.rs::two_monitors_do_not_get_round_the_third_by_naming_another_block_or_answering_first`, `crates/protocol/tests/rules/monitors.rs::a_root_is_the_monitors_only_if_two_report_it_and_none_that_keeps_up_another` |
| two-recoveries-name-one-entry | fixed | [two-recoveries-name-one-entry.md](bugs/two-recoveries-name-one-entry.md) | `crates/wallet/tests/trading/watching.rs::recoveries_that_wait_for_the_signer_never_name_one_entry_twice` |
| two-splits-carry-a-block | fixed | [two-splits-carry-a-block.md](bugs/two-splits-carry-a-block.md) | `crates/protocol/tests/rules/splits.rs::two_splits_within_one_round_carry_no_block`, `crates/protocol/tests/rules/splits.rs::no_number_of_splits_carries_a_block`, `crates/protocol/tests/rules/splits.rs::a_block_that_slips_through_a_long_split_is_not_carried` |
| txindex-shows-dead-payment-as-held | fixed | [txindex-shows-dead-payment-as-held.md](bugs/txindex-shows-dead-payment-as-held.md) | `tests/launch/shops.rs::a_provider_with_txindex_does_not_hold_a_payment_that_has_left_its_mempool` |
| unanswered-survey-never-ends | fixed | [unanswered-survey-never-ends.md](bugs/unanswered-survey-never-ends.md) | `crates/wallet/tests/trading/repeats.rs::a_disk_image_pays_no_unshown_order_twice_whatever_is_left_of_its_key`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| unbumped-opening-is-never-listed | fixed | [unbumped-opening-is-never-listed.md](bugs/unbumped-opening-is-never-listed.md) | `crates/market/tests/market/trading/faults/listings.rs::providers_list_whichever_opening_is_mined_unless_the_offer_was_cancelled` |
| uncertified-branch-expires-key | fixed | [uncertified-branch-expires-key.md](bugs/uncertified-branch-expires-key.md) | `crates/wallet/tests/trading/finality.rs::a_key_does_not_expire_on_an_uncertified_branch` |
| unconfirmed-tip-gets-silent-votes | fixed | [unconfirmed-tip-gets-silent-votes.md](bugs/unconfirmed-tip-gets-silent-votes.md) | `crates/protocol/tests/rules/votes.rs::silent_providers_do_not_vote_for_the_block_at_which_the_ledger_stood_at_the_start` |
| undone-sale-reads-closed-for-good | fixed | [undone-sale-reads-closed-for-good.md](bugs/undone-sale-reads-closed-for-good.md) | `crates/wallet/tests/trading/cancelling.rs::an_offer_whose_sale_a_fork_has_removed_reads_open_and_is_listed` |
| unheard-book-lets-listing-cross | fixed | [unheard-book-lets-listing-cross.md](bugs/unheard-book-lets-listing-cross.md) | `tests/market/crossing.rs::an_unheard_book_stops_a_listing_unless_it_may_cross` |
| unheard-dissenters-are-never-barred | fixed | [unheard-dissenters-are-never-barred.md](bugs/unheard-dissenters-are-never-barred.md) | `crates/protocol/tests/rules/noes.rs::liars_that_renew_their_noes_and_answer_no_nonce_are_barred`, `crates/protocol/tests/rules/noes.rs::a_relay_gets_no_provider_barred_with_a_dissent_from_before_the_nodes_start` |
| unheard-liar-delays-every-block | fixed | [unheard-liar-delays-every-block.md](bugs/unheard-liar-delays-every-block.md) | `crates/protocol/tests/rules/noes.rs::a_liar_that_answers_no_nonce_is_discounted` |
| unheard-providers-read-current | fixed | [unheard-providers-read-current.md](bugs/unheard-providers-read-current.md) | `tests/market/providers.rs::no_provider_reads_current_while_the_node_hears_none` |
| unheard-withdrawal-verifies | fixed | [unheard-withdrawal-verifies.md](bugs/unheard-withdrawal-verifies.md) | `tests/operator/downloads.rs::a_release_that_was_withdrawn_while_the_node_was_off_is_not_called_good` |
| unhelpful-provider-holds-totals | fixed | [unhelpful-provider-holds-totals.md](bugs/unhelpful-provider-holds-totals.md) | `lab/model/tests/bad_days.rs::a_provider_that_is_heard_and_ignores_wallets_holds_no_balance_for_long`, `crates/provider/tests/together/unhelpful.rs::a_provider_that_ignores_wallets_holds_no_deposit_restore_or_export` |
| unit-beside-amounts-is-paid-as-coin | fixed | [unit-beside-amounts-is-paid-as-coin.md](bugs/unit-beside-amounts-is-paid-as-coin.md) | `crates/wallet/tests/trading/batches.rs::a_unit_beside_the_amounts_is_never_passed_over` |
| unkeyed-order-uses-up-survey | fixed | [unkeyed-order-uses-up-survey.md](bugs/unkeyed-order-uses-up-survey.md) | `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone` |
| unkeyed-payment-replaces-lost-order | fixed | [unkeyed-payment-replaces-lost-order.md](bugs/unkeyed-payment-replaces-lost-order.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`. Its own test went with [the survey of mempools](no-bare-keys.md) |
| unlisted-provider-builds-no-index | fixed | [unlisted-provider-builds-no-index.md](bugs/unlisted-provider-builds-no-index.md) | `crates/provider/tests/together/metrics.rs::a_provider_that_waits_for_its_place_builds_its_index_and_keeps_it_up` |
| unmined-misses-mweb-payments | fixed | [unmined-misses-mweb-payments.md](bugs/unmined-misses-mweb-payments.md) | `tests/launch/shops.rs::providers_hold_payments_into_and_out_of_mweb` |
| unmined-passes-old-sale-as-new | fixed | [unmined-passes-old-sale-as-new.md](bugs/unmined-passes-old-sale-as-new.md) | `crates/wallet/tests/trading/unmined.rs::the_sale_of_an_offer_is_not_taken_for_a_new_payment` |
| unnamed-dissent-flips-without-bound | fixed | [unnamed-dissent-flips-without-bound.md](bugs/unnamed-dissent-flips-without-bound.md) | `crates/protocol/tests/rules/false_dissents.rs::no_word_that_flips_takes_a_node_back_over_twice_for_each_block`, `a_dissent_counts_although_the_latest_statement_never_names_it` |
| unnamed-sighash-refuses-all | fixed | [unnamed-sighash-refuses-all.md](bugs/unnamed-sighash-refuses-all.md) | `crates/wallet/tests/trading/watching.rs::a_signer_may_use_sighash_all_where_the_psbt_names_no_type` |
| unopenable-index-file-freezes-totals | fixed | [unopenable-index-file-freezes-totals.md](bugs/unopenable-index-file-freezes-totals.md) | `crates/provider/src/index/tests.rs::a_file_that_cannot_be_opened_or_removed_is_made_again` |
| unopened-table-costs-replay | fixed | [unopened-table-costs-replay.md](bugs/unopened-table-costs-replay.md) | `crates/store/tests/store/damage.rs::a_passing_fault_at_a_start_costs_no_snapshot` |
| unpinned-release-is-confirmed | fixed | [unpinned-release-is-confirmed.md](bugs/unpinned-release-is-confirmed.md) | `crates/provider/tests/together/release/corrections.rs::tables_that_have_absorbed_an_unsigned_release_are_not_kept` |
| unproven-tip-never-expires | fixed | [unproven-tip-never-expires.md](bugs/unproven-tip-never-expires.md) | `crates/protocol/tests/rules/noes.rs::half_of_the_roster_do_not_stop_a_node_for_good_with_one_statement_each`, `crates/protocol/tests/rules/unproven.rs::a_made_up_tip_holds_a_node_for_100_new_blocks_however_high_it_is`, `crates/protocol/tests/rules/unproven.rs::liars_that_name_a_new_made_up_tip_every_second_are_barred` |
| unpublished-roster-stops-nodes | fixed | [unpublished-roster-stops-nodes.md](bugs/unpublished-roster-stops-nodes.md) | `crates/protocol/tests/rules/main.rs::a_provider_that_passes_on_the_word_of_an_unpublished_one_is_kept` |
| unreadable-answers-escape-waste-limit | fixed | [unreadable-answers-escape-waste-limit.md](bugs/unreadable-answers-escape-waste-limit.md) | `crates/messages/src/waste.rs::a_provider_rests_after_padding_garbage_or_a_large_answer_of_another_kind` |
| unreadable-block-stalls-restore | fixed | [unreadable-block-stalls-restore.md](bugs/unreadable-block-stalls-restore.md) | `crates/provider/src/index/tests.rs::a_block_that_the_full_node_keeps_failing_to_give_counts_as_pruned_until_it_comes` |
| unreadable-notices-pass-withdrawn-release | fixed | [unreadable-notices-pass-withdrawn-release.md](bugs/unreadable-notices-pass-withdrawn-release.md) | `tests/operator/downloads.rs::no_package_is_called_good_while_the_nodes_notices_cannot_be_read` |
| unreadable-roster-revives-dropped-provider | fixed | [unreadable-roster-revives-dropped-provider.md](bugs/unreadable-roster-revives-dropped-provider.md) | `crates/node/src/services/roster/mod.rs::notices_that_cannot_be_read_are_tried_again_and_never_count_as_none` |
| unreadable-votes-forget-dissents | fixed | [unreadable-votes-forget-dissents.md](bugs/unreadable-votes-forget-dissents.md) | `crates/node/src/driver/votes.rs::a_record_that_is_outdated_or_unreadable_is_loaded_as_incomplete`, `crates/protocol/tests/rules/noes.rs::a_node_that_has_lost_its_record_takes_the_unheard_to_have_said_no`, `crates/protocol/tests/rules/noes.rs::a_bar_outlasts_the_loss_of_the_record_of_blame` |
| unresolved-provider-is-never-reported | fixed | [unresolved-provider-is-never-reported.md](bugs/unresolved-provider-is-never-reported.md) | `crates/node/src/net/dial/resolver.rs::a_late_answer_serves_later_dials_until_a_newer_one_comes` |
| unseen-fork-hides-dead-ancestor | fixed | [unseen-fork-hides-dead-ancestor.md](bugs/unseen-fork-hides-dead-ancestor.md) | `crates/wallet/tests/trading/ancestors.rs::such_a_swap_also_ends_for_a_maker_that_slept_through_the_fork` |
| unsent-payment-reads-pending | fixed | [unsent-payment-reads-pending.md](bugs/unsent-payment-reads-pending.md) | `crates/wallet/tests/trading/replacing.rs::a_payment_that_no_provider_has_answered_for_says_so_and_is_sent_again_while_it_is_wanted`, `crates/messages/src/submitter.rs::silence_and_a_stale_providers_refusals_leave_a_transaction_unanswered` |
| unsent-rival-hides-a-refused-payment | fixed | [unsent-rival-hides-a-refused-payment.md](bugs/unsent-rival-hides-a-refused-payment.md) | `crates/wallet/tests/trading/random_payments.rs::a_refused_payment_is_pending_if_its_only_rival_rests_on_what_the_wallet_has_given_up` |
| unshown-order-is-repeated | fixed | [unshown-order-is-repeated.md](bugs/unshown-order-is-repeated.md) | `crates/wallet/tests/trading/preview_keys.rs::a_repeat_shuts_out_an_order_that_no_provider_shows`, `crates/wallet/tests/trading/repeats.rs::a_copy_refuses_a_new_key_at_once_until_its_owner_declares_the_other_gone` |
| unsigned-branch-keeps-dead-feeds | fixed | [unsigned-branch-keeps-dead-feeds.md](bugs/unsigned-branch-keeps-dead-feeds.md) | `crates/protocol/tests/rules/swarm/catching_up.rs::a_new_branch_that_the_feeds_bring_no_signer_for_has_every_relay_asked_for_statements` |
| unsigned-orders-share-change-address | fixed | [unsigned-orders-share-change-address.md](bugs/unsigned-orders-share-change-address.md) | `crates/wallet/tests/trading/watching.rs::orders_that_wait_together_have_their_own_change_addresses` |
| unspendable-offers-block-purchases | fixed | [unspendable-offers-block-purchases.md](bugs/unspendable-offers-block-purchases.md) | `crates/provider/tests/together/offers.rs::an_offer_that_misstates_its_outputs_value_is_in_no_shortlist` |
| unsynced-birth-misses-deposit | fixed | [unsynced-birth-misses-deposit.md](bugs/unsynced-birth-misses-deposit.md) | `crates/wallet/tests/trading/figures/totals.rs::a_wallet_finds_a_deposit_that_a_deep_fork_mines_below_its_birth_before_its_first_sync` |
| unsynced-ladder-cannot-back-off | fixed | [unsynced-ladder-cannot-back-off.md](bugs/unsynced-ladder-cannot-back-off.md) | `crates/wallet/tests/trading/ladders.rs::an_unsynced_ladder_backs_off_though_its_rungs_change_their_order_or_number` |
| unsynced-maker-cannot-raise-its-ask | fixed | [unsynced-maker-cannot-raise-its-ask.md](bugs/unsynced-maker-cannot-raise-its-ask.md) | `crates/wallet/tests/trading/unsynced.rs::an_unsynced_maker_may_only_back_off` |
| untied-swap-overfills-order | fixed | [untied-swap-overfills-order.md](bugs/untied-swap-overfills-order.md) | `crates/market/tests/market/trading/losers.rs::no_live_swap_follows_a_replacement_without_spending_its_change` |
| unwaiting-order-replaces-lost-one | fixed | [unwaiting-order-replaces-lost-one.md](bugs/unwaiting-order-replaces-lost-one.md) | `crates/wallet/tests/trading/sparing.rs::no_kind_of_order_replaces_a_payment_that_another_copy_has_made_since_its_preview`, and the others in that file |
| upgrade-calls-unopened-offer-open | fixed | [upgrade-calls-unopened-offer-open.md](bugs/upgrade-calls-unopened-offer-open.md) | `crates/wallet/src/intents/activity.rs::an_offer_that_was_sold_is_not_live_until_the_ledger_says_so_again` |
| upgrade-erases-token-amounts | fixed | [upgrade-erases-token-amounts.md](bugs/upgrade-erases-token-amounts.md) | `crates/wallet/tests/trading/revoked.rs::a_revocation_erases_no_amounts_that_the_new_ledger_bears_out`, `crates/wallet/tests/trading/revoked.rs::nor_those_of_tokens_that_are_gone_if_the_release_was_pinned_and_never_used` |
| upgrade-hard-link-backup-revives-token | fixed | [upgrade-hard-link-backup-revives-token.md](bugs/upgrade-hard-link-backup-revives-token.md) | `crates/store/tests/journal_copies.rs::hard_links_from_before_an_upgrade_are_a_copy_once_the_folder_has_moved_on` |
| upgrade-leaves-dead-deposit-reorged | fixed | [upgrade-leaves-dead-deposit-reorged.md](bugs/upgrade-leaves-dead-deposit-reorged.md) | `crates/wallet/tests/trading/ancestors.rs::a_payment_ends_whose_deposit_a_fork_has_replaced_before_an_upgrade` |
| upgrade-loses-votes | fixed | [upgrade-loses-votes.md](bugs/upgrade-loses-votes.md) | None, since the field is gone |
| upgrade-of-program-alone-loses-ledger | fixed | [upgrade-of-program-alone-loses-ledger.md](bugs/upgrade-of-program-alone-loses-ledger.md) | `crates/provider/tests/together/release/signatures.rs::a_trader_who_upgrades_only_the_program_keeps_the_ledger_once_its_release_is_signed` |
| upgrade-refuses-paid-lists-key | fixed | [upgrade-refuses-paid-lists-key.md](bugs/upgrade-refuses-paid-lists-key.md) | `tests/launch/shops.rs::one_order_pays_two_hundred_payees_in_one_block` |
| upgraded-restore-repeats-invoice | fixed | [upgraded-restore-repeats-invoice.md](bugs/upgraded-restore-repeats-invoice.md) | `crates/wallet/tests/trading/addresses.rs::a_wallet_that_went_round_its_ring_keeps_each_payers_deposits_and_gives_no_address_again`, `crates/wallet/tests/trading/addresses.rs::a_watch_only_wallet_of_the_last_release_needs_no_resumption_unless_it_began_with_a_past`, `crates/wallet/tests/trading/upgrading.rs::journals_and_backups_open_whole_and_go_on_trading` |
| upgraded-sweep-cannot-be-bumped | fixed | [upgraded-sweep-cannot-be-bumped.md](bugs/upgraded-sweep-cannot-be-bumped.md) | `crates/wallet/tests/trading/replacing.rs::only_a_sweep_pays_a_higher_fee_out_of_its_amount` |
| upnp-laptops-trade-one-port | fixed | [upnp-laptops-trade-one-port.md](bugs/upnp-laptops-trade-one-port.md) | `crates/node/src/net/mapping/tests.rs::a_laptop_that_slept_past_its_lease_leaves_the_port_to_its_new_holder` |
| usual-address-is-a-payers | fixed | [usual-address-is-a-payers.md](bugs/usual-address-is-a-payers.md) | `crates/wallet/tests/trading/addresses.rs::a_labelled_address_is_given_to_nobody_else` |
| usual-cancellation-leaves-no-spare | fixed | [usual-cancellation-leaves-no-spare.md](bugs/usual-cancellation-leaves-no-spare.md) | `crates/market/tests/market/trading/handover.rs::each_cancellation_leaves_a_spare_that_costs_no_more` |
| utf-16-files-are-refused | fixed | [utf-16-files-are-refused.md](bugs/utf-16-files-are-refused.md) | `src/trade/secret.rs::words_and_large_backups_are_read_as_powershell_saves_them` |
| verdict-has-no-checksum | fixed | [verdict-has-no-checksum.md](bugs/verdict-has-no-checksum.md) | `crates/provider/tests/together/release/audits.rs::a_damaged_verdict_is_reached_anew` |
| verdict-leaves-sheet-stale | fixed | [verdict-leaves-sheet-stale.md](bugs/verdict-leaves-sheet-stale.md) | `crates/market/tests/market/trading/faults/listings.rs::a_quote_leaves_the_book_and_returns_with_the_verdicts_on_its_stock`, `crates/market/tests/market/trading/limit_orders/checks.rs::a_purchase_takes_a_quote_that_a_passing_refusal_of_its_stock_had_paused` |
| verify-passes-older-than-installed | fixed | [verify-passes-older-than-installed.md](bugs/verify-passes-older-than-installed.md) | `tests/operator/installed.rs::a_new_package_counts_as_installed_before_its_first_start` |
| verify-release-ignores-newer-roster | fixed | [verify-release-ignores-newer-roster.md](bugs/verify-release-ignores-newer-roster.md) | `crates/provider/tests/together/release/audits.rs::an_audit_goes_to_the_providers_of_the_newest_roster` |
| version-3-parent-reads-as-missing | fixed | [version-3-parent-reads-as-missing.md](bugs/version-3-parent-reads-as-missing.md) | `crates/wallet/tests/trading/ancestors.rs::a_refusal_that_shows_a_removed_deposit_to_be_in_the_mempool_does_not_make_it_missing`, `crates/wallet/tests/trading/ancestors.rs::no_swap_is_signed_on_an_unconfirmed_parent_of_version_3` |
| very-deep-fork-swamps-providers | fixed | [very-deep-fork-swamps-providers.md](bugs/very-deep-fork-swamps-providers.md) | `crates/wallet/tests/trading/annexes.rs::a_very_deep_fork_makes_no_running_wallet_look_its_keys_up` |
| void-output-passed-on-reads-as-receipt | fixed | [void-output-passed-on-reads-as-receipt.md](bugs/void-output-passed-on-reads-as-receipt.md) | `crates/wallet/tests/trading/guesses.rs::a_void_output_that_other_software_passed_on_whole_is_not_restored_as_a_receipt_of_tokens`, `crates/wallet/tests/trading/guesses.rs::a_restore_states_no_wrong_amount_after_random_void_payments_and_other_softwares_transfers` |
| void-recovery-reads-as-reattach | fixed | [void-recovery-reads-as-reattach.md](bugs/void-recovery-reads-as-reattach.md) | `crates/wallet/tests/trading/guesses.rs::a_payment_with_a_void_recovery_is_a_receipt` |
| void-transfer-reads-as-receipt | fixed | [void-transfer-reads-as-receipt.md](bugs/void-transfer-reads-as-receipt.md) | `crates/wallet/tests/trading/guesses.rs::void_recoveries_do_not_make_a_void_transfer_a_receipt_of_tokens`, `crates/wallet/tests/trading/guesses.rs::a_void_output_that_other_software_put_into_a_transfer_is_not_restored_as_a_receipt_of_tokens` |
| votes-file-has-no-checksum | fixed | [votes-file-has-no-checksum.md](bugs/votes-file-has-no-checksum.md) | `crates/node/src/driver/votes.rs::no_flipped_bit_passes_for_another_record` |
| vouched-node-falls-back-on-false-release | fixed | [vouched-node-falls-back-on-false-release.md](bugs/vouched-node-falls-back-on-false-release.md) | `crates/provider/tests/together/release/corrections.rs::a_node_that_loses_its_tables_falls_back_on_no_unsigned_release` |
| vouched-providers-ignore-a-later-archive | fixed | [vouched-providers-ignore-a-later-archive.md](bugs/vouched-providers-ignore-a-later-archive.md) | `crates/provider/tests/together/release/signatures.rs::one_honest_provider_keeps_everyone_from_a_false_release_that_the_others_have_signed` |
| waiting-lock-cuts-command-short | fixed | [waiting-lock-cuts-command-short.md](bugs/waiting-lock-cuts-command-short.md) | `tests/market/trading.rs::a_wallet_that_is_locked_during_a_swap_first_completes_it`, `tests/market/trading.rs::a_short_unlocking_cuts_no_swap_short`, `tests/market/seeds.rs::a_command_does_not_lean_on_an_unlocking_that_is_about_to_end` |
| waiting-order-ignores-agreed-fee | fixed | [waiting-order-ignores-agreed-fee.md](bugs/waiting-order-ignores-agreed-fee.md) | `crates/wallet/tests/trading/watching.rs::a_waiting_order_is_previewed_as_it_is_and_held_to_what_was_agreed` |
| waiting-orders-bar-cancellation | fixed | [waiting-orders-bar-cancellation.md](bugs/waiting-orders-bar-cancellation.md) | `crates/wallet/tests/trading/watching.rs::an_offer_can_be_cancelled_however_many_orders_wait` |
| wake-bars-honest-majority | fixed | [wake-bars-honest-majority.md](bugs/wake-bars-honest-majority.md) | `crates/protocol/tests/rules/rivals.rs::a_wake_bars_no_dissenter_whose_headers_are_still_to_come` |
| wallets-panic-stops-every-start | fixed | [wallets-panic-stops-every-start.md](bugs/wallets-panic-stops-every-start.md) | `tests/market/seeds.rs::a_wallet_that_panics_at_every_start_leaves_its_node_running_and_gives_a_backup` |
| watch-only-desk-misses-deposits-silently | fixed | [watch-only-desk-misses-deposits-silently.md](bugs/watch-only-desk-misses-deposits-silently.md) | `crates/wallet/tests/trading/feed.rs::a_watcher_that_was_given_no_deposit_addresses_vouches_for_nothing` |
| watch-only-ending-shares-change | fixed | [watch-only-ending-shares-change.md](bugs/watch-only-ending-shares-change.md) | `crates/wallet/tests/trading/watching.rs::an_unsigned_opening_its_ending_and_the_next_order_share_no_key` and `crates/wallet/tests/trading/reserves.rs::no_two_lots_cancellations_share_a_key_whether_they_are_sent_or_kept_back` |
| watch-only-previews-market-order | fixed | [watch-only-previews-market-order.md](bugs/watch-only-previews-market-order.md) | `crates/market/tests/market/trading/limit_orders/checks.rs::a_watch_only_wallet_previews_nothing_that_it_would_refuse` |
| whole-block-ration-hides-new-deposit | fixed | [whole-block-ration-hides-new-deposit.md](bugs/whole-block-ration-hides-new-deposit.md) | `crates/wallet/tests/trading/figures/short_gaps.rs::a_provider_that_is_never_searched_keeps_its_say_on_the_newest_blocks` |
| whole-table-tests-fail-under-load | fixed | [whole-table-tests-fail-under-load.md](bugs/whole-table-tests-fail-under-load.md) | `crates/provider/tests/together/release/archives.rs::an_archive_whose_ledger_began_at_a_release_gets_the_blocks_below_that`, `crates/provider/tests/together/release/corrections.rs::tables_that_have_absorbed_an_unsigned_release_are_not_kept` |
| wide-brackets-hide-a-unit | fixed | [wide-brackets-hide-a-unit.md](bugs/wide-brackets-hide-a-unit.md) | `crates/wallet/tests/trading/batches.rs::wide_brackets_and_letters_hide_no_unit` |
| windows-misses-log-off | fixed | [windows-misses-log-off.md](bugs/windows-misses-log-off.md) | `crates/os/src/session.rs::the_end_of_a_session_is_heard_unless_it_is_called_off`, under Wine |
| windows-renames-are-not-durable | fixed | [windows-renames-are-not-durable.md](bugs/windows-renames-are-not-durable.md) | `crates/os/src/whole.rs::a_failed_sync_says_whether_the_file_is_there` |
| windows-secrets-are-readable | fixed | [windows-secrets-are-readable.md](bugs/windows-secrets-are-readable.md) | `crates/os/src/windows.rs::a_private_file_inherits_nothing_from_a_folder_that_is_open_to_everyone` |
| withdrawal-reply-omits-last-swap | fixed | [withdrawal-reply-omits-last-swap.md](bugs/withdrawal-reply-omits-last-swap.md) | `crates/market/tests/market/trading.rs::a_withdrawal_is_over_once_the_swap_under_way_is_or_its_firm_has_lapsed` |
| withdrawing-by-a-fill-does-nothing | fixed | [withdrawing-by-a-fill-does-nothing.md](bugs/withdrawing-by-a-fill-does-nothing.md) | `crates/wallet/tests/trading/changes.rs::withdrawing_by_the_id_of_a_partial_fill_is_refused_and_names_the_quote` |
| woken-copy-repeats-keyed-purchase | fixed | [woken-copy-repeats-keyed-purchase.md](bugs/woken-copy-repeats-keyed-purchase.md) | `crates/wallet/tests/trading/repeats.rs::a_key_holds_before_the_search_has_found_the_coin_that_paid_for_its_purchase` |
| woken-node-calls-old-book-complete | fixed | [woken-node-calls-old-book-complete.md](bugs/woken-node-calls-old-book-complete.md) | `tests/market/trading.rs::after_a_short_sleep_no_book_is_complete_that_lacks_a_newer_bid` |
| woken-node-ignores-restaking-sheet | fixed | [woken-node-ignores-restaking-sheet.md](bugs/woken-node-ignores-restaking-sheet.md) | `crates/market/tests/market/trading/faults/blocks.rs::a_node_that_wakes_with_an_older_sheet_on_the_spent_stake_waits_for_the_newer_price` |
| words-backup-omits-extension | fixed | [words-backup-omits-extension.md](bugs/words-backup-omits-extension.md) | `tests/market/seeds.rs::words_that_need_an_extension_say_so_and_are_not_restored_without_it` |
| words-of-an-unmade-wallet | fixed | [words-of-an-unmade-wallet.md](bugs/words-of-an-unmade-wallet.md) | `crates/wallet/tests/trading/disk_faults.rs::a_wallet_is_made_or_replaced_exactly_if_the_reply_says_so_and_no_keys_are_lost` |
| words-restore-cancelled-offer-is-sold | fixed | [words-restore-cancelled-offer-is-sold.md](bugs/words-restore-cancelled-offer-is-sold.md) | `crates/wallet/tests/trading/versions.rs::a_restored_wallets_cancelled_offer_stays_cancelled_if_a_fork_mines_its_other_opening` |
| words-with-a-title-are-refused | fixed | [words-with-a-title-are-refused.md](bugs/words-with-a-title-are-refused.md) | `crates/wallet/tests/words.rs::a_title_on_the_same_line_and_a_closing_note_are_passed_over` |
| wrong-block-condemns-true-release | fixed | [wrong-block-condemns-true-release.md](bugs/wrong-block-condemns-true-release.md) | `crates/provider/tests/together/release/audits.rs::a_wrong_block_in_the_network_file_does_not_make_a_true_snapshot_false`, `crates/provider/tests/together/release/audits.rs::a_node_that_finds_its_snapshot_false_stops_and_will_not_start_on_it_again`, `tests/snapshot.rs::two_unlike_nodes_build_the_same_bytes_and_verify_accepts_only_those` |
| yes-buys-at-far-price-after-lost-race | fixed | [yes-buys-at-far-price-after-lost-race.md](bugs/yes-buys-at-far-price-after-lost-race.md) | `tests/market/slips.rs::yes_signs_no_far_swap_behind_cheap_ones_or_in_place_of_a_row_that_has_gone` |
| yes-refuses-to-raise-stale-ask | fixed | [yes-refuses-to-raise-stale-ask.md](bugs/yes-refuses-to-raise-stale-ask.md) | `tests/market/easing.rs::a_script_may_raise_an_ask_that_stays_far_under_the_market` |
| young-network-signs-short-digest | fixed | [young-network-signs-short-digest.md](bugs/young-network-signs-short-digest.md) | `crates/provider/tests/together/roots.rs::a_failed_read_of_the_genesis_block_does_not_shorten_a_young_networks_root` |
| zero-budget-quote-is-split | fixed | [zero-budget-quote-is-split.md](bugs/zero-budget-quote-is-split.md) | `crates/wallet/tests/trading/changes.rs::one_quotes_budget_pays_for_no_split_that_only_another_needs` |
