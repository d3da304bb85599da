//! Keeps texts out of Arrow's views. A window or a sort that holds one view holds all the buffers that came with it.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

/// The only function that gives a view of a plain text.
pub fn md5() -> ScalarUDF {
    ScalarUDF::new_from_impl(Plain(datafusion::functions::crypto::md5()))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Plain(Arc<ScalarUDF>);

impl ScalarUDFImpl for Plain {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.inner().invoke_with_args(call)?.cast_to(&DataType::Utf8, None)
    }
}
