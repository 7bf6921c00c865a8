# The checks on eight cores

The checks were written on 32 cores, and must now pass on 8 within 90 minutes.

**The problem.** `test.sh` ran the page's tests beside the Rust tests from 8 cores up, and the page ran all of its 13 parts at once. On 8 cores that others shared, the load reached 300. The first test of 12 parts timed out, and so did two tests of `lab_run`. The planted faults came last, with 15 builds that nothing overlapped.

| Option | Result |
|---|---|
| **The page's tests after the Rust tests, with one part for every two cores** | Chosen. All 141 pass in 9 minutes, and `lab_run` in 2 |
| **The planted faults beside the tests, at the lowest priority** | Chosen. They are builds and modelled runs, which no delay changes, and the tests leave about half of the cores idle |
| Longer time-outs | Not tried, since they would hide stalls |
| Moving tests to a larger machine | Not needed |

No assertion, limit or workload changed. A failure no longer keeps the later stages from running.

With its dependencies already built, `test.sh` passed on `79f83b26` in 37 minutes, or 197 core-minutes. The first build of the tests takes 6 minutes more, and the first lints and the planted faults' first build some more. No run has begun from nothing.
