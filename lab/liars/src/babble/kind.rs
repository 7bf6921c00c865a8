//! The kinds of message, as values that a babbler can draw.

use kestrel_protocol::Message;

/// The match in [`Kind::of`] is exhaustive, so a new message does not compile until it is listed.
/// It is then in [`Kind::ALL`], and the composer's match does not compile until it can make one.
macro_rules! kinds {
    ($($name:ident: $weight:literal),* $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Kind {
            $($name),*
        }

        impl Kind {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub fn of(message: &Message) -> Self {
                match message {
                    $(Message::$name { .. } => Self::$name),*
                }
            }

            /// How often it is drawn. Those that decide what a node shows come up most.
            pub fn weight(self) -> u32 {
                match self {
                    $(Self::$name => $weight),*
                }
            }
        }
    };
}

kinds! {
    Hello: 2,
    WrongVersion: 1,
    Welcome: 8,
    Tip: 6,
    GetHeaders: 2,
    Headers: 4,
    Subscribe: 1,
    Statements: 36,
    Holds: 3,
    GetBundle: 2,
    Bundle: 2,
    NotHeld: 2,
    Have: 3,
    GetSlices: 2,
    Outline: 2,
    Slice: 2,
    Cancel: 1,
    Load: 1,
    Move: 1,
    Push: 2,
    GetPeers: 1,
    Peers: 1,
    Ask: 1,
    Answer: 1,
    Tell: 1,
    NoSlices: 2,
    Profile: 1,
    GetIntroduction: 1,
    Introduction: 1,
    Expect: 1,
    Expecting: 1,
    Ping: 1,
    Pong: 1,
    GetPastHashes: 1,
    PastHashes: 2,
    HasFalseProof: 1,
    GetFalseProof: 1,
    FalseProof: 1,
    HoldsRuns: 2,
    GetRun: 1,
    RunPart: 2,
    NoRun: 1,
    CancelRun: 1,
    Rate: 1,
    GetHolders: 1,
    Holders: 1,
    Release: 1,
    GetFalseDissents: 1,
    FalseDissents: 2,
    Monitor: 1,
    Roster: 1,
    Overloaded: 1,
    Echo: 1,
    GetAdvance: 1,
    Advance: 2,
    AnswerPart: 1,
    More: 1,
    Withdraw: 1,
    Unknown: 1,
}
