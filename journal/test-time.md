# The time that `./test.sh` takes

## The problem

From a fresh checkout it took over 8 minutes. These are single runs on 19 cores of a machine whose load was 50 to 170, so they
rank the steps and no more.

| Step | Seconds | Mostly |
|---|---|---|
| Clippy, cold | 77 | Procedural macros and `libbitcoinconsensus` |
| Building the tests, cold | over 126 | 70% of the units' time is dependencies, none of them over 7% |
| `tests/lab_run.rs` | 96 | One run on three machines, waiting for its start time and its end |
| `tests/market` | 38 | One test, in which a taker that crashed has to cancel |
| All other Rust tests | about 90 | |
| The page's tests | 147 | Waiting for the demo's blocks |

## Options

| Option | Would save | Why not |
|---|---|---|
| Shorter waits and fewer seeds | A minute or more | The tests would be weaker, or fail on a busy machine |
| One program for all of `tests/`, since Cargo runs programs in turn | About 55 s | Tests that choose a free port and bind it later would race with many more listeners |
| Unoptimised procedural macros | Perhaps 15 s | `[profile.dev.package."*"]` beats `build-override`, so each macro crate would have to be named |

None of these was built.

## The choice

With 8 cores or more, the page's tests run beside the Rust tests. In one run they ended within the Rust tests' 224 s, and so
cost nothing. With fewer cores they still run in turn, so that the fault tests keep the processor.

The first of these runs also failed three tests. Debian's `litecoind` is a script that looks for `~/.litecoin` and then makes it,
and on a new machine the tests' parallel starts raced. Each now has a home folder of its own.
