# put-back-folder-forgets-a-silent-withdrawal: a data folder that is put back lists a quote whose withdrawal no provider holds

- **State:** open
- **Test:** `crates/wallet/tests/trading/claims.rs::a_withdrawal_outlasts_a_folder_that_is_put_back`
- **Found by:** a model that fixed the market

This is the rest of [put-back-folder-forgets-a-withdrawal](put-back-folder-forgets-a-withdrawal.md). Take a node that is stopped with a quote open and started
an hour later. Take another that ran for that hour with no network or with a locked wallet, withdrew the quote, and had its disk put back. The second
has sent nothing that it could sign. So both start from the same bytes and hear the same from every provider. The first must list the quote again, since quotes
survive a restart, and so the second does too.

The same holds if every honest provider that had the sheet has since restarted, or has needed its slot for a listing.

Quotes could instead wait for their owner after every start. That would take the promise that they survive a restart from every maker that runs unattended, and
refusing a withdrawal that can't be announced would leave a quote open against its owner's will. The quote expires within a day.

An [independent reading](../changed-checks.md) found that the argument holds only for a node that had no network, so the bug is open for the rest. A locked wallet could have signed its withdrawal ahead, as it does for an offer.
Providers could keep sheets on disk. And a node drops the answer of an honest provider that takes over 3 s, once any other has answered, although it could still end the quotes then.
