# A quicker prover

## The problem

The released program took 243 s to prove 30 mean blocks, on one thread and with a field multiplication in software. The proof library picks its instructions when it is compiled, and a program that is compiled for newer ones crashes on processors that lack them.
The target was 30 s on six cores.

## Options

| Option | Verdict |
|---|---|
| Compile all of `kestrel` with `pclmulqdq` | It would not start on some virtual machines, and any `RUSTFLAGS` would undo it silently |
| Patch the library to choose at run time | Its field crate has 25,000 lines, and its packed types change with the instructions, so one dispatch at the multiplication would gain only part. We would have to keep a fork |
| A build script that compiles the prover several times and embeds the results | It would serve `cargo install` too. But it runs cargo inside cargo, and adds about 100 s on 32 cores to every release build, also for traders, who never prove |
| Threads alone | 48 s. Every build has this now |
| **Threads, and a small prover program for each set of instructions** | Chosen. The prover was a process of its own already, so a provider only has to pick the file |

One list of features gives both the compiler's flags and the test of the processor. A file's name has the version, so that a prover which an upgrade left behind is ignored.

## Each change's gain

These are seconds for `kestrel lab bench run --load mean --blocks 30 --outputs 50000`, pinned with `taskset`, on a 32-core AMD EPYC with no AVX-512. The first three rows took turns. The last two are from a later sitting on a machine of that kind.
Rows of the new build ran side by side on separate cores, and so shared the memory's bandwidth.

| Build | Cores | Three runs |
|---|---|---|
| a42652a4 | 6, of which it uses one | 253, 243, 240 |
| Instructions alone (`vpclmul`) | 1 | 60, 55, 54 |
| Threads alone | 6 | 49, 48, 48 |
| Both, with `pclmul` | 6 | 17.4, 16.2, 22.5 |
| Both, with `vpclmul` | 6 | 16.8, 15.4, 21.1 |

Six cores would take 9 s if the work divided perfectly. A fifth or more of it is the kernel's, probably for faulting in 7 GB. The `avx512` build has not been timed.

## What went wrong

- **Threads changed the proof's bytes.** The library's grinding returns whichever nonce a thread finds first, and nodes fetch the parts of one run from several provers' copies. Our transcript takes the lowest nonce, so the published vector is unchanged.
- **Threads broke the limit on memory.** The first timed runs aborted at the last allocation of 1.6 GB, and no test made a proof of full size. glibc keeps an arena for each thread, and `RLIMIT_DATA` counts what those hold.
  Raising the limit would have refused every provider that is set to 7,100 MB. A new test makes the largest proof under the limit. With one arena it passed and then failed, probably because a small allocation can pin the freed tables below it.
  So each table is now mapped by itself, and the zerocheck reuses its buffers to avoid the faults. Two runs then both peaked 74 MB under the limit. The times above are from before that last change.
- **The verifier got threads too,** since cargo unifies features. It would have started a thread for each core in every laptop's node, so each check has a pool of one thread.
