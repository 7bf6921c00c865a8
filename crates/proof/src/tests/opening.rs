//! The library's part of a proof has lists and options whose shapes a stranger chooses.

use serde_json::Value;

use super::protocol::HONEST;
use super::*;

/// Gives `read` the JSON pointer of `value` and of all within it. Of a list's items it takes both ends.
fn places(value: &Value, at: String, read: &mut impl FnMut(&str, &Value)) {
    read(&at, value);
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(name, field)| places(field, format!("{at}/{name}"), read));
        }
        Value::Array(items) => {
            let is_nested = items.iter().any(Value::is_object);
            for (index, item) in items.iter().enumerate() {
                if is_nested || index + 1 == items.len() || index == 0 && !item.is_number() {
                    places(item, format!("{at}/{index}"), read);
                }
            }
        }
        _ => {}
    }
}

/// Other values that could stand in this one's place.
fn variants(value: &Value) -> Vec<Value> {
    let others = match value {
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into()],
        Value::Array(items) if items.is_empty() => vec![vec![0].into()],
        Value::Array(items) => {
            let (longer, doubled) = ([items, &items[..1]].concat(), [&items[..]; 2].concat());
            let lists = [&[], &items[1..], &items[..items.len() / 2], &longer, &doubled];
            lists.map(Value::from).into()
        }
        _ => Vec::new(),
    };
    others.into_iter().chain([Value::Null]).filter(|other| other != value).collect()
}

#[test]
fn no_value_list_or_option_of_the_opening_goes_unchecked_or_makes_the_library_panic() {
    let (statement, proof) = &*HONEST;
    let (honest, mut tried) = (serde_json::to_value(&proof.opening).unwrap(), 0);
    places(&honest, String::new(), &mut |at, value| {
        for variant in variants(value) {
            let mut changed = honest.clone();
            *changed.pointer_mut(at).unwrap() = variant;
            // What has not the opening's type never reaches the verifier.
            let Ok(opening) = serde_json::from_value(changed) else { continue };
            let bytes = Proof { opening, ..proof.clone() }.encode();
            assert_eq!(verify(statement, &bytes), Err(ProofError::Opening), "{at}");
            tried += 1;
        }
    });
    assert!(tried > 150, "{tried}");
}
