//! Derives the OpenAPI 3.1 document from the handlers' signatures. `schemars` describes the types, with their comments.

use axum::body::Body;
use axum::extract::State;
use axum::http::Method;
use axum::response::Response;
use axum::{Extension, Json};
use schemars::JsonSchema;
use schemars::r#gen::{SchemaGenerator, SchemaSettings};
use serde_json::{Value, json};

use super::{Params, Payload, Role};
use crate::Error;

pub(super) struct Document {
    paths: Value,
    schemas: SchemaGenerator,
}

impl Document {
    pub fn new() -> Self {
        let settings = SchemaSettings::draft2019_09().with(|it| it.definitions_path = "#/components/schemas/".into());
        Self { paths: json!({}), schemas: settings.into_generator() }
    }

    pub fn add<A, H: Signature<A>>(&mut self, method: &Method, path: &str, role: Option<Role>, summary: &str) {
        let method = method.as_str().to_lowercase();
        let mut operation = json!({
            "operationId": format!("{method}{}", path.trim_start_matches("/v1").replace('/', "_")),
            "summary": summary,
            "security": Vec::from_iter(role.map(|role| json!({ "token": [role] }))),
            "parameters": [],
            "responses": { "default": { "description": "Refused", "content": Json::<Error>::content(self) } },
        });
        H::describe(&mut operation, self);
        self.paths[path][method] = operation;
    }

    pub fn finish(self) -> Value {
        json!({
            "openapi": "3.1.0",
            "info": { "title": "xorcast", "version": env!("CARGO_PKG_VERSION") },
            "paths": self.paths,
            "components": {
                "schemas": self.schemas.definitions(),
                "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            },
        })
    }
}

/// A handler whose arguments are the tuple `A`.
pub(super) trait Signature<A> {
    fn describe(operation: &mut Value, document: &mut Document);
}

macro_rules! signature {
    ($($argument:ident),*) => {
        impl<F: FnOnce($($argument),*) -> R, R: Future<Output: Reply>, $($argument: Argument),*>
            Signature<($($argument,)*)> for F
        {
            fn describe(operation: &mut Value, document: &mut Document) {
                $($argument::describe(operation, document);)*
                operation["responses"][R::Output::STATUS] = json!({ "description": "Done", "content": R::Output::content(document) });
            }
        }
    };
}

signature!();
signature!(A);
signature!(A, B);
signature!(A, B, C);
signature!(A, B, C, D);

/// By default, it takes nothing from the client.
pub(super) trait Argument {
    fn describe(_operation: &mut Value, _document: &mut Document) {}
}

impl<T> Argument for State<T> {}
impl<T> Argument for Extension<T> {}
impl Argument for axum::http::HeaderMap {}

impl<T: JsonSchema> Argument for Params<T> {
    fn describe(operation: &mut Value, document: &mut Document) {
        let object = json!(T::json_schema(&mut document.schemas));
        let parameter = |(name, schema): (&String, &Value)| {
            let is_required = object["required"].as_array().is_some_and(|names| names.contains(&json!(name)));
            json!({ "name": name, "in": "query", "required": is_required, "schema": schema })
        };
        operation["parameters"] = object["properties"].as_object().into_iter().flatten().map(parameter).collect();
    }
}

impl<T: JsonSchema> Argument for Payload<T> {
    fn describe(operation: &mut Value, document: &mut Document) {
        let schema = document.schemas.subschema_for::<T>();
        operation["requestBody"] = json!({ "required": true, "content": { "application/json": { "schema": schema } } });
    }
}

impl Argument for Body {
    fn describe(operation: &mut Value, _: &mut Document) {
        operation["requestBody"] = json!({ "required": true, "content": { "application/octet-stream": {} } });
    }
}

/// By default, plain text.
pub(super) trait Reply {
    const STATUS: &str = "200";

    fn content(_document: &mut Document) -> Value {
        json!({ "text/plain": {} })
    }
}

impl Reply for &str {}
impl<Headers> Reply for (Headers, String) {}

/// A file.
impl Reply for Response {
    fn content(_: &mut Document) -> Value {
        json!({ "*/*": {} })
    }
}

impl<T: JsonSchema> Reply for Json<T> {
    fn content(document: &mut Document) -> Value {
        json!({ "application/json": { "schema": document.schemas.subschema_for::<T>() } })
    }
}

impl<T: Reply, E> Reply for Result<T, E> {
    const STATUS: &str = T::STATUS;

    fn content(document: &mut Document) -> Value {
        T::content(document)
    }
}
