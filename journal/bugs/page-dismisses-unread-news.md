# page-dismisses-unread-news: Dismiss cleared news that the page had not shown

- **State:** fixed
- **Test:** `tests/page/second-looks.js`, "puts warnings first in the news, and dismisses none that it has not shown"
- **Found by:** a model that tested the page

The banner showed four notices, and Dismiss cleared the others too, even one that another copy had paid. Its link to the history did not lead to the fills of limit orders, which the history folds.

**Fix.** Warnings come first, and none is folded away. The banner itself unfolds, and has Dismiss only once every notice is in sight.

The node gives the newest 50 notices. If there are more, the banner says so, and only the history has them.
