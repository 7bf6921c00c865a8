# crashed-takers-test-fails-by-chance: a test of a taker's crash fails on a busy machine

- **State:** fixed
- **Test:** `tests/market/trading.rs::a_taker_that_crashes_after_signing_cancels_once_it_is_back`
- **Found by:** the full test run

The test makes a maker deaf, cuts the taker's power once it has signed, and lets the maker hear again. It failed once with the swap `confirmed`, at a load of over 100.
By reading, the signed swap was still on its way when the maker could hear again. The maker then rightly completed it, and the taker's cancellation lost the race. That was not reproduced.

The test now cuts the power only once the maker has missed that call. No assertion changed.
