//! The right words give their own wallet or a refusal, however they are laid out, and never another.

use bip39::Mnemonic;
use kestrel_wallet::{Seed, backup};

const SEEDS: u32 = 2_000;
const LENGTHS: [usize; 5] = [12, 15, 18, 21, 24];

type Layout = fn(&[&str]) -> String;

fn seeds(length: usize) -> impl Iterator<Item = String> {
    (0..SEEDS).map(move |number| {
        let entropy = blake3::hash(format!("{length} {number}").as_bytes());
        Mnemonic::from_entropy(&entropy.as_bytes()[..length * 4 / 3]).unwrap().to_string()
    })
}

/// The largest share of the seeds of one length that `layout` gets refused.
fn refused(name: &str, layout: Layout) -> f64 {
    let count = |length| {
        let is_refused = |words: &String| {
            let text = layout(&Vec::from_iter(words.split(' ')));
            let read = Seed::from_words(&text, "").map(|seed| seed.words());
            assert!(
                read.iter().all(|read| **read == *words),
                "{name} gave another wallet:\n{text}"
            );
            read.is_err()
        };
        seeds(length).filter(is_refused).count()
    };
    LENGTHS.map(count).into_iter().max().unwrap() as f64 / f64::from(SEEDS)
}

fn each(words: &[&str], show: fn(usize, &str) -> String) -> Vec<String> {
    words.iter().zip(1..).map(|(word, number)| show(number, word)).collect()
}

fn across(cells: &[impl AsRef<str>], width: usize) -> String {
    let row = |row: &[_]| Vec::from_iter(row.iter().map(AsRef::<str>::as_ref)).join("  ") + "\n";
    cells.chunks(width).map(row).collect()
}

fn down(cells: &[impl AsRef<str>], columns: usize) -> String {
    let height = cells.len().div_ceil(columns);
    let row = |row| Vec::from_iter(cells[row..].iter().step_by(height).map(AsRef::as_ref));
    (0..height).map(|at| row(at).join("\t") + "\n").collect()
}

fn dotted(words: &[&str]) -> Vec<String> {
    each(words, |number, word| format!("{number}. {word}"))
}

#[test]
fn numbered_words_are_always_read() {
    let layouts: [(&str, Layout); 14] = [
        ("a list", |w| dotted(w).join("\r\n")),
        ("one line", |w| dotted(w).join(" ")),
        ("rows", |w| across(&dotted(w), 3)),
        ("two columns", |w| down(&dotted(w), 2)),
        ("three columns", |w| format!("Secret seed phrase\n{}", down(&dotted(w), 3))),
        ("labels", |w| each(w, |n, word| format!("Word {n}: {word}")).join("\n")),
        ("labelled columns", |w| down(&each(w, |n, word| format!("Word {n}: {word}")), 2)),
        ("bare labels", |w| down(&each(w, |n, word| format!("word #{n} - {word}")), 2)),
        ("colons", |w| down(&each(w, |n, word| format!("{n:02}:{word}")), 3)),
        ("ordinals", |w| each(w, |n, word| format!("{n}th word: {word}")).join("\n")),
        ("a web page", |w| down(&each(w, |n, word| format!("{n}\n{word}")), 2)),
        ("a sheet", |w| format!("No,Word\n{}", each(w, |n, it| format!("{n},{it}")).join("\n"))),
        ("numbers after", |w| down(&each(w, |n, word| format!("{word} ({n})")), 2)),
        ("numbered rows", |w| {
            let rows = w.chunks(3).zip((1..).step_by(3));
            rows.map(|(row, n)| format!("Words {n}-{}: {}\n", n + 2, row.join(" "))).collect()
        }),
    ];
    for (name, layout) in layouts {
        assert_eq!(refused(name, layout), 0.0, "{name}");
    }
}

#[test]
fn words_on_one_line_or_in_one_column_are_read() {
    let layouts: [(&str, Layout); 9] = [
        ("one line", |w| w.join(" ")),
        ("one column", |w| w.join("\r")),
        ("pasted", |w| format!("\u{feff}\"{}\"\n", w.join("\u{a0} ").to_uppercase())),
        ("stamped", |w| w.iter().map(|word| format!("{word:.4},")).collect()),
        ("a label", |w| format!("Secret seed phrase: {}", w.join(" "))),
        ("a dated label", |w| {
            format!("2024-01-02\nMy 12-word seed:\n\n{}\nHeight: 9", w.join(" "))
        }),
        ("a title", |w| format!("Kestrel wallet\n{}", w.join(" "))),
        ("a note", |w| {
            format!("These are the words of my Kestrel wallet.\n\nSeed: {}\n", w.join(" "))
        }),
        ("as printed", |w| format!("{}\n\n  {}\n", Seed::advice(false), w.join(" "))),
    ];
    for (name, layout) in layouts {
        assert_eq!(refused(name, layout), 0.0, "{name}");
    }
}

#[test]
fn a_title_on_the_same_line_and_a_closing_note_are_passed_over() {
    let layouts: [(&str, Layout); 11] = [
        ("a setting", |w| format!("seed = {}", w.join(" "))),
        ("a variable", |w| format!("export MNEMONIC=\"{}\"\n", w.join(" "))),
        ("a setting above", |w| format!("seed =\n{}", w.join(" "))),
        ("a dash", |w| format!("Blue book 2024 - {}", w.join(" "))),
        ("dashes", |w| w.join(" - ")),
        ("a title", |w| format!("My Kestrel test wallet {}", w.join(" "))),
        ("a title from the list", |w| format!("Seed phrase {}", w.join(" "))),
        ("a note", |w| format!("{}\nold laptop\n", w.join(" "))),
        ("a dated note", |w| format!("{}\r\n\r\nWritten 3 May 2024", w.join(" "))),
        ("a note after numbers", |w| format!("{}\nKeep offline!", dotted(w).join("\n"))),
        ("both", |w| format!("Recovery phrase {}\nkeep secret", w.join(" "))),
    ];
    for (name, layout) in layouts {
        // Words of the list in a title or a note can make a second seed with the true ones.
        assert!(refused(name, layout) <= if name == "both" { 0.08 } else { 0.0 }, "{name}");
    }
}

#[test]
fn a_refusal_names_a_note_that_may_be_words_and_points_to_the_other_kind_of_restore() {
    let cause = |text: &str| Seed::from_words(text, "").err().unwrap().to_string();
    let words = seeds(12).next().unwrap();
    assert!(cause(&format!("{words}\nkeep this offline")).contains("last line may be a note"));
    assert!(cause(&backup::encode(&[vec![1]])).contains("From a backup"));
    assert!(backup::decode(&words).unwrap_err().to_string().contains("From seed words"));
}

#[test]
fn rows_are_read_unless_a_second_reading_is_a_seed_too() {
    let layouts: [(&str, Layout); 6] = [
        ("rows of 2", |w| across(w, 2)),
        ("rows of 3", |w| across(w, 3)),
        ("rows of 4", |w| across(w, 4)),
        ("rows of 6", |w| across(w, 6)),
        ("rows of 12", |w| across(w, 12)),
        ("counted rows", |w| {
            w.chunks(6).zip(1..).map(|(row, n)| format!("Line {n}: {}\n", row.join(" "))).collect()
        }),
    ];
    for (name, layout) in layouts {
        assert!(refused(name, layout) < 0.14, "{name}");
    }
}

#[test]
fn a_layout_that_misleads_never_gives_another_wallet() {
    const OTHER: &str =
        "legal winner thank year wave sausage worth useful legal winner thank yellow";
    let layouts: [(&str, Layout); 21] = [
        ("a slip in the third word", |w| format!("{}xx {}", w[..3].join(" "), w[3..].join(" "))),
        ("a slip in a short last row", |w| across(w, 12).trim_end().to_owned() + "xx"),
        ("dashes between rows", |w| {
            Vec::from_iter(w.chunks(3).map(|row| row.join(" "))).join(" - ")
        }),
        ("words before a dash", |w| format!("{} - {}", w[..6].join(" "), w[6..].join(" "))),
        ("two columns", |w| down(w, 2)),
        ("three columns", |w| down(w, 3)),
        ("four columns", |w| down(w, 4)),
        ("a label with no colon", |w| format!("Secret seed phrase {}", w.join(" "))),
        ("a title from the list", |w| format!("blue book shelf\n{}", w.join(" "))),
        ("a title above rows", |w| format!("Secret seed phrase\n{}", across(w, 3))),
        ("a title above a column", |w| format!("blue book shelf\n{}", w.join("\n"))),
        ("a note from the list", |w| format!("{}\nkeep very safe", w.join(" "))),
        ("a note after numbers", |w| format!("{} keep very safe", dotted(w).join("\n"))),
        ("a passphrase", |w| format!("{}Passphrase: correct horse dog", across(w, 3))),
        ("two seeds", |w| format!("Mine: {}\nHers: {OTHER}", w.join(" "))),
        ("labels with no numbers", |w| each(w, |_, word| format!("word {word}")).join("\n")),
        ("words in a sentence", |w| {
            format!(
                "As I wrote to you, my words begin with {}\n{}",
                w[..3].join(" "),
                w[3..].join(" ")
            )
        }),
        ("words before a colon", |w| format!("{}: {}", w[..3].join(" "), w[3..].join(" "))),
        ("numbers in a header", |w| format!("1 7 2 8\n{}", down(w, 2))),
        ("two cards", |w| w.chunks(12).map(|card| down(&dotted(card), 2)).collect()),
        ("a slip in the last row", |w| across(&dotted(w), 3).trim_end().to_owned() + "xx"),
    ];
    for (name, layout) in layouts {
        refused(name, layout);
    }
}

#[test]
fn words_that_were_printed_with_a_need_for_an_extension_are_refused_without_one() {
    let words = seeds(12).next().unwrap();
    let printed = format!("{}\n\n  {words}\n", Seed::advice(true));
    assert!(Seed::from_words(&printed, "").err().unwrap().to_string().contains("extension"));
    assert_eq!(*Seed::from_words(&printed, "extra").unwrap().words(), words);
}
