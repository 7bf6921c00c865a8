//! Reads scenario files. `docs/lab/README.md` describes the format.

mod schema;

use std::{io, ops::Range, path::Path};

use serde::de::DeserializeOwned;
use toml::{
    Spanned,
    de::{DeTable, DeValue, ValueDeserializer},
};

pub(crate) use self::schema::{Group, Pick, Planned, Scenario, Schedule, What};
use crate::{Mode, Options, Run, Size, Timeline, expand::expand};

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read scenario {path}")]
    Read { path: String, source: io::Error },
    #[error("scenario {name}, line {line}: {message}")]
    Invalid { name: String, line: usize, message: String },
}

/// What is wrong with a file, and at which byte.
#[derive(Debug)]
pub(crate) struct Mistake {
    offset: usize,
    message: String,
}

impl Mistake {
    pub(crate) fn new(span: &Range<usize>, message: impl Into<String>) -> Self {
        Mistake { offset: span.start, message: message.into() }
    }

    /// Fails with `message` unless `holds`.
    pub(crate) fn unless(holds: bool, span: &Range<usize>, message: &str) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Mistake::new(span, message)) }
    }
}

impl From<toml::de::Error> for Mistake {
    fn from(error: toml::de::Error) -> Self {
        Mistake::new(&error.span().unwrap_or_default(), error.message())
    }
}

impl Timeline {
    /// Reads a scenario file and expands it. The file's stem names the scenario.
    pub fn load(path: &Path, options: Options) -> Result<Timeline, ScenarioError> {
        let text = kestrel_os::text::read(path)
            .map_err(|source| ScenarioError::Read { path: path.display().to_string(), source })?;
        Timeline::parse(&path.file_stem().unwrap_or_default().to_string_lossy(), &text, options)
    }

    /// Expands the text of a scenario file.
    pub fn parse(name: &str, text: &str, options: Options) -> Result<Timeline, ScenarioError> {
        read(name, text, options).map_err(|mistake| ScenarioError::Invalid {
            name: name.to_owned(),
            line: 1 + text.bytes().take(mistake.offset).filter(|&byte| byte == b'\n').count(),
            message: mistake.message,
        })
    }
}

fn read(name: &str, text: &str, options: Options) -> Result<Timeline, Mistake> {
    let table = DeTable::parse(text)?;
    let document = Spanned::new(table.span(), DeValue::Table(table.into_inner()));

    let sizes: Run = match sized(&document, Size::Full)?.get_ref().get("run") {
        Some(run) => decode(run.clone())?,
        None => Run::default(),
    };
    let nodes = options.nodes.unwrap_or(match options.mode {
        Mode::Model => sizes.nodes,
        Mode::Real => sizes.real_nodes,
    });
    let size = options.size.unwrap_or(if nodes < sizes.nodes { Size::Small } else { Size::Full });

    let mut document = sized(&document, size)?;
    let steps = match document.get_mut() {
        DeValue::Table(table) => table.remove("step"),
        _ => None,
    };
    let steps = match steps.map(|steps| (steps.span(), steps.into_inner())) {
        Some((_, DeValue::Array(steps))) => steps.into_iter().map(plan).collect(),
        Some((span, _)) => Err(Mistake::new(&span, "write each step under `[[step]]`")),
        None => Ok(Vec::new()),
    }?;
    expand(name, &decode(document)?, &steps, nodes, size, options)
}

type Value<'a> = Spanned<DeValue<'a>>;

fn decode<T: DeserializeOwned>(value: Value<'_>) -> Result<T, Mistake> {
    Ok(T::deserialize(ValueDeserializer::from(value))?)
}

/// Replaces each `{ full = .., small = .. }` with one side. No number in a scenario but a clock's
/// error may be negative, so this is also where negative and absurd numbers are refused.
fn sized<'a>(value: &Value<'a>, size: Size) -> Result<Value<'a>, Mistake> {
    const LARGEST_NUMBER: f64 = 1e9;
    let span = value.span();
    let resolved = match value.get_ref() {
        DeValue::Table(table) => {
            if let (2, Some(full), Some(small)) =
                (table.len(), table.get("full"), table.get("small"))
            {
                return sized(if size == Size::Full { full } else { small }, size);
            }
            let entries = table.iter().map(|(key, value)| {
                let signed = key.get_ref() == "offset_s" && value.get_ref().is_integer();
                Ok((key.clone(), if signed { value.clone() } else { sized(value, size)? }))
            });
            DeValue::Table(entries.collect::<Result<_, Mistake>>()?)
        }
        DeValue::Array(items) => {
            DeValue::Array(items.iter().map(|item| sized(item, size)).collect::<Result<_, _>>()?)
        }
        number @ (DeValue::Integer(_) | DeValue::Float(_)) => {
            let in_range = (0.0..=LARGEST_NUMBER).contains(&decode::<f64>(value.clone())?);
            Mistake::unless(in_range, &span, "the number must be from 0 to 1,000,000,000")?;
            number.clone()
        }
        other => other.clone(),
    };
    Ok(Spanned::new(span, resolved))
}

/// Splits a step into its schedule and its event. The event is regrouped as `{ NAME = fields }`
/// because serde's tagged enums buffer their input, which would lose each field's line.
fn plan(step: Value<'_>) -> Result<Planned, Mistake> {
    let span = step.span();
    let as_value = |table| Spanned::new(span.clone(), DeValue::Table(table));
    let DeValue::Table(mut fields) = step.into_inner() else {
        return Err(Mistake::new(&span, "a step must be a table"));
    };
    let verb = fields.remove("do").ok_or_else(|| Mistake::new(&span, "the step has no `do`"))?;
    let verb = Spanned::new(verb.span(), decode::<String>(verb)?.into());
    let (schedule, fields): (DeTable, DeTable) =
        fields.into_iter().partition(|(key, _)| Schedule::KEYS.contains(&key.get_ref().as_ref()));

    let schedule: Schedule = decode(as_value(schedule))?;
    let event = as_value([(verb, as_value(fields))].into_iter().collect());
    let what = if schedule.nodes.is_some()
        || schedule.providers.is_some()
        || schedule.monitors.is_some()
    {
        What::Host(decode(event)?)
    } else {
        What::Chain(decode(event).map_err(|mut mistake| {
            if mistake.message.starts_with("unknown variant") && mistake.message.contains("reorg") {
                mistake.message += "; other steps need `nodes`, `providers` or `monitors`";
            }
            mistake
        })?)
    };
    Ok(Planned { span, schedule, what })
}
