# Bugs

The index of every known bug: 165 open, 0 no fix possible, 0 not a bug, 0 fixed. Models found all of them. The test of an open bug is expected to fail.

| Id | State | File | Test |
|---|---|---|---|
| G1 | open | none yet | none yet |
| G2 | open | none yet | none yet |
| G3 | open | none yet | none yet |
| G4 | open | none yet | none yet |
| G5 | open | none yet | none yet |
| G6 | open | none yet | none yet |
| G7 | open | none yet | none yet |
| G8 | open | none yet | none yet |
| G9 | open | none yet | none yet |
| G10 | open | none yet | none yet |
| G11 | open | none yet | none yet |
| G12 | open | none yet | none yet |
| G13 | open | none yet | none yet |
| G14 | open | none yet | none yet |
| G15 | open | none yet | none yet |
| G16 | open | none yet | none yet |
| G17 | open | none yet | none yet |
| G18 | open | none yet | none yet |
| K1 | open | none yet | none yet |
| K2 | open | none yet | none yet |
| K3 | open | none yet | none yet |
| K4 | open | none yet | none yet |
| K5 | open | none yet | none yet |
| K6 | open | none yet | none yet |
| K7 | open | none yet | none yet |
| K8 | open | none yet | none yet |
| K9 | open | none yet | none yet |
| K10 | open | none yet | none yet |
| K11 | open | none yet | none yet |
| K12 | open | none yet | none yet |
| K13 | open | none yet | none yet |
| K14 | open | none yet | none yet |
| K15 | open | none yet | none yet |
| K16 | open | none yet | none yet |
| K17 | open | none yet | none yet |
| K19 | open | none yet | none yet |
| K20 | open | none yet | none yet |
| K21 | open | none yet | none yet |
| K22 | open | none yet | none yet |
| K23 | open | none yet | none yet |
| K25 | open | none yet | none yet |
| K26 | open | none yet | none yet |
| K27 | open | none yet | none yet |
| N1 | open | none yet | none yet |
| N2 | open | none yet | none yet |
| N3 | open | none yet | none yet |
| N4 | open | none yet | none yet |
| N5 | open | none yet | none yet |
| N6 | open | none yet | none yet |
| N7 | open | none yet | none yet |
| N8 | open | none yet | none yet |
| N9 | open | none yet | none yet |
| N10 | open | none yet | none yet |
| N11 | open | none yet | none yet |
| N12 | open | none yet | none yet |
| N13 | open | none yet | none yet |
| N14 | open | none yet | none yet |
| N15 | open | none yet | none yet |
| N16 | open | none yet | none yet |
| N17 | open | none yet | none yet |
| N18 | open | none yet | none yet |
| N19 | open | none yet | none yet |
| N20 | open | none yet | none yet |
| N21 | open | none yet | none yet |
| N22 | open | none yet | none yet |
| N23 | open | none yet | none yet |
| N24 | open | none yet | none yet |
| N25 | open | none yet | none yet |
| N26 | open | none yet | none yet |
| N27 | open | none yet | none yet |
| N28 | open | none yet | none yet |
| N29 | open | none yet | none yet |
| N30 | open | none yet | none yet |
| N31 | open | none yet | none yet |
| N32 | open | none yet | none yet |
| N33 | open | none yet | none yet |
| N34 | open | none yet | none yet |
| N35 | open | none yet | none yet |
| batched-deposit-cannot-bid | open | none yet | none yet |
| big-coinbase-stops-search | open | none yet | none yet |
| burst-of-orders-hides-maker | open | none yet | none yet |
| buy-costs-more-than-its-preview | open | none yet | none yet |
| cancel-ends-reopened-quote | open | none yet | none yet |
| cancel-overpays-for-parents | open | none yet | none yet |
| cancelled-payment-is-sent-again | open | none yet | none yet |
| cancelling-a-payment-reopens-an-offer | open | none yet | none yet |
| catch-up-fee-freezes-coin | open | none yet | none yet |
| change-forgets-the-least-part | open | none yet | none yet |
| check-misses-forbidden-calls | open | none yet | none yet |
| commands-lock-each-other-out | open | none yet | none yet |
| create-leaves-wallet-unlocked | open | none yet | none yet |
| damaged-spend-row-is-replayed | open | none yet | none yet |
| dead-addresses-hide-provider | open | none yet | none yet |
| dead-deposit-freezes-confirmed-tokens | open | none yet | none yet |
| dead-deposit-leaves-offer-uncancellable | open | none yet | none yet |
| downloading-full-node-refuses-swaps | open | none yet | none yet |
| dry-run-ignored | open | none yet | none yet |
| dust-blocks-second-swap | open | none yet | none yet |
| false-release-outlives-its-fix | open | none yet | none yet |
| fast-clock-invalid-block | open | none yet | none yet |
| fifth-invalid-block | open | none yet | none yet |
| folder-put-back-in-place-bricks-wallet | open | none yet | none yet |
| fresh-address-repeats | open | none yet | none yet |
| full-disk-journal-eats-freed-room | open | none yet | none yet |
| genesis-block-spend-sells-phantom-tokens | open | none yet | none yet |
| hard-link-clone-corrupts-wallet | open | none yet | none yet |
| hidden-coin-total-claims-to-be-right | open | none yet | none yet |
| hung-up-unlocks-fill-memory | open | none yet | none yet |
| journal-copies-are-not-compared | open | none yet | none yet |
| key-shared-with-market-order | open | none yet | none yet |
| keyed-cancel-always-refused | open | none yet | none yet |
| killed-build-spoils-last-release | open | none yet | none yet |
| leaf-tells-once | open | none yet | none yet |
| lost-cancellation-kills-later-payment | open | none yet | none yet |
| low-fee-order-refused | open | none yet | none yet |
| lying-maker-blocks-every-order | open | none yet | none yet |
| made-up-coin-passes-unspent-check | open | none yet | none yet |
| max-peers-exceeded | open | none yet | none yet |
| new-provider-spins-on-proven-run | open | none yet | none yet |
| new-wallet-skips-blocks-of-catch-up | open | none yet | none yet |
| next-release-damages-running-node | open | none yet | none yet |
| no-backup-from-a-failing-disk | open | none yet | none yet |
| node-deletes-users-release-files | open | none yet | none yet |
| offer-is-not-listed-if-seller-leaves | open | none yet | none yet |
| old-verdict-blocks-upgraded-node | open | none yet | none yet |
| one-dissenter-stops-all-signing | open | none yet | none yet |
| one-failed-call-stalls-catch-up | open | none yet | none yet |
| orphaned-reward-stays-open | open | none yet | none yet |
| overruled-majority | open | none yet | none yet |
| paid-but-exit-1 | open | none yet | none yet |
| prompt-takes-half-of-24-words | open | none yet | none yet |
| provider-init-breaks-relative-paths | open | none yet | none yet |
| provider-init-keeps-old-snapshot | open | none yet | none yet |
| put-back-folder-fills-quote-again | open | none yet | none yet |
| quote-key-not-refused | open | none yet | none yet |
| quote-reads-open-while-unsynced | open | none yet | none yet |
| quote-stays-unlisted-after-an-absence | open | none yet | none yet |
| refused-offer-cannot-be-cancelled | open | none yet | none yet |
| refused-order-is-sent-later | open | none yet | none yet |
| refused-payment-is-sent-after-restart | open | none yet | none yet |
| refused-swap-reads-unsigned | open | none yet | none yet |
| restore-reads-remainder-as-zero | open | none yet | none yet |
| restored-offer-stays-cancelling | open | none yet | none yet |
| restored-reattach-reads-as-offer | open | none yet | none yet |
| run-proofs-false-keeps-proofs | open | none yet | none yet |
| saved-words-restore-another-wallet | open | none yet | none yet |
| second-move-is-not-learnt | open | none yet | none yet |
| shorter-heavier-deep-fork | open | none yet | none yet |
| slow-full-node-stalls-provider | open | none yet | none yet |
| stale-fee-estimate | open | none yet | none yet |
| stat-error-destroys-journal-segment | open | none yet | none yet |
| stat-error-lets-create-replace-keys | open | none yet | none yet |
| stopped-item-still-confirms | open | none yet | none yet |
| stopped-payment-is-paid-twice | open | none yet | none yet |
| strangers-make-backup-impossible | open | none yet | none yet |
| taker-crashes-maker | open | none yet | none yet |
| taker-sets-makers-cancellation-fee | open | none yet | none yet |
| timed-unlock-never-ends | open | none yet | none yet |
| token-bearer-evicted | open | none yet | none yet |
| token-issued-twice-after-reorg | open | none yet | none yet |
| verify-release-ignores-newer-roster | open | none yet | none yet |
| void-recovery-reads-as-reattach | open | none yet | none yet |
| withdrawing-by-a-fill-does-nothing | open | none yet | none yet |
| words-backup-omits-extension | open | none yet | none yet |
| zero-budget-quote-is-split | open | none yet | none yet |
