//! Scenario files.
use crate::{Options, Timeline};

#[derive(Debug, thiserror::Error)]
#[error("scenario")]
pub struct ScenarioError;

impl Timeline {
    pub fn load(_path: &std::path::Path, _options: Options) -> Result<Timeline, ScenarioError> {
        todo!()
    }
    pub fn parse(_name: &str, _text: &str, _options: Options) -> Result<Timeline, ScenarioError> {
        todo!()
    }
}
