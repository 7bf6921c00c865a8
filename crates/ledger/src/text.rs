//! Serde for values that are text in JSON and TOML, and raw in binary formats.

/// Implements serde through `Display` and `FromStr` for people, and through `$raw` for machines.
macro_rules! text_or_raw {
    ($type:ty, $raw:ty, $to_raw:expr, $from_raw:expr) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() {
                    return to.collect_str(self);
                }
                let to_raw: fn(&$type) -> $raw = $to_raw;
                to_raw(self).serialize(to)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                use serde::de::Error;
                if from.is_human_readable() {
                    return String::deserialize(from)?.parse().map_err(Error::custom);
                }
                let from_raw: fn($raw) -> Option<$type> = $from_raw;
                from_raw(<$raw>::deserialize(from)?)
                    .ok_or_else(|| Error::custom(concat!("not a valid ", stringify!($type))))
            }
        }
    };
}

pub(crate) use text_or_raw;
