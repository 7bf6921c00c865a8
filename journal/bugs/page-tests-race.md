# page-tests-race: the page's tests depend on the machine's speed and on when the demo mines

- **State:** fixed
- **Test:** `tests/page/page.test.js`
- **Found by:** runs of all tests side by side, and then reading every test

[The first cure](page-tests-fail-when-unsynced.md) repeated refused orders. A node that was held up still showed as unsynced or unreachable between any two steps of a test, which [cost forms their text](page-drops-typed-text.md).

| Race | Cure |
|---|---|
| A held-up node is unsynced, still searching or silent, or finds a maker absent | A tab repeats the call, and adds 30 s to the page's time limits. Tests bring those states about on purpose, and the frozen node's keeps the page's own limits |
| `kestrel page` ran synchronously, and held up the altered replies of every tab | It is awaited |
| A block mines an offer between the preview of its cancellation and the consent, which rightly gives a new preview | Tests wait until their wallet's transactions are mined |
| A block moves a link, a box or a tab between the two halves of a click | Every click is repeated until it reaches its control |
| The demo's bids end or are part taken during the sale by keyboard | It sells to a bid of its own |
| The browser fetches the tab's icon while a test lists the requests | The icon is left out |
| A reload came before the rate was saved | The test waits for the dialog to close |
| Seven quick blocks make an item final before it is pressed; "Copied" goes after 2 s | The list is held; the press is repeated |
| An altered refusal became a success with no fields | All tests share `Tab.alter` |
| Another test can take a restarting node's port, which was the system's choice | Ports come from a reserved range |

Only the icon and the forms were seen to fail. The rest come from reading.

**Afterwards,** on a loaded machine, the demo's tests passed 6 of 7 runs side by side, and those beside `litecoind` 7 of 8. In four of each, nodes, renderers or the driver were paused at random for 3 to 5 s.
Both failed runs had pauses, and looked like a node that never comes back. Their shell had ended while a process was stopped, so the system sent the group `SIGHUP`, at which a node stops. That was shown in a third run's logs, and inferred for these two from their times.
Start such runs with `setsid`. Then 121 of 121 frozen nodes showed their balance within 6 s of the thaw.
