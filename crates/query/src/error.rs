//! Decides what a DataFusion error means for the job.

use std::error::Error;
use std::panic::{AssertUnwindSafe, catch_unwind};

use datafusion::error::DataFusionError;
use xorcast_model::engine::{EngineError, Result};

pub use xorcast_operators::external;

use crate::sql::message;

/// For an error while planning, when nothing has run.
pub fn invalid(error: DataFusionError) -> EngineError {
    EngineError::Invalid(message(&error))
}

/// For an error while running.
pub fn failed(error: impl Into<DataFusionError>) -> EngineError {
    let error = error.into();
    for cause in std::iter::successors(Some(&error as &dyn Error), |cause| (*cause).source()) {
        match cause.downcast_ref() {
            Some(EngineError::Invalid(text)) => return EngineError::Invalid(text.clone()),
            Some(EngineError::Query(text)) => return EngineError::Query(text.clone()),
            Some(EngineError::Local(text)) => return EngineError::Local(text.clone()),
            Some(EngineError::Memory(text)) => return EngineError::Memory(text.clone()),
            None if cause.is::<std::io::Error>() => return EngineError::Local(cause.to_string()),
            None => {}
        }
    }
    match error.find_root() {
        DataFusionError::ResourcesExhausted(text) => EngineError::Memory(text.clone()),
        _ => EngineError::Query(message(&error)),
    }
}

/// DataFusion panics on some queries. That must end the job, and not one box after another.
pub fn without_panic<T>(kind: fn(String) -> EngineError, work: impl FnOnce() -> Result<T>) -> Result<T> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(kind(format!("the query engine has a bug that this query meets: {}", text.unwrap_or("a panic"))))
    })
}
