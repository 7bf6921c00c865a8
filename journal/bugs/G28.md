# G28: a list's payouts of base coin read as the coin that carries its tokens

- **State:** fixed
- **Test:** `tests/page/rough-chain.js::accounts for a mixed list of several transactions, through a fork`
- **Found by:** a model that tested the page

A list that paid KST and 0.001 coin showed "Coin that carries them −0.0010033". **Cause.** The page guessed from the signs of the two legs. **Fix.** The wallet gives `carriers` in previews, items and unsigned orders, and `legs` shows them apart.
