# mined-deposit-is-final-but-not-worth-its-fee: a mining reward is final 94 blocks before a sweep can move it

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/feed.rs::a_mining_reward_is_final_once_a_sweep_can_move_it`
- **Found by:** a model that tested 0.7.0

A coinbase paid a deposit address. Its row was `final` after six blocks, and a sweep said that no final deposit was worth its fee.

**Cause.** Rows went by depth alone, and a sweep had one reason for every refusal.

**Fix.** Such a row is final after 100 blocks, and `final_to` stays below it until then. The refusal names that wait.
