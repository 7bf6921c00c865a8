# G24: a limit sale that runs out costs more than its preview said

- **State:** fixed
- **Test:** `tests/page/figures.js::previews the endings of a limit sale, and says that it ran out`
- **Found by:** a model that tested the page

A sale of 88 KST with an end cost 0.00009856 coin, against a previewed most of 0.00008616. **Cause.** `rest_cost` counted the lots' openings and not their endings. **Fix.** `max_fee` includes the endings, and the preview gives them a line of their own (`ending_fee`). The test lets four lots run out on `litecoind`, and compares the fees paid with both figures.
