//! A seed's words, read as people keep them.
//!
//! A wrong reading passes the checksum for up to 1 seed in 16, and gives another wallet. So only the
//! layout can make a part of the text a title or a note. A text is refused unless exactly one of the
//! readings that its layout allows passes the checksum.

use std::ops::Range;

use bip39::{Language, Mnemonic};
use zeroize::Zeroizing;

/// What is printed above the words: the first line, and one of the others.
pub(super) const ADVICE: [&str; 3] = [
    "Write these words down, in order, and keep them off this machine.",
    "Whoever has them has the wallet.",
    "They are NOT ENOUGH: this wallet also needs its BIP39 extension.",
];

const TWO_WAYS: &str = "it can be read two ways";
const MAYBE_A_TITLE: &str = "some of its words may be a title or a note";
const FEWEST_WORDS: usize = 12;
const MOST_WORDS: usize = 24;
/// The lengths of seeds differ by this many words, so fewer stray ones can't go unnoticed.
const LENGTH_STEP: usize = 3;
/// The words of the list that titles and labels are made of.
const TITLE_WORDS: [&str; 18] = [
    "account", "coin", "copy", "key", "list", "main", "master", "note", "number", "old", "order",
    "paper", "phrase", "private", "secret", "seed", "token", "word",
];

/// Words of titles that are not in the list, and are no slips of words that are.
const OTHER_TITLE_WORDS: [&str; 9] =
    ["backup", "bip", "kestrel", "kst", "mnemonic", "my", "recovery", "wallet", "words"];

/// What ends a label, if a whole seed follows on its line. A colon ends one anywhere.
const LABEL_ENDS: [&str; 4] = ["=", " - ", "\u{2013}", "\u{2014}"];

type Word = &'static str;

#[derive(Clone, Copy, PartialEq)]
enum Token {
    Word(Word),
    /// Letters that are not in the list.
    Strange,
    Number(usize),
}

/// A line that holds a part of the seed.
struct Row {
    tokens: Vec<Token>,
    /// It has a label, or follows an empty line or a note.
    is_set_off: bool,
}

/// `text` is in lower case. The error is the cause, and repeats none of the words.
pub(super) fn read(text: &str) -> Result<Mnemonic, String> {
    let cause = match read_whole(text) {
        Err(cause) if !cause.starts_with(TWO_WAYS) => cause,
        outcome => return outcome,
    };
    // What is left out here could belong to the seed only after two slips at once.
    let (above, last) = text.trim_end().rsplit_once(['\n', '\r']).unwrap_or(("", text));
    let bodies = [text].into_iter().chain(is_closing_note(&tokens(last)).then_some(above));
    let mut seeds = bodies.flat_map(untitled).filter_map(|body| read_whole(body).ok());
    match seeds.next() {
        Some(seed) if seeds.all(|other| other == seed) => Ok(seed),
        Some(_) => Err(two_ways(MAYBE_A_TITLE)),
        None if untitled(above).any(|body| read_whole(body).is_ok()) => Err(format!(
            "its last line may be a note, or more words; take it out if it is a note, since with it {cause}"
        )),
        None => Err(cause),
    }
}

/// `text`, and what is left of it after each beginning that can be a title.
fn untitled(text: &str) -> impl Iterator<Item = &str> {
    let is_end = |&at: &usize| text[..at].ends_with(char::is_alphanumeric);
    let ends = text.match_indices(|c: char| !c.is_alphanumeric()).map(|(at, _)| at);
    let cuts = ends.filter(is_end).take(FEWEST_WORDS).map(|at| text.split_at(at));
    [text].into_iter().chain(cuts.filter_map(|(title, rest)| is_title(title).then_some(rest)))
}

fn is_title(text: &str) -> bool {
    let runs = text.split(|c: char| !c.is_alphabetic()).filter(|run| !run.is_empty());
    let is_telling = |run: &&str| TITLE_WORDS.contains(run) || OTHER_TITLE_WORDS.contains(run);
    let (telling, others): (Vec<_>, Vec<_>) = runs.partition(is_telling);
    // With two ordinary words of the list, it could be running on into the seed.
    others.iter().filter(|run| complete(run).is_some()).count() < telling.len().min(2)
}

/// Whether a last line is too odd for the end of a seed, both in its length and in its words.
fn is_closing_note(tokens: &[Token]) -> bool {
    let words: Vec<_> = tokens.iter().filter_map(Token::word).collect();
    let count = tokens.iter().filter(|token| token.number().is_none()).count();
    (count == 0 || count % LENGTH_STEP != 0)
        && !may_hold_words(tokens)
        && (count > words.len() || 2 * count_title_words(&words) >= count)
}

fn two_ways(doubt: &str) -> String {
    format!("{TWO_WAYS}, since {doubt}; give the seed's words alone, each after its number")
}

fn read_whole(text: &str) -> Result<Mnemonic, String> {
    let (rows, notes) = rows(text);
    let tokens: Vec<Token> = rows.iter().flat_map(|row| row.tokens.clone()).collect();
    let mut letters = tokens.iter().filter(|token| token.number().is_none());
    let seed = if let Some(index) = letters.position(|token| *token == Token::Strange) {
        Err(format!("word {} is not in the BIP39 English list", index + 1))
    } else if tokens.iter().filter_map(Token::number).count() > 1 {
        numbered(tokens)
    } else {
        unnumbered(&rows)
    };
    seed.map_err(|cause| match notes.first() {
        Some(line) => format!("{cause} (line {line} was passed over as a note)"),
        None => cause,
    })
}

pub(super) fn asks_for_extension(text: &str) -> bool {
    text.contains(&ADVICE[2].to_lowercase())
}

/// The rows, and the numbers of the lines that are notes.
fn rows(text: &str) -> (Vec<Row>, Vec<usize>) {
    let advice = ADVICE.map(|line| tokens(&line.to_lowercase()));
    let (mut rows, mut notes, mut is_set_off) = (Vec::<Row>::new(), Vec::new(), false);
    let lines = text.lines().flat_map(|line| line.split(['\r', '\u{85}', '\u{2028}', '\u{2029}']));
    for (line, number) in lines.zip(1..) {
        let (has_label, tokens) = unlabelled(line);
        let is_advice = advice.contains(&self::tokens(line));
        let is_prose = !is_advice && is_note(&tokens, rows.is_empty());
        let is_date = tokens.iter().all(|token| token.number().is_some())
            && tokens.iter().any(|token| token.number() > Some(MOST_WORDS));
        if tokens.is_empty() || is_prose || is_date || is_advice {
            notes.extend(Some(number).filter(|_| is_prose));
            is_set_off = true;
        } else {
            rows.push(Row { tokens, is_set_off: std::mem::take(&mut is_set_off) || has_label });
        }
    }
    (rows, notes)
}

fn tokens(mut text: &str) -> Vec<Token> {
    let mut tokens = Vec::new();
    let is_digit = |c: char| c.is_ascii_digit();
    while let Some(start) = text.find(|c: char| c.is_alphabetic() || is_digit(c)) {
        let rest = &text[start..];
        let is_number = rest.starts_with(is_digit);
        let ends = |c: char| if is_number { !is_digit(c) } else { !c.is_alphabetic() };
        let (run, rest) = rest.split_at(rest.find(ends).unwrap_or(rest.len()));
        let ends_ordinal = start == 0 && matches!(tokens.last(), Some(Token::Number(_)));
        if is_number {
            tokens.push(Token::Number(run.parse().unwrap_or(usize::MAX)));
        } else if !(ends_ordinal && ["st", "nd", "rd", "th"].contains(&run)) {
            tokens.push(complete(run).map_or(Token::Strange, Token::Word));
        }
        text = rest;
    }
    tokens
}

/// The list's word that `typed` is or, given four letters, begins.
fn complete(typed: &str) -> Option<Word> {
    let list = Language::English.word_list();
    let next = list.get(list.partition_point(|word| *word < typed)).copied();
    next.filter(|&word| word == typed || (typed.len() == 4 && word.starts_with(typed)))
}

impl Token {
    fn word(&self) -> Option<Word> {
        if let Self::Word(word) = self { Some(word) } else { None }
    }

    fn number(&self) -> Option<usize> {
        if let Self::Number(number) = self { Some(*number) } else { None }
    }
}

/// Whether a line has a label such as `Seed:`, and the rest of it. Of `Word 7:` the number stays.
fn unlabelled(line: &str) -> (bool, Vec<Token>) {
    let before_seed = |end| {
        line.split_once(end)
            .filter(|(_, rest)| !rest.contains(end) && tokens(rest).len() >= FEWEST_WORDS)
    };
    let parts = line.split_once(':').or_else(|| LABEL_ENDS.into_iter().find_map(before_seed));
    let Some((label, rest)) = parts else { return (false, tokens(line)) };
    let label = tokens(label);
    if may_hold_words(&label) || (rest.contains(':') && !label.contains(&Token::Strange)) {
        return (false, tokens(line));
    }
    let mut rest = tokens(rest);
    if rest.iter().all(|token| token.number().is_none()) {
        rest.splice(..0, label.into_iter().find(|token| token.number().is_some()));
    } else if rest.iter().all(|token| token.number().is_some()) {
        rest.clear();
    }
    (true, rest)
}

/// Whether a line is prose. One of the seed with a slip in it must not pass for that, since the
/// other lines could be a shorter seed.
fn is_note(tokens: &[Token], is_first: bool) -> bool {
    let words: Vec<_> = tokens.iter().filter_map(Token::word).collect();
    let strange = tokens.iter().filter(|token| **token == Token::Strange).count();
    let is_title = match strange {
        0 => tokens.len() == 2 && count_title_words(&words) == 2,
        _ => words.len() <= strange || count_title_words(&words) == words.len(),
    };
    ((is_first && is_title) || (strange >= 2 && words.len() <= 2 * strange))
        && !may_hold_words(tokens)
}

fn count_title_words(words: &[Word]) -> usize {
    words.iter().filter(|word| TITLE_WORDS.contains(word)).count()
}

/// Whether leaving these out could turn the seed into a shorter one.
fn may_hold_words(tokens: &[Token]) -> bool {
    let letters = tokens.iter().filter(|token| token.number().is_none());
    let letters: Vec<_> = letters.map(Token::word).collect();
    letters.windows(LENGTH_STEP).any(|run| {
        let run: Option<Vec<Word>> = run.iter().copied().collect();
        run.is_some_and(|words| count_title_words(&words) < 2)
    })
}

/// Each word or each row has a number, and those give the order.
fn numbered(mut tokens: Vec<Token>) -> Result<Mnemonic, String> {
    let is_number = |token: &Token| token.number().is_some();
    if tokens.chunks(2).all(|pair| matches!(pair, [Token::Word(_), Token::Number(_)])) {
        // As in "legal 1, winner 2".
        tokens.chunks_mut(2).for_each(<[Token]>::reverse);
    }
    let mut parts = tokens.split(is_number);
    let title: Vec<_> = parts.next().into_iter().flatten().filter_map(Token::word).collect();
    let parts = parts.map(|part| match part {
        // As in "Word 1 legal, word 2 winner".
        [_, Token::Word("word")] if title.ends_with(&["word"]) => &part[..1],
        _ => part,
    });
    let mut groups: Vec<_> = tokens.iter().filter_map(Token::number).zip(parts).collect();
    groups.retain(|(_, words)| !words.is_empty());
    groups.sort_by_key(|(number, _)| *number);
    let unclear =
        "its numbers don't give each word one place; each must come once, before its word";
    let [(first, widest), .., (_, last)] = groups[..] else { return Err(unclear.into()) };
    let rises_by =
        |step| (groups.iter().zip(0..)).all(|((it, _), index)| *it == first + index * step);
    if count_title_words(&title) < title.len()
        || first > 1
        || !(rises_by(1) || rises_by(widest.len()))
        || groups[..groups.len() - 1].iter().any(|(_, words)| words.len() != widest.len())
        || last.len() > widest.len()
    {
        return Err(unclear.into());
    }
    let rows = groups.iter().map(|(_, words)| Row { tokens: words.to_vec(), is_set_off: false });
    let rows: Vec<_> = rows.collect();
    if rises_by(widest.len()) { mnemonic(&words_of(&rows)) } else { unnumbered(&rows) }
}

/// The words run along each row, and then on to the next.
fn unnumbered(rows: &[Row]) -> Result<Mnemonic, String> {
    let words = words_of(rows);
    let seed = mnemonic(&words)?;
    let is_seed = |other: &[Word]| other != words && mnemonic(other).is_ok();
    let rows: Vec<_> = rows.iter().filter(|row| !row.words().is_empty()).collect();
    let repeats = |label| words.iter().filter(|word| **word == label).count() > LENGTH_STEP;
    let doubt = if is_seed(&read_down(&rows)) {
        "down its columns it is another seed"
    } else if without_odd_rows(&rows).chain(without_titles(&words)).any(|it| is_seed(&words[it]))
        || TITLE_WORDS.into_iter().any(repeats)
    {
        MAYBE_A_TITLE
    } else if is_halved(&rows) && words.chunks(FEWEST_WORDS).all(is_seed) {
        "each half is a seed too"
    } else {
        return Ok(seed);
    };
    Err(two_ways(doubt))
}

/// The words column by column, or none if the rows make no table.
fn read_down(rows: &[&Row]) -> Vec<Word> {
    let rows: Vec<_> = rows.iter().map(|row| row.words()).collect();
    let width = rows[0].len();
    let is_table =
        rows.len() > 2 && rows.iter().all(|row| (width - 1..=width).contains(&row.len()));
    let cells = (0..width).flat_map(|at| rows.iter().filter_map(move |row| row.get(at)));
    cells.copied().filter(|_| is_table).collect()
}

/// The index of each row's first word, and then the count of all words.
fn starts(rows: &[&Row]) -> Vec<usize> {
    let mut starts = vec![0];
    rows.iter().for_each(|row| starts.push(starts[starts.len() - 1] + row.words().len()));
    starts
}

/// What is left without first or last rows that may be no part of the seed, since the rows differ.
fn without_odd_rows(rows: &[&Row]) -> impl Iterator<Item = Range<usize>> {
    let are_alike = |rows: &[&Row]| {
        rows.iter().all(|row| row.words().len() == rows[0].words().len())
            && rows.iter().skip(1).all(|row| row.is_set_off == rows[1].is_set_off)
    };
    let (starts, last) = (starts(rows), rows.len() - 1);
    let mut spans = Vec::new();
    if last > 1 && are_alike(&rows[..last]) {
        spans.extend((!are_alike(rows)).then(|| 0..starts[last]));
    } else if !are_alike(rows) {
        spans.extend(starts.iter().flat_map(|&from| starts.iter().map(move |&to| from..to)));
    }
    spans.into_iter().filter(move |span| starts[last + 1] - span.len() < FEWEST_WORDS)
}

/// What is left without first or last words that are mostly those of titles.
fn without_titles(words: &[Word]) -> impl Iterator<Item = Range<usize>> {
    let (count, lengths) = (words.len(), (LENGTH_STEP..FEWEST_WORDS).step_by(LENGTH_STEP));
    let cuts = lengths.flat_map(move |it| [(0..it, it..count), (count - it..count, 0..count - it)]);
    let is_title = |part: &[Word]| 2 * count_title_words(part) > part.len();
    cuts.filter_map(move |(title, rest)| is_title(&words[title]).then_some(rest))
}

/// Whether the layout sets two runs of twelve words apart.
fn is_halved(rows: &[&Row]) -> bool {
    let starts = starts(rows);
    let second = starts.iter().position(|start| *start == FEWEST_WORDS);
    starts.ends_with(&[MOST_WORDS])
        && second.is_some_and(|at| rows.len() == 2 || rows[at].is_set_off)
}

impl Row {
    fn words(&self) -> Vec<Word> {
        self.tokens.iter().filter_map(Token::word).collect()
    }
}

fn words_of(rows: &[Row]) -> Vec<Word> {
    rows.iter().flat_map(Row::words).collect()
}

fn mnemonic(words: &[Word]) -> Result<Mnemonic, String> {
    let joined = Zeroizing::new(words.join(" "));
    Mnemonic::parse_in_normalized(Language::English, &joined).map_err(|error| match error {
        bip39::Error::BadWordCount(count) => {
            format!("it has {count} words, and a seed has 12, 15, 18, 21 or 24")
        }
        _ => "its checksum fails, so a word is wrong or out of order".into(),
    })
}
