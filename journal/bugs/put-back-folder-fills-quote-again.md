# put-back-folder-fills-quote-again: a data folder that was put back sold a filled quote again

- **State:** fixed
- **Test:** `crates/wallet/tests/trading/claims.rs::a_folder_that_is_put_back_ends_its_quotes_once_it_finds_what_it_did_not_sign`, `crates/wallet/tests/trading/claims.rs::a_folder_that_is_put_back_gives_no_share_until_it_knows_who_paid_for_a_purchase`
- **Found by:** a model that tested the wallet

A quote counted only the fills that its own file had signed, and the old file had none.

A quote now ends once the wallet learns of a transaction, newer to it than the quote, that spends its outputs and that it did not sign. The sale of a
standing offer needs no signature, and does not count. Which quote such a swap filled can't be told, nor what else the other copy did, so all of them
end.

A bid's fill can reach the ledger before the search has found the deposit that paid for it. Until the search has come that far, takers are told to
wait.

The cost: of two copies that run at once, each ends the other's quotes when it signs. What leaves no trace on the chain was
[put-back-folder-forgets-a-withdrawal](put-back-folder-forgets-a-withdrawal.md). The case passes, with its trigger and without.
