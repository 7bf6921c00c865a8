# refused-roster-is-passed-on: a roster that is refused as old is kept and passed on, and a huge one gets the wrong status

- **State:** fixed
- **Test:** `crates/provider/tests/together/roster.rs::a_refused_roster_is_not_kept_and_a_huge_one_is_too_large`
- **Found by:** a model that tested the API

`POST /v1/roster` learnt a roster before it compared it with the network file's of the same number. It now refuses first. It also read its body in its own way, and now does so as the other routes do, so one over the limit gets 413.
