//! SHA-256d (FIPS 180-4) of 16 messages at once, one in each 32-bit lane of AVX-512.
//!
//! The CPU's SHA instructions work on one message and wait on their own results. Sixteen lanes of
//! plain arithmetic get through about four times as much. `pulp` proves at run time that the
//! instructions exist, so nothing here is `unsafe`. Everything under `vectorize` must be inlined
//! into it, or it is compiled without them.

use std::arch::x86_64::__m512i;

use pulp::cast;
use pulp::x86::V4;

use super::{Hash, one};

const LANES: usize = 16;
/// Fewer messages than this are faster one by one.
const MIN_LANES: usize = 5;
/// The same for pairs of Merkle nodes, which the other way hashes two or four at a time.
const MIN_PAIRS: usize = 8;
/// A message of more blocks than this would keep the other lanes waiting.
const MAX_BLOCKS: usize = 16;

/// The same word of each lane.
type Word = __m512i;
type State = [Word; 8];
type Block = [u8; 64];

/// The first 32 fractional bits of a root of each of the first `N` primes.
const fn roots_of_primes<const N: usize>(degree: u32) -> [u32; N] {
    let (mut roots, mut found, mut candidate) = ([0; N], 0, 2u128);
    while found < N {
        let mut divisor = 2;
        while candidate % divisor != 0 {
            divisor += 1;
        }
        if divisor == candidate {
            let (mut root, mut bit) = (0u128, 1 << 36);
            while bit > 0 {
                if (root | bit).pow(degree) <= candidate << (32 * degree) {
                    root |= bit;
                }
                bit >>= 1;
            }
            roots[found] = root as u32;
            found += 1;
        }
        candidate += 1;
    }
    roots
}

const INITIAL: [u32; 8] = roots_of_primes(2);
const ROUND_CONSTANTS: [u32; 64] = roots_of_primes(3);

/// Truth tables of three-input functions.
const XOR: i32 = 0x96;
const CHOOSE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

/// Repeats a block with `$index` as each constant in turn, so that arrays stay in registers.
macro_rules! unroll {
    ($index:ident in [$($value:literal)*] $body:block) => { $({ let $index: usize = $value; $body })* };
}

/// Blocks in a message with its padding: a one bit, zeros, and the length in 8 bytes.
fn blocks(message: &[u8]) -> usize {
    (message.len() + 9).div_ceil(64)
}

#[inline(always)]
fn padded_block(message: &[u8], index: usize) -> Block {
    let rest = message.get(64 * index..);
    if let Some(whole) = rest.and_then(<[u8]>::first_chunk) {
        return *whole;
    }
    let mut block = [0; 64];
    if let Some(rest) = rest {
        block[..rest.len()].copy_from_slice(rest);
        block[rest.len()] = 0x80;
    }
    if index + 1 == blocks(message) {
        block[56..].copy_from_slice(&(8 * message.len() as u64).to_be_bytes());
    }
    block
}

#[derive(Clone, Copy)]
pub(super) struct Lanes(V4);

impl Lanes {
    pub(super) fn detect() -> Option<Self> {
        V4::try_new().map(Self)
    }

    /// The bound makes `work` a plain `FnOnce`. Any other closure is called through a shim that is
    /// not inlined, and runs over 20 times slower.
    #[inline(always)]
    fn vectorize<T>(self, work: impl FnOnce() -> T) -> T {
        self.0.vectorize(work)
    }

    pub(super) fn many<'a>(
        self,
        messages: impl Iterator<Item = (usize, &'a [u8])>,
        mut done: impl FnMut(usize, Hash),
    ) {
        // Messages of one length go together, and only what is left over is mixed.
        let (mut waiting, mut counts) = ([[(0, &[][..]); LANES]; MAX_BLOCKS], [0; MAX_BLOCKS]);
        for (number, message) in messages {
            let length = blocks(message) - 1;
            let Some(batch) = waiting.get_mut(length) else {
                done(number, one(message));
                continue;
            };
            batch[counts[length]] = (number, message);
            counts[length] = (counts[length] + 1) % LANES;
            if counts[length] == 0 {
                batch
                    .iter()
                    .zip(self.batch(batch))
                    .for_each(|(&(number, _), hash)| done(number, hash));
            }
        }
        let mut left = Vec::with_capacity(counts.iter().sum());
        waiting.iter().zip(counts).for_each(|(batch, count)| left.extend(&batch[..count]));
        for batch in left.chunks(LANES) {
            if batch.len() < MIN_LANES {
                batch.iter().for_each(|&(number, message)| done(number, one(message)));
            } else {
                batch
                    .iter()
                    .zip(self.batch(batch))
                    .for_each(|(&(number, _), hash)| done(number, hash));
            }
        }
    }

    /// Up to 16 messages, the longest last.
    fn batch(self, messages: &[(usize, &[u8])]) -> [Hash; LANES] {
        self.vectorize(
            #[inline(always)]
            || {
                let mut state = self.initial();
                let mut rows = [[0; 64]; LANES];
                for index in 0..messages.last().map_or(0, |(_, longest)| blocks(longest)) {
                    let mut unfinished = 0u16;
                    for (lane, (row, (_, message))) in rows.iter_mut().zip(messages).enumerate() {
                        *row = padded_block(message, index);
                        unfinished |= u16::from(index < blocks(message)) << lane;
                    }
                    let next = self.compress(state, self.load(&rows));
                    unroll!(at in [0 1 2 3 4 5 6 7] {
                        state[at] = self.0.avx512f._mm512_mask_mov_epi32(state[at], unfinished, next[at]);
                    });
                }
                self.hash_again(state)
            },
        )
    }

    /// Appends the hashes of the first pairs, and returns those too few to be worth a batch.
    pub(super) fn pairs<'a>(self, mut pairs: &'a [Block], parents: &mut Vec<Hash>) -> &'a [Block] {
        while pairs.len() >= MIN_PAIRS {
            let (batch, rest) = pairs.split_at(pairs.len().min(LANES));
            let hashes = self.vectorize(
                #[inline(always)]
                || {
                    let mut rows = [[0; 64]; LANES];
                    rows[..batch.len()].copy_from_slice(batch);
                    let state = self.compress(self.initial(), self.load(&rows));
                    self.hash_again(self.compress(state, self.padding(0, 64)))
                },
            );
            parents.extend_from_slice(&hashes[..batch.len()]);
            pairs = rest;
        }
        pairs
    }

    /// See [`super::search`]. The four bytes at `at` must be zero.
    pub(super) fn search(self, message: &[u8], at: usize, first_byte: u8) -> Option<(u32, Hash)> {
        self.vectorize(
            #[inline(always)]
            || {
                let v = self.0.avx512f;
                let (mut midstate, mut tail) = (self.initial(), Vec::new());
                for index in 0..blocks(message) {
                    let words = self.load(&[padded_block(message, index); LANES]);
                    if index < at / 64 {
                        midstate = self.compress(midstate, words);
                    } else {
                        tail.extend(words);
                    }
                }
                // The nonce may straddle two words. The padding ensures that there is a second.
                let (word, shift) = (at % 64 / 4, 8 * (at % 4) as u32);
                let around = [tail[word], tail[word + 1]];
                let lanes: Word = cast(std::array::from_fn::<u32, LANES, _>(|lane| lane as u32));
                for first in (0..=u32::MAX).step_by(LANES) {
                    let nonces = self.swap_bytes(self.add(self.splat(first), lanes));
                    tail[word] =
                        self.add(around[0], v._mm512_srlv_epi32(nonces, self.splat(shift)));
                    tail[word + 1] =
                        self.add(around[1], v._mm512_sllv_epi32(nonces, self.splat(32 - shift)));
                    let mut state = midstate;
                    for words in tail.as_chunks().0 {
                        state = self.compress(state, *words);
                    }
                    let hashes = self.hash_again(state);
                    if let Some(lane) = hashes.iter().position(|hash| hash[0] == first_byte) {
                        return Some((first + lane as u32, hashes[lane]));
                    }
                }
                None
            },
        )
    }

    /// The second SHA-256, of the first one's result.
    #[inline(always)]
    fn hash_again(self, first: State) -> [Hash; LANES] {
        let mut words = self.padding(8, 32);
        words[..8].copy_from_slice(&first);
        let second = self.compress(self.initial(), words);
        words[..8].copy_from_slice(&second);
        let mut hashes = [[0; 32]; LANES];
        for (hash, row) in hashes.iter_mut().zip(self.transpose(words)) {
            *hash = cast::<_, [Hash; 2]>(self.swap_bytes(row))[0];
        }
        hashes
    }

    /// The last block of a message of `bytes` bytes that ends at word `end`, without the message.
    #[inline(always)]
    fn padding(self, end: usize, bytes: u32) -> [Word; 16] {
        let mut words = [self.splat(0); 16];
        (words[end], words[15]) = (self.splat(1 << 31), self.splat(8 * bytes));
        words
    }

    #[inline(always)]
    fn initial(self) -> State {
        let mut state = [self.splat(0); 8];
        unroll!(at in [0 1 2 3 4 5 6 7] { state[at] = self.splat(INITIAL[at]) });
        state
    }

    #[inline(always)]
    fn compress(self, before: State, mut words: [Word; 16]) -> State {
        let mut state = before;
        unroll!(pass in [0 1 2 3] {
            unroll!(at in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                if pass > 0 {
                    words[at] = self.next_word(&words, at);
                }
                state = self.round(state, self.add(words[at], self.splat(ROUND_CONSTANTS[16 * pass + at])));
            });
        });
        unroll!(at in [0 1 2 3 4 5 6 7] { state[at] = self.add(state[at], before[at]) });
        state
    }

    #[inline(always)]
    fn next_word(self, words: &[Word; 16], at: usize) -> Word {
        let v = self.0.avx512f;
        let (x, y) = (words[(at + 1) % 16], words[(at + 14) % 16]);
        let s0 = self.logic::<XOR>(
            self.rotate::<7>(x),
            self.rotate::<18>(x),
            v._mm512_srli_epi32::<3>(x),
        );
        let s1 = self.logic::<XOR>(
            self.rotate::<17>(y),
            self.rotate::<19>(y),
            v._mm512_srli_epi32::<10>(y),
        );
        self.add(self.add(words[at], s0), self.add(words[(at + 9) % 16], s1))
    }

    #[inline(always)]
    fn round(self, [a, b, c, d, e, f, g, h]: State, input: Word) -> State {
        let s1 = self.logic::<XOR>(self.rotate::<6>(e), self.rotate::<11>(e), self.rotate::<25>(e));
        let s0 = self.logic::<XOR>(self.rotate::<2>(a), self.rotate::<13>(a), self.rotate::<22>(a));
        let t1 = self.add(self.add(self.add(h, input), self.logic::<CHOOSE>(e, f, g)), s1);
        let t2 = self.add(s0, self.logic::<MAJORITY>(a, b, c));
        [self.add(t1, t2), a, b, c, self.add(d, t1), e, f, g]
    }

    /// One block for each lane, as 16 big-endian words.
    #[inline(always)]
    fn load(self, rows: &[Block; LANES]) -> [Word; 16] {
        let mut words = [self.splat(0); 16];
        for (word, row) in words.iter_mut().zip(rows) {
            *word = self.swap_bytes(cast(*row));
        }
        self.transpose(words)
    }

    /// Four perfect shuffles of a 16 by 16 matrix transpose it.
    #[inline(always)]
    fn transpose(self, mut rows: [Word; 16]) -> [Word; 16] {
        let v = self.0.avx512f;
        let low: Word = cast([0u32, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23]);
        let high = self.add(low, self.splat(8));
        unroll!(_shuffle in [0 1 2 3] {
            let old = rows;
            unroll!(at in [0 1 2 3 4 5 6 7] {
                rows[2 * at] = v._mm512_permutex2var_epi32(old[at], low, old[at + 8]);
                rows[2 * at + 1] = v._mm512_permutex2var_epi32(old[at], high, old[at + 8]);
            });
        });
        rows
    }

    #[inline(always)]
    fn swap_bytes(self, row: Word) -> Word {
        let order = [[3u8, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12]; 4];
        self.0.avx512bw._mm512_shuffle_epi8(row, cast(order))
    }

    #[inline(always)]
    fn splat(self, value: u32) -> Word {
        self.0.avx512f._mm512_set1_epi32(value.cast_signed())
    }

    #[inline(always)]
    fn add(self, a: Word, b: Word) -> Word {
        self.0.avx512f._mm512_add_epi32(a, b)
    }

    #[inline(always)]
    fn rotate<const BITS: i32>(self, word: Word) -> Word {
        self.0.avx512f._mm512_ror_epi32::<BITS>(word)
    }

    #[inline(always)]
    fn logic<const TABLE: i32>(self, a: Word, b: Word, c: Word) -> Word {
        self.0.avx512f._mm512_ternarylogic_epi32::<TABLE>(a, b, c)
    }
}
