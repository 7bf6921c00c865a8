# expired-ladder-hides-fill: a ladder that had traded since the preview was replaced unasked

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/ladders.rs::a_change_hears_of_a_fill_since_its_preview_though_the_ladder_has_expired`
- **Found by:** a model that read the code, and another that reproduced it

`fills` counted only the running quotes, so it fell back to 0 when the ladder expired. The maker then offered the same amount again without hearing of the trade. The count now covers all of the wallet's ladders, and never falls.
