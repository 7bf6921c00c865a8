# reported-lag-hides-older-deposit: a provider that monitors call behind is not awaited for the blocks that it has

- **State:** fixed
- **Test:** `crates/protocol/tests/rules/monitors.rs::a_provider_that_is_reported_behind_keeps_its_time_for_the_blocks_that_it_has`, `crates/wallet/tests/trading/figures/totals.rs::a_provider_that_is_reported_behind_is_awaited_for_its_own_blocks_and_no_others`
- **Found by:** a model that attacked changes which it had not written

The only honest provider has lacked the newest block for minutes, and honest monitors say so. A waking node let it lapse at once, so liars could hide last night's deposit until its lookup came back.
A node without monitors gives it 60 to 90 s.

**Fix.** The monitors' time excuses such a provider only from the blocks that it lacks. For the others it keeps all the time that the node would have given it.

That alone let a frozen provider that ignores wallets hold each wake for a minute, which a model test showed. An honest provider signs an annex whenever it can read its tip, so one that signs none has only the search's 5 s.
A liar that stays behind, signs an annex and answers nothing can still hold a total for that minute, as it does without monitors.
