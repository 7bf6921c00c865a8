//! One row of the trace: a Merkle node's SHA-256d, and the tests on its two children.
//!
//! The first 1,024 columns are the four [`Slot`]s that the wiring ties. Every column that is not an
//! input is set by exactly one gate, `column = a·b + c`, whose operands are sums of earlier columns.
//! So the inputs determine the row. The constant 1 is an input too, which keeps every gate linear
//! in `a`, `b` and `c`, and lets a row of zeros pad the trace.
//!
//! The circuit is written once, over [`Gates`]. The trace, the zerocheck and the verifier each run it.

use std::array::from_fn;

use crate::Hash;

pub const LOG_COLUMNS: usize = 16;
/// Gates, and columns in use. A test checks both against the circuit.
pub const GATES: usize = 61_720;
pub const COLUMNS: usize = 62_485;

pub const LOG_SLOT_BITS: usize = 8;
pub const SLOT_BITS: usize = 1 << LOG_SLOT_BITS;
pub const LOG_SLOTS: usize = 2;
pub const WIRED_COLUMNS: usize = SLOT_BITS << LOG_SLOTS;

/// 256 columns that the wiring treats as one value. Column `32·i + j` of a slot is bit `j`, from the
/// lowest, of its `i`th big-endian word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Slot {
    Left,
    Right,
    Parent,
    Flags,
}

impl Slot {
    pub const CHILDREN: [Self; 2] = [Self::Left, Self::Right];

    pub const fn column(self, bit: usize) -> usize {
        self as usize * SLOT_BITS + bit
    }
}

/// The bits of [`Slot::Flags`]. A pair has one for each child.
pub mod flag {
    /// Input: the constant 1.
    pub const ONE: usize = 0;
    /// Input: the child is a leaf that the statement does not name.
    pub const HIDDEN: [usize; 2] = [1, 2];
    /// Output: the child is hidden, and has the mark.
    pub const HIDES_MARKED: [usize; 2] = [3, 4];
    /// Output: the children are equal.
    pub const EQUAL: usize = 5;
    /// Input: the lowest of the network mark's eight bits.
    pub const MARK: usize = 8;
}

/// The bits of a slot that holds `value`, from the first word's lowest.
pub fn slot_bits(value: &Hash) -> [u64; 4] {
    from_fn(|pair| u64::from_be_bytes(value.as_chunks().0[pair]).rotate_left(32))
}

/// The places in a slot of the bits that are set in `value`.
pub fn set_bits(value: &Hash) -> impl Iterator<Item = usize> {
    let words = slot_bits(value);
    (0..SLOT_BITS).filter(move |bit| words[bit / 64] >> (bit % 64) & 1 == 1)
}

/// A way to run the circuit.
pub trait Gates {
    type Bit: Clone;

    fn zero(&self) -> Self::Bit;
    fn column(&self, column: usize) -> Self::Bit;
    fn xor(x: &Self::Bit, y: &Self::Bit) -> Self::Bit;
    /// States that `column = a·b + c`.
    fn gate(&mut self, column: usize, a: &Self::Bit, b: &Self::Bit, c: &Self::Bit);
}

/// States every gate of a row, in order.
pub fn run<G: Gates>(gates: &mut G) {
    let (zero, one) = (gates.zero(), gates.column(Slot::Flags.column(flag::ONE)));
    let mut row = Row { gates, zero, one, next_column: WIRED_COLUMNS };
    row.hash();
    row.test_children();
}

/// A 32-bit word, lowest bit first.
type Bits<G> = [<G as Gates>::Bit; 32];

/// Words of padding are known beforehand, and adding those takes no gates.
enum Word<G: Gates> {
    Known(u32),
    Bits(Box<Bits<G>>),
}

impl<G: Gates> Clone for Word<G> {
    fn clone(&self) -> Self {
        match self {
            Self::Known(value) => Self::Known(*value),
            Self::Bits(bits) => Self::Bits(bits.clone()),
        }
    }
}

struct Row<'a, G: Gates> {
    gates: &'a mut G,
    zero: G::Bit,
    one: G::Bit,
    next_column: usize,
}

impl<G: Gates> Row<'_, G> {
    fn hash(&mut self) {
        let input = |word: usize| from_fn(|bit| self.gates.column(32 * word + bit));
        let children = from_fn(|word| Word::Bits(Box::new(input(word))));
        let state = self.compress(IV.map(Word::Known), children);
        let once = self.compress(state, PAD_64.map(Word::Known));
        let padded = from_fn(|word| match word.checked_sub(once.len()) {
            None => once[word].clone(),
            Some(word) => Word::Known(PAD_32[word]),
        });
        let twice = self.compress(IV.map(Word::Known), padded);
        for (word, value) in twice.iter().enumerate() {
            for (bit, value) in self.bits(value).iter().enumerate() {
                let column = Slot::Parent.column(32 * word + bit);
                self.gates.gate(column, &self.zero, &self.zero, value);
            }
        }
    }

    fn test_children(&mut self) {
        let flag = |bit| Slot::Flags.column(bit);
        for (side, child) in Slot::CHILDREN.into_iter().enumerate() {
            // A hash's first byte is the top of its first word.
            let marked = self.are_equal(child.column(24), flag(flag::MARK), 8);
            let hidden = self.gates.column(flag(flag::HIDDEN[side]));
            self.gates.gate(flag(flag::HIDES_MARKED[side]), &marked, &hidden, &self.zero);
        }
        let equal = self.are_equal(Slot::Left.column(0), Slot::Right.column(0), SLOT_BITS);
        self.gates.gate(flag(flag::EQUAL), &self.zero, &self.zero, &equal);
    }

    /// Whether the `count` columns from `x` equal those from `y`.
    fn are_equal(&mut self, x: usize, y: usize, count: usize) -> G::Bit {
        (0..count).fold(self.one.clone(), |all, bit| {
            let differs = G::xor(&self.gates.column(x + bit), &self.gates.column(y + bit));
            self.gate(&all, &differs, &all)
        })
    }

    /// FIPS 180-4, section 6.2.2.
    fn compress(&mut self, state: [Word<G>; 8], message: [Word<G>; 16]) -> [Word<G>; 8] {
        let mut schedule = Vec::from(message);
        for t in 16..K.len() {
            let s0 = self.sigma(&schedule[t - 15], [7, 18], Shift::Right(3));
            let s1 = self.sigma(&schedule[t - 2], [17, 19], Shift::Right(10));
            let word = self.sum(&[&s1, &schedule[t - 7], &s0, &schedule[t - 16]]);
            schedule.push(word);
        }
        let mut working = state.clone();
        for (word, k) in schedule.iter().zip(K) {
            let [a, b, c, d, e, f, g, h] = working;
            let s1 = self.sigma(&e, [6, 11], Shift::Rotate(25));
            let choice = self.choose(&e, &f, &g);
            let t1 = self.sum(&[&h, &s1, &choice, &Word::Known(k), word]);
            let s0 = self.sigma(&a, [2, 13], Shift::Rotate(22));
            let majority = self.majority(&a, &b, &c);
            working = [self.sum(&[&t1, &s0, &majority]), a, b, c, self.sum(&[&d, &t1]), e, f, g];
        }
        from_fn(|word| self.sum(&[&state[word], &working[word]]))
    }

    /// Two rotations of `x` and a third move, added without carries.
    fn sigma(&self, x: &Word<G>, [first, second]: [u32; 2], third: Shift) -> Word<G> {
        let bits = match (x, third) {
            (Word::Bits(bits), _) => bits,
            (&Word::Known(x), Shift::Rotate(by)) => {
                return Word::Known(
                    x.rotate_right(first) ^ x.rotate_right(second) ^ x.rotate_right(by),
                );
            }
            (&Word::Known(x), Shift::Right(by)) => {
                return Word::Known(x.rotate_right(first) ^ x.rotate_right(second) ^ (x >> by));
            }
        };
        Word::Bits(Box::new(from_fn(|bit| {
            let rotated = |by: u32| &bits[(bit + by as usize) % 32];
            let last = match third {
                Shift::Rotate(by) => rotated(by),
                Shift::Right(by) => bits.get(bit + by as usize).unwrap_or(&self.zero),
            };
            G::xor(&G::xor(rotated(first), rotated(second)), last)
        })))
    }

    fn choose(&mut self, e: &Word<G>, f: &Word<G>, g: &Word<G>) -> Word<G> {
        let [e, f, g] = [e, f, g].map(|word| self.bits(word));
        Word::Bits(Box::new(from_fn(|i| self.gate(&e[i], &G::xor(&f[i], &g[i]), &g[i]))))
    }

    fn majority(&mut self, a: &Word<G>, b: &Word<G>, c: &Word<G>) -> Word<G> {
        let [a, b, c] = [a, b, c].map(|word| self.bits(word));
        let bit = |i| self.gate(&G::xor(&a[i], &c[i]), &G::xor(&b[i], &c[i]), &c[i]);
        Word::Bits(Box::new(from_fn(bit)))
    }

    /// The sum modulo 2^32.
    fn sum(&mut self, words: &[&Word<G>]) -> Word<G> {
        let (mut known, mut terms) = (0u32, Vec::new());
        for word in words {
            match word {
                Word::Known(value) => known = known.wrapping_add(*value),
                Word::Bits(bits) => terms.push(&**bits),
            }
        }
        let constant = self.bits(&Word::Known(known));
        let Some((first, rest)) = terms.split_first() else { return Word::Known(known) };
        let rest = rest.iter().copied().chain((known != 0).then_some(&constant));
        let mut sum = rest.fold((*first).clone(), |sum, term| self.add(&sum, term));
        // The lowest bit has no carry and so no gate. Left as a sum, it would grow with every round.
        let zero = self.zero.clone();
        sum[0] = self.gate(&zero, &zero, &sum[0]);
        Word::Bits(Box::new(sum))
    }

    /// Each gate sets a bit of the sum, whose carry is the majority of the bits below.
    fn add(&mut self, x: &Bits<G>, y: &Bits<G>) -> Bits<G> {
        let (mut carry, mut below) = (self.zero.clone(), None);
        from_fn(|bit| {
            let both = G::xor(&x[bit], &y[bit]);
            let sum = match below.replace(bit) {
                None => return both,
                Some(i) => self.gate(
                    &G::xor(&x[i], &carry),
                    &G::xor(&y[i], &carry),
                    &G::xor(&both, &carry),
                ),
            };
            carry = G::xor(&sum, &both);
            sum
        })
    }

    fn bits(&self, word: &Word<G>) -> Bits<G> {
        match word {
            Word::Bits(bits) => (**bits).clone(),
            Word::Known(value) => {
                from_fn(|bit| if value >> bit & 1 == 1 { &self.one } else { &self.zero }.clone())
            }
        }
    }

    /// A new column, which is `a·b + c`.
    fn gate(&mut self, a: &G::Bit, b: &G::Bit, c: &G::Bit) -> G::Bit {
        let column = self.next_column;
        self.next_column += 1;
        self.gates.gate(column, a, b, c);
        self.gates.column(column)
    }
}

#[derive(Clone, Copy)]
enum Shift {
    Rotate(u32),
    Right(u32),
}

/// The padding after a message of 64 bytes, and of 32.
const PAD_64: [u32; 16] = [1 << 31, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 512];
const PAD_32: [u32; 8] = [1 << 31, 0, 0, 0, 0, 0, 0, 256];

const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

const K: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];
